package org.bilbrook.server.launch;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.CloseHelper;
import org.bilbrook.server.config.ClusterConfig;
import org.bilbrook.server.config.NodeConfig;
import org.bilbrook.server.config.NodeRole;
import org.bilbrook.server.node.NodeRuntime;
import org.bilbrook.transport.NioNetwork;
import org.jspecify.annotations.Nullable;

/**
 * A cluster whose nodes all run in this JVM, with real sockets, TLS and files, so that one JVM
 * executes the code of every role.
 */
public final class EmbeddedCluster extends RunningCluster {
  private final Map<NodeConfig, NodeRuntime> runtimes = new ConcurrentHashMap<>();
  private volatile @Nullable IOException failure;

  private EmbeddedCluster(ClusterConfig config, PortAllocator ports) throws IOException {
    super(config, ports);
  }

  /** Creates a cluster in {@code directory} and starts its nodes; see {@link #awaitReady}. */
  public static EmbeddedCluster start(Path directory, LocalTopology topology) throws IOException {
    PortAllocator ports = new PortAllocator();
    EmbeddedCluster cluster = null;
    try {
      cluster = new EmbeddedCluster(topology.initializeCluster(directory, ports), ports);
      for (NodeConfig node : cluster.getConfig().getNodes()) {
        cluster.startNode(node, node.role() == NodeRole.REPLICA);
      }
      return cluster;
    } catch (IOException | RuntimeException e) {
      CloseHelper.quietCloseAll(cluster, ports);
      throw e;
    }
  }

  /** Stops the node's threads, closes its sockets and files, and starts it again. */
  public void restartNode(NodeConfig node) throws IOException {
    CloseHelper.close(runtimes.remove(node));
    startNode(node, false);
  }

  @Override
  public void checkNodesRunning() throws IOException {
    IOException cause = failure;
    if (cause != null) {
      throw cause;
    }
  }

  @Override
  public void close() {
    runtimes.values().forEach(NodeRuntime::close);
    super.close();
  }

  @Override
  List<NodeConfig> getRunningNodes() {
    return List.copyOf(runtimes.keySet());
  }

  private void startNode(NodeConfig node, boolean isCreatingCluster) throws IOException {
    var runtime =
        new NodeRuntime(
            getConfig(),
            node,
            isCreatingCluster,
            NioNetwork::new,
            (component, cause) ->
                failure =
                    new IOException(node.name() + ": " + component + " failed: " + cause, cause));
    runtimes.put(node, runtime);
    NodeServices.startServices(runtime);
  }
}
