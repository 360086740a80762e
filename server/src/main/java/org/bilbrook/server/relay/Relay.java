package org.bilbrook.server.relay;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.release.FetchServer;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;

/** The threads of one relay, wired the same way in a node, a warm-up and a simulation. */
public record Relay(TreeAgent tree, List<RelayWorker> workers) {
  /** Runs agents on the thread that owns {@code network}. */
  public interface ThreadStarter {
    void startThread(String name, Network network, IdlePolicy idlePolicy, List<Agent> agents);
  }

  /**
   * Starts the tree thread and, on an edge relay, the workers and the background threads.
   *
   * @param nodeFactory creates the environment of each thread
   * @param spoolAllocator provides memory that the relay keeps until it ends
   */
  public static Relay start(
      Supplier<TreeNode> nodeFactory,
      Supplier<FirmRegistry> registry,
      IntFunction<ByteBuffer> spoolAllocator,
      BooleanSupplier isWarmingUp,
      ThreadStarter starter) {
    List<RelayWorker> workers = new ArrayList<>();
    TreeNode treeNode = nodeFactory.get();
    var state = new RelayState(new UplinkBudget(treeNode), isWarmingUp);
    NodeConfig config = treeNode.config();
    // A forwarding edge's participants and network stack need its CPUs; see journal/edge-cost.md.
    boolean isForwarding = treeNode.settings().edgeForwarding();
    if (treeNode.cluster().getEdgeRelays().contains(config)) {
      TreeNode fetchNode = nodeFactory.get();
      var fetcher = new BatchFetcher(fetchNode, state);
      var keeper = new SpoolKeeper(state);
      var server = new FetchServer(fetchNode, config.ports().getFirmReplayPort(0), keeper);
      starter.startThread(
          "fetch", fetchNode.network(), IdlePolicy.BLOCKING, List.of(keeper, fetcher, server));
      var allocator = new SpoolAllocator(state, isForwarding);
      starter.startThread(
          allocator.roleName(),
          nodeFactory.get().network(),
          IdlePolicy.BLOCKING,
          List.of(allocator));
      for (int index = 0; index < config.threadCount(); index++) {
        TreeNode node = nodeFactory.get();
        workers.add(new RelayWorker(node, index, registry, state, fetcher));
        starter.startThread(
            "relay-" + index,
            node.network(),
            isForwarding ? IdlePolicy.BLOCKING : IdlePolicy.LOW_LATENCY,
            List.of(workers.getLast()));
      }
    }
    var tree = new TreeAgent(treeNode, registry, state, workers, spoolAllocator);
    starter.startThread(
        tree.roleName(),
        treeNode.network(),
        isForwarding ? IdlePolicy.BLOCKING : IdlePolicy.EVENT_DRIVEN,
        List.of(tree));
    return new Relay(tree, List.copyOf(workers));
  }
}
