package org.bilbrook.server.setup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bilbrook.server.node.affinity.ThreadPinner;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.CpuLists;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;

/**
 * The nodes and settings of a {@code LocalCluster}. Nodes are named {@code replica-1}, {@code
 * ingress-1}, {@code relay-1} and so on, and are assigned to three zones in turn. The {@code with}
 * methods modify and return this object.
 */
public final class LocalTopology {
  private static final String HOST = "127.0.0.1";
  private static final int ZONE_COUNT = 3;

  private int replicaCount = 3;
  private int ingressCount = 2;
  private int ingressThreadCount = 1;
  private int relayCount = 2;
  private int relayThreadCount = 1;
  private int rootRelayCount;
  private List<Integer> nodeCpus = List.of();
  private RetentionLimits retention = RetentionLimits.KEEP_ALL;
  private Optional<Class<?>> mainClass = Optional.empty();
  private final Map<String, String> settings = new HashMap<>();

  private LocalTopology() {}

  /** Returns three replicas, two ingresses and two relays, each with one worker. */
  public static LocalTopology createDefault() {
    return new LocalTopology();
  }

  public LocalTopology withReplicas(int nodeCount) {
    replicaCount = nodeCount;
    return this;
  }

  public LocalTopology withIngresses(int nodeCount, int threadCount) {
    ingressCount = nodeCount;
    ingressThreadCount = threadCount;
    return this;
  }

  /** Sets the edge relays, which serve participants. */
  public LocalTopology withRelays(int nodeCount, int threadCount) {
    relayCount = nodeCount;
    relayThreadCount = threadCount;
    return this;
  }

  /** Adds a level of relays, named {@code root-relay-1} and so on, as the parents of every edge. */
  public LocalTopology withRootRelays(int nodeCount) {
    rootRelayCount = nodeCount;
    return this;
  }

  /**
   * Pins the nodes' polling threads on a large host, and reserves CPUs for their clients' threads.
   */
  public LocalTopology withPinnedThreads(int reservedCpuCount) {
    List<Integer> cpus = CpuPlanner.selectLocalClusterCpus(ThreadPinner.getAllowedCpus());
    int nodeCpuCount = Math.max(0, cpus.size() - reservedCpuCount);
    nodeCpus = cpus.subList(0, nodeCpuCount);
    String reservedCpus = CpuLists.formatCpus(cpus.subList(nodeCpuCount, cpus.size()));
    return withSetting("host.reserved_cpus", '"' + reservedCpus + '"');
  }

  /** Sets the limits of {@link RetentionLimits}. */
  public LocalTopology withRetention(long ageNs, long sizeBytes) {
    retention = new RetentionLimits(ageNs, sizeBytes);
    return this;
  }

  /** Sets {@code key}, written {@code table.key}, to a value in TOML syntax. */
  public LocalTopology withSetting(String key, String tomlValue) {
    settings.put(key, tomlValue);
    return this;
  }

  /** Replaces {@code NodeMain} by a class that passes its arguments to {@code NodeMain#runNode}. */
  public LocalTopology withMainClass(Class<?> nodeMainClass) {
    mainClass = Optional.of(nodeMainClass);
    return this;
  }

  /** Writes the cluster file and certificates to {@code directory}, and starts nothing. */
  public ClusterConfig initializeCluster(Path directory, PortAllocator ports) throws IOException {
    return ClusterInitializer.initializeCluster(
        directory,
        "local",
        CpuPlanner.assignCpus(createNodes(ports), nodeCpus),
        retention,
        settings);
  }

  public Optional<Class<?>> getMainClass() {
    return mainClass;
  }

  private List<NodeConfig> createNodes(PortAllocator ports) throws IOException {
    List<NodeConfig> nodes = new ArrayList<>();
    for (int index = 0; index < replicaCount; index++) {
      nodes.add(createNode(ports, "replica", NodeRole.REPLICA, index, 1, List.of()));
    }
    for (int index = 0; index < ingressCount; index++) {
      nodes.add(
          createNode(ports, "ingress", NodeRole.INGRESS, index, ingressThreadCount, List.of()));
    }
    for (int index = 0; index < rootRelayCount; index++) {
      nodes.add(createNode(ports, "root-relay", NodeRole.RELAY, index, 1, List.of()));
    }
    for (int index = 0; index < relayCount; index++) {
      List<String> parents = new ArrayList<>();
      for (int rank = 0; rank < rootRelayCount; rank++) {
        parents.add("root-relay-" + ((index + rank) % rootRelayCount + 1));
      }
      nodes.add(createNode(ports, "relay", NodeRole.RELAY, index, relayThreadCount, parents));
    }
    return nodes;
  }

  private static NodeConfig createNode(
      PortAllocator ports,
      String prefix,
      NodeRole role,
      int index,
      int threadCount,
      List<String> parents)
      throws IOException {
    String name = prefix + "-" + (index + 1);
    int basePort = ports.allocatePorts(NodePorts.getPortCount(role, threadCount));
    String zone = "zone-" + (index % ZONE_COUNT + 1);
    return new NodeConfig(
        name,
        role,
        HOST,
        HOST,
        new NodePorts(basePort),
        zone,
        threadCount,
        parents,
        Path.of("data", name));
  }
}
