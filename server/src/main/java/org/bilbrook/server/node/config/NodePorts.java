package org.bilbrook.server.node.config;

/**
 * Derives the TCP port of each service from a node's base port.
 *
 * <p>Every node has the admin, HTTP and time ports. A replica has six more. An ingress or a relay
 * has {@link #PORTS_PER_WORKER} more for each worker.
 */
public record NodePorts(int basePort) {
  /** Number of ports of a replica. */
  public static final int REPLICA_PORT_COUNT = 9;

  /** Number of consecutive ports of each ingress or relay worker. */
  public static final int PORTS_PER_WORKER = 4;

  /** A forwarding edge relay uses a port of its second worker. */
  public static final int MIN_FORWARDING_WORKER_COUNT = 2;

  /** Distance of a replica's log port from its base port. */
  public static final int LOG_PORT_OFFSET = 3;

  private static final int FIRST_WORKER_OFFSET = 3;

  /** Returns the number of consecutive ports that a node uses, starting at its base port. */
  public static int getPortCount(NodeRole role, int workerCount) {
    return role == NodeRole.REPLICA
        ? REPLICA_PORT_COUNT
        : FIRST_WORKER_OFFSET + workerCount * PORTS_PER_WORKER;
  }

  /** Admin commands and registry subscriptions; mutual TLS. */
  public int getAdminPort() {
    return basePort;
  }

  /** Metrics, liveness and readiness; plain HTTP. */
  public int getHttpPort() {
    return basePort + 1;
  }

  /** Clock probes between nodes. */
  public int getTimePort(NodeRole role) {
    return basePort + (role == NodeRole.REPLICA ? 6 : 2);
  }

  /** Log replication between replicas. */
  public int getLogPort() {
    return basePort + LOG_PORT_OFFSET;
  }

  /** Backfill and repair of log segments between replicas. */
  public int getHistoryPort() {
    return basePort + 8;
  }

  /** Fragments from ingresses to a replica. */
  public int getSequencerPort() {
    return basePort + 4;
  }

  /** Keys and control messages from a replica to root relays. */
  public int getDistributionPort() {
    return basePort + 5;
  }

  /** Encrypted batches from a replica to root relays. */
  public int getDistributionDataPort() {
    return basePort + 7;
  }

  /** Committed batches from a replica to relays. */
  public int getReplayPort() {
    return basePort + 2;
  }

  /** The port at which a worker accepts firms; the port in a credentials file. */
  public int getFirmPort(int workerIndex) {
    return basePort + FIRST_WORKER_OFFSET + workerIndex * PORTS_PER_WORKER;
  }

  /** The port at which a relay worker sends encrypted batches to firms and child relays. */
  public int getFirmDataPort(int workerIndex) {
    return getFirmPort(workerIndex) + 1;
  }

  /** The port at which the replay thread of a relay worker accepts firms. */
  public int getFirmReplayPort(int workerIndex) {
    return getFirmPort(workerIndex) + 3;
  }

  /** The port at which a forwarding edge relay sends stripes to its children. */
  public int getForwardingPort() {
    return getPeerPort(1);
  }

  /** The port at which a relay worker accepts child relays. */
  public int getPeerPort(int workerIndex) {
    return getFirmPort(workerIndex) + 2;
  }
}
