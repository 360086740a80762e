package org.bilbrook.server.replica.health;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.bilbrook.log.LogStatus;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.StripeLayout;
import org.bilbrook.server.node.time.PeerTable;
import org.bilbrook.server.node.topology.LiveTopology;
import org.jspecify.annotations.Nullable;

/** Takes this replica's {@link HealthMeasure}s. */
final class HealthSampler {
  static final long SAMPLE_INTERVAL_NS = 10_000_000;

  private static final double PROCESSOR_TIME_CONSTANT_NS = 100e6;

  private final PeerTable peers;
  private final List<? extends Executor> eventLoops;
  private final LiveTopology topology;
  private final String ownName;
  private final AtomicInteger pendingTaskCount = new AtomicInteger();
  private final IndexTimer writeTimer;
  private final IndexTimer commitTimer;
  private long taskTimeNs;
  private double processorDelayNs;
  private @Nullable ClusterConfig rootRelayCluster;
  private List<NodeConfig> rootRelays = List.of();

  HealthSampler(NodeContext context, long nowNs) {
    peers = context.getPeerTable();
    eventLoops = context.getPollingLoops();
    topology = context.getTopology();

    ownName = context.getNode().name();
    writeTimer = new IndexTimer(nowNs);
    commitTimer = new IndexTimer(nowNs);
  }

  /**
   * Returns a delay for each measure, by ordinal, {@code elapsedNs} after the previous call.
   *
   * @param followerDelayNs the part of a commit that the followers' own measures explain
   */
  List<Long> sampleDelaysNs(LogStatus log, long followerDelayNs, long nowNs, long elapsedNs) {
    List<NodeConfig> ingresses = topology.getCluster().getNodes(NodeRole.INGRESS);
    List<NodeConfig> rootRelays = listRootRelays();
    LiveTopology.State state = topology.getState();
    List<NodeConfig> otherReplicas =
        state.coreNames().stream()
            .filter(name -> !name.equals(ownName))
            .map(state.cluster()::getNode)
            .toList();
    long replicaDelayNs = selectLinkDelayNs(otherReplicas, (otherReplicas.size() - 1) / 2, nowNs);
    return Arrays.stream(HealthMeasure.values())
        .map(
            measure ->
                switch (measure) {
                  case INGRESSES -> selectLinkDelayNs(ingresses, 0, nowNs);
                  case RELAYS -> selectLinkDelayNs(rootRelays, rootRelays.size() - 2, nowNs);
                  case REPLICAS -> replicaDelayNs;
                  case REPLICATION ->
                      Math.max(
                          0,
                          sampleCommitDelayNs(log, nowNs, elapsedNs)
                              - 2 * (replicaDelayNs + followerDelayNs));
                  case PROCESSOR -> sampleProcessorDelayNs(elapsedNs);
                  case DISK ->
                      writeTimer.sampleDelayNs(
                          log.durableIndex(), log.lastIndex(), nowNs, elapsedNs);
                  case THREADS -> sampleThreadDelayNs(nowNs);
                  case MARKET_TIME -> peers.isMarketTimeLost() ? PeerTable.MAX_DELAY_NS : 0L;
                })
        .toList();
  }

  /**
   * Returns the ingresses and root relays that could not use this replica as leader. Thread-safe.
   */
  List<String> listDisconnectedNames() {
    return Stream.concat(
            topology.getCluster().getNodes(NodeRole.INGRESS).stream(), listRootRelays().stream())
        .filter(this::isDisconnected)
        .map(NodeConfig::name)
        .toList();
  }

  private synchronized List<NodeConfig> listRootRelays() {
    LiveTopology.State state = topology.getState();
    if (!state.cluster().equals(rootRelayCluster)) {
      rootRelayCluster = state.cluster();
      rootRelays = new StripeLayout(state.cluster()).listRootRelays(state.topology());
    }
    return rootRelays;
  }

  private boolean isDisconnected(NodeConfig node) {
    return node.role() != NodeRole.REPLICA && !peers.isConnected(node.name());
  }

  /** Returns the delay of the link that has {@code rank} faster ones. */
  private long selectLinkDelayNs(List<NodeConfig> nodes, int rank, long nowNs) {
    return nodes.stream()
        .mapToLong(
            node ->
                isDisconnected(node)
                    ? PeerTable.MAX_DELAY_NS
                    : peers.getSteadyDelayNs(node.name(), nowNs))
        .sorted()
        .skip(Math.max(0, rank))
        .findFirst()
        .orElse(0);
  }

  /** Work that arrives during a stall waits for half of it on average. */
  private long sampleProcessorDelayNs(long elapsedNs) {
    double stallNs = (double) Math.max(0, elapsedNs - SAMPLE_INTERVAL_NS);
    double meanWaitNs = stallNs * stallNs / 2 / elapsedNs;
    processorDelayNs +=
        (meanWaitNs - processorDelayNs) * elapsedNs / (elapsedNs + PROCESSOR_TIME_CONSTANT_NS);
    return (long) processorDelayNs;
  }

  private long sampleCommitDelayNs(LogStatus log, long nowNs, long elapsedNs) {
    long targetIndex = log.role() == LogStatus.Role.LEADER ? log.durableIndex() : 0;
    return commitTimer.sampleDelayNs(log.commitIndex(), targetIndex, nowNs, elapsedNs);
  }

  private long sampleThreadDelayNs(long nowNs) {
    if (pendingTaskCount.get() == 0) {
      taskTimeNs = nowNs;
      for (Executor eventLoop : eventLoops) {
        pendingTaskCount.incrementAndGet();
        try {
          eventLoop.execute(pendingTaskCount::decrementAndGet);
        } catch (RejectedExecutionException stopping) {
          pendingTaskCount.decrementAndGet();
        }
      }
    }
    return nowNs - taskTimeNs;
  }

  /** Times how long one index of the log takes to reach a value that another has had. */
  private static final class IndexTimer {
    private long awaitedIndex;
    private long startTimeNs;
    private long previousDelayNs;

    IndexTimer(long nowNs) {
      startTimeNs = nowNs;
    }

    long sampleDelayNs(long index, long targetIndex, long nowNs, long elapsedNs) {
      if (index >= Math.min(awaitedIndex, targetIndex)) {
        // The wait is only known to have lasted until the previous sample.
        previousDelayNs = nowNs - elapsedNs - startTimeNs;
        awaitedIndex = targetIndex;
        startTimeNs = nowNs;
      }
      return Math.max(previousDelayNs, nowNs - startTimeNs);
    }
  }
}
