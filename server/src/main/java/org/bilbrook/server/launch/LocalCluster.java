package org.bilbrook.server.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.agrona.CloseHelper;
import org.bilbrook.server.config.ClusterConfig;
import org.bilbrook.server.config.NodeConfig;
import org.bilbrook.server.config.NodeRole;

/**
 * A cluster on loopback, with every node in its own JVM. No node outlives this process, however
 * that ends. The caller owns the directory. Thread-safe.
 */
public final class LocalCluster extends RunningCluster {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(10);

  private final ProcessWatchdog watchdog;
  private final List<LocalNode> nodes = new ArrayList<>();

  private LocalCluster(ClusterConfig config, PortAllocator ports, Class<?> mainClass)
      throws IOException {
    this(config, config.getNodes(), ports, mainClass);
  }

  private LocalCluster(
      ClusterConfig config, List<NodeConfig> ownNodes, PortAllocator ports, Class<?> mainClass)
      throws IOException {
    super(config, ports);
    List<String> javaCommand = JavaCommand.createNodeCommand(config.getDirectory(), mainClass);
    Path logDirectory = Files.createDirectories(config.getDirectory().resolve("logs"));
    this.watchdog = new ProcessWatchdog();
    for (NodeConfig node : ownNodes) {
      List<String> command = new ArrayList<>(javaCommand);
      command.addAll(List.of(config.getFile().toString(), node.name()));
      nodes.add(new LocalNode(node, command, logDirectory.resolve(node.name() + ".log"), watchdog));
    }
  }

  /** Creates a cluster in {@code directory} and starts its nodes; see {@link #awaitReady}. */
  public static LocalCluster start(Path directory, LocalTopology topology) throws IOException {
    PortAllocator ports = new PortAllocator();
    try {
      ClusterConfig config = topology.initializeCluster(directory, ports);
      return new LocalCluster(config, ports, topology.getMainClass()).startNodes(true);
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

  public List<LocalNode> getNodes() {
    return List.copyOf(nodes);
  }

  public List<LocalNode> getNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.getConfig().role() == role).toList();
  }

  public LocalNode getNode(String name) {
    NodeConfig expected = getConfig().getNode(name);
    return nodes.stream()
        .filter(node -> node.getConfig().equals(expected))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(name + " does not run on this machine"));
  }

  /** Returns the leading replica, and waits for an election if there is none. */
  public LocalNode findLeader() throws IOException {
    return getNode(getAdminClient().findLeader(LEADER_TIMEOUT).name());
  }

  @Override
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

  /** Kills every node, and waits for the processes to end. */
  @Override
  public void close() {
    nodes.forEach(LocalNode::sendKill);
    nodes.forEach(LocalNode::kill);
    CloseHelper.quietClose(watchdog);
    super.close();
  }

  @Override
  List<NodeConfig> getRunningNodes() {
    return nodes.stream().filter(LocalNode::isAlive).map(LocalNode::getConfig).toList();
  }

  private LocalCluster startNodes(boolean isCreatingCluster) throws IOException {
    try {
      for (LocalNode node : nodes) {
        boolean isNewReplica = isCreatingCluster && node.getConfig().role() == NodeRole.REPLICA;
        node.startProcess(isNewReplica ? List.of(NodeMain.CREATE_CLUSTER_OPTION) : List.of());
      }
      return this;
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }
}
