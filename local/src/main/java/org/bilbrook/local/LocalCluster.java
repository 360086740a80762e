package org.bilbrook.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import org.agrona.CloseHelper;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.node.NodeMain;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.FirmManager;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.affinity.ThreadPinner;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.ClusterInitializer;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.server.setup.SettingsTables;

/**
 * A cluster on loopback, with every node in its own JVM. No node outlives this process, however
 * that ends. The caller owns the directory. Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  /** Enough for a whole cluster to start on two busy cores. */
  public static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterConfig config;
  private final PortAllocator ports;
  private final ProcessWatchdog watchdog;
  private final AdminClient adminClient;
  private final List<LocalNode> nodes = new ArrayList<>();

  private LocalCluster(ClusterConfig config, PortAllocator ports, Class<?> mainClass)
      throws IOException {
    this(config, config.getNodes(), ports, mainClass);
  }

  private LocalCluster(
      ClusterConfig config, List<NodeConfig> ownNodes, PortAllocator ports, Class<?> mainClass)
      throws IOException {
    this.config = config;
    this.ports = ports;
    List<String> javaCommand = JavaCommand.createNodeCommand(config.getDirectory(), mainClass);
    Path logDirectory = Files.createDirectories(config.getDirectory().resolve("logs"));
    this.adminClient = AdminClient.open(config);
    this.watchdog = new ProcessWatchdog();
    for (NodeConfig node : ownNodes) {
      List<String> command = new ArrayList<>(javaCommand);
      command.addAll(List.of(config.getFile().toString(), node.name()));
      nodes.add(
          new LocalNode(
              node,
              command,
              logDirectory.resolve(node.name() + ".log"),
              watchdog,
              this::findIdleCpus));
    }
  }

  /** Creates a cluster in {@code directory} and starts its nodes; see {@link #awaitReady}. */
  public static LocalCluster start(Path directory, LocalTopology topology) throws IOException {
    PortAllocator ports = new PortAllocator();
    try {
      ClusterConfig config = topology.initializeCluster(directory, ports);
      return new LocalCluster(config, ports, topology.getMainClass().orElse(NodeMain.class))
          .startNodes(true);
    } catch (IOException | RuntimeException e) {
      ports.close();
      throw e;
    }
  }

  /** Starts the nodes of a cluster that {@link #start} created earlier, on the same ports. */
  public static LocalCluster restart(Path directory) throws IOException {
    ClusterConfig config =
        SettingsTables.loadCluster(directory.resolve(ClusterInitializer.CLUSTER_FILE_NAME));
    return new LocalCluster(config, new PortAllocator(), NodeMain.class).startNodes(false);
  }

  /** Starts only {@code nodeNames}, of a cluster whose other nodes run elsewhere. */
  public static LocalCluster startSubset(
      ClusterConfig config, List<String> nodeNames, Class<?> mainClass, boolean isCreatingCluster)
      throws IOException {
    List<NodeConfig> ownNodes = nodeNames.stream().distinct().map(config::getNode).toList();
    return new LocalCluster(config, ownNodes, new PortAllocator(), mainClass)
        .startNodes(isCreatingCluster);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public AdminClient getAdminClient() {
    return adminClient;
  }

  public List<LocalNode> getNodes() {
    return List.copyOf(nodes);
  }

  public List<LocalNode> getNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.getConfig().role() == role).toList();
  }

  public LocalNode getNode(String name) {
    NodeConfig expected = config.getNode(name);
    return nodes.stream()
        .filter(node -> node.getConfig().equals(expected))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(name + " does not run on this machine"));
  }

  /** Returns the leading replica, and waits for an election if there is none. */
  public LocalNode findLeader() throws IOException {
    return getNode(adminClient.findLeader(LEADER_TIMEOUT).name());
  }

  /**
   * Waits until a replica leads and every running node is ready.
   *
   * @throws IOException after {@code timeout}, or as soon as a node has exited by itself
   */
  public void awaitReady(Duration timeout) throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      checkNodesRunning();
      Map<NodeConfig, NodeHealth> health =
          adminClient.getHealth(
              nodes.stream().filter(LocalNode::isAlive).map(LocalNode::getConfig).toList());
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

  /** Throws if a node has exited by itself, with the line of its log that says why. */
  public void checkNodesRunning() throws IOException {
    for (LocalNode node : nodes) {
      OptionalInt status = node.getUnexpectedExitStatus();
      if (status.isPresent()) {
        throw new IOException(
            "%s exited with status %d: %s"
                .formatted(node.getName(), status.getAsInt(), node.describeExit()));
      }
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

  /** Kills every node, and waits for the processes to end. */
  @Override
  public void close() {
    nodes.forEach(LocalNode::sendKill);
    nodes.forEach(LocalNode::kill);
    CloseHelper.quietCloseAll(watchdog, adminClient, ports);
  }

  /**
   * Returns no CPU while the market trades. Without a majority of the replicas, only the ingresses
   * have work, and the next leader will need its polling threads' CPUs.
   */
  private List<Integer> findIdleCpus() {
    List<LocalNode> replicas = getNodes(NodeRole.REPLICA);
    if (replicas.stream().filter(LocalNode::hasStarted).count() > replicas.size() / 2) {
      return List.of();
    }
    List<Integer> cpus = new ArrayList<>(ThreadPinner.getAllowedCpus());
    config.getNodes().stream()
        .filter(node -> node.role() != NodeRole.RELAY)
        .forEach(node -> cpus.removeAll(node.cpus()));
    return cpus;
  }

  private LocalCluster startNodes(boolean isCreatingCluster) throws IOException {
    try {
      for (LocalNode node : nodes) {
        boolean isNewReplica = isCreatingCluster && node.getConfig().role() == NodeRole.REPLICA;
        node.startProcess(
            ThreadPinner.getAllowedCpus(),
            isNewReplica ? List.of(NodeMain.CREATE_CLUSTER_OPTION) : List.of());
      }
      return this;
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }
}
