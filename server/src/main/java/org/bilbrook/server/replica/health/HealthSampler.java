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
import org.bilbrook.server.node.time.PeerTable;

/** Takes this replica's {@link HealthMeasure}s. */
final class HealthSampler {
  static final long SAMPLE_INTERVAL_NS = 10_000_000;

  private static final double PROCESSOR_TIME_CONSTANT_NS = 100e6;

  private final PeerTable peers;
  private final List<? extends Executor> eventLoops;
  private final List<NodeConfig> ingresses;
  private final List<NodeConfig> rootRelays;
  private final List<NodeConfig> otherReplicas;
  private final AtomicInteger pendingTaskCount = new AtomicInteger();
  private long taskTimeNs;
  private double processorDelayNs;

  // The write that is being timed, and the duration of the previous one.
  private long writeIndex;
  private long writeTimeNs;
  private long previousWriteDelayNs;

  HealthSampler(NodeContext context, long nowNs) {
    ClusterConfig cluster = context.getCluster();
    peers = context.getPeerTable();
    eventLoops = context.getPollingLoops();
    ingresses = cluster.getNodes(NodeRole.INGRESS);
    rootRelays =
        cluster.getNodes(NodeRole.RELAY).stream().filter(it -> it.parents().isEmpty()).toList();
    otherReplicas =
        cluster.getNodes(NodeRole.REPLICA).stream()
            .filter(it -> !it.equals(context.getNode()))
            .toList();
    writeTimeNs = nowNs;
  }

  /** Returns a delay for each measure, by ordinal, {@code elapsedNs} after the previous call. */
  List<Long> sampleDelaysNs(LogStatus log, long nowNs, long elapsedNs) {
    return Arrays.stream(HealthMeasure.values())
        .map(
            measure ->
                switch (measure) {
                  case INGRESSES -> selectLinkDelayNs(ingresses, 0, nowNs);
                  case RELAYS -> selectLinkDelayNs(rootRelays, rootRelays.size() - 2, nowNs);
                  case REPLICAS ->
                      selectLinkDelayNs(otherReplicas, (otherReplicas.size() - 1) / 2, nowNs);
                  case PROCESSOR -> sampleProcessorDelayNs(elapsedNs);
                  case DISK -> sampleDiskDelayNs(log, nowNs, elapsedNs);
                  case THREADS -> sampleThreadDelayNs(nowNs);
                  case MARKET_TIME -> peers.isMarketTimeLost() ? PeerTable.MAX_DELAY_NS : 0L;
                })
        .toList();
  }

  /**
   * Returns the ingresses and root relays that could not use this replica as leader. Thread-safe.
   */
  List<String> listDisconnectedNames() {
    return Stream.concat(ingresses.stream(), rootRelays.stream())
        .filter(this::isDisconnected)
        .map(NodeConfig::name)
        .toList();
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

  private long sampleDiskDelayNs(LogStatus log, long nowNs, long elapsedNs) {
    if (log.durableIndex() >= Math.min(writeIndex, log.lastIndex())) {
      // The write is only known to have been pending at the previous sample.
      previousWriteDelayNs = nowNs - elapsedNs - writeTimeNs;
      writeIndex = log.lastIndex();
      writeTimeNs = nowNs;
    }
    return Math.max(previousWriteDelayNs, nowNs - writeTimeNs);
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
}
