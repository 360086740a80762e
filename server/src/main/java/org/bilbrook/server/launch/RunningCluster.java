package org.bilbrook.server.launch;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.bilbrook.client.Credentials;
import org.bilbrook.server.admin.AdminClient;
import org.bilbrook.server.admin.FirmManager;
import org.bilbrook.server.admin.FirmSpec;
import org.bilbrook.server.admin.NodeHealth;
import org.bilbrook.server.config.ClusterConfig;
import org.bilbrook.server.config.NodeConfig;

/** A cluster on loopback that this process has started. The caller owns its directory. */
public abstract class RunningCluster implements AutoCloseable {
  /** Enough for a whole cluster to start on two busy cores. */
  public static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterConfig config;
  private final PortAllocator ports;
  private final AdminClient adminClient;

  RunningCluster(ClusterConfig config, PortAllocator ports) throws IOException {
    this.config = config;
    this.ports = ports;
    this.adminClient = AdminClient.open(config);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public AdminClient getAdminClient() {
    return adminClient;
  }

  /** Throws if a node has ended by itself, with the cause. */
  public abstract void checkNodesRunning() throws IOException;

  /**
   * Waits until a replica leads and every running node is ready.
   *
   * @throws IOException after {@code timeout}, or as soon as a node has exited by itself
   */
  public void awaitReady(Duration timeout) throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      checkNodesRunning();
      Map<NodeConfig, NodeHealth> health = adminClient.getHealth(getRunningNodes());
      boolean hasLeader = health.values().stream().anyMatch(NodeHealth::isLeader);
      health.values().removeIf(node -> node.unmetConditions().isEmpty());
      checkNodesRunning();
      if (hasLeader && health.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNs >= 0) {
        throw new IOException(
            "the cluster is not ready after %d s; waiting until: %s%s"
                .formatted(
                    timeout.toSeconds(),
                    hasLeader ? "" : "a replica leads; ",
                    health.entrySet().stream()
                        .map(node -> node.getKey().name() + " " + node.getValue().unmetConditions())
                        .collect(Collectors.joining("; "))));
      }
      AdminClient.awaitRetry();
    }
  }

  /** Waits until the cluster is ready, adds the firms, and waits until every node knows them. */
  public List<Credentials> addFirms(List<FirmSpec> specs) throws IOException {
    awaitReady(START_TIMEOUT);
    FirmManager manager = new FirmManager(adminClient, START_TIMEOUT);
    List<Credentials> credentials = manager.addFirms(specs);
    manager.awaitPropagation();
    return credentials;
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(adminClient, ports);
  }

  abstract List<NodeConfig> getRunningNodes();
}
