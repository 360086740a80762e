package org.bilbrook.bench.run;

import java.util.stream.IntStream;
import org.bilbrook.bench.load.ThreadAssignment;
import org.bilbrook.bench.scenario.Scenario;
import org.bilbrook.bench.scenario.Workload;

/**
 * The busy threads of a run on one machine, sized from the load and the core count. The costs
 * behind the constants are in journal/load-threads.md.
 */
public record ThreadLayout(
    int gatewayThreadCount,
    int ingressWorkerCount,
    int relayWorkerCount,
    int participantThreadCount) {

  /** The replicas' sequencer and log threads, and the checker. */
  private static final int FIXED_THREAD_COUNT = 8;

  private static final int MAX_THREAD_COUNT = 1024;
  private static final int MIN_NODE_COUNT = 2;
  private static final double TARGET_UTILIZATION = 0.75;
  private static final double INGRESS_FRAME_COST_NS = 6_000;
  private static final double INGRESS_ORDER_COST_NS = 20;
  private static final int PARTICIPANTS_PER_SMALL_RELAY = 8;
  private static final int MAX_SMALL_RELAY_COUNT = 4;
  private static final int PARTICIPANTS_PER_LARGE_RELAY = 60;
  private static final double FEED_BYTES_PER_SECOND_PER_THREAD = 1.5e9;

  /** Validates the counts. */
  public ThreadLayout {
    if (IntStream.of(
            gatewayThreadCount, ingressWorkerCount, relayWorkerCount, participantThreadCount)
        .anyMatch(count -> count < 1 || count > MAX_THREAD_COUNT)) {
      throw new IllegalArgumentException(
          "every thread and worker count must be in [1, " + MAX_THREAD_COUNT + "]");
    }
  }

  /** Sizes each tier for its load, and shrinks all of them in proportion to fit the cores. */
  public static ThreadLayout compute(Workload workload, int coreCount) {
    Scenario scenario = workload.getScenario();
    int gatewayCount = scenario.load().gatewayCount();
    double gatewayCores =
        IntStream.range(0, gatewayCount)
            .mapToDouble(gatewayId -> ThreadAssignment.estimateCoreCount(workload, gatewayId))
            .sum();
    double framesPerSecond =
        IntStream.range(0, gatewayCount)
            .mapToDouble(gatewayId -> ThreadAssignment.estimateFramesPerSecond(workload, gatewayId))
            .sum();
    double ingressCores =
        (framesPerSecond * INGRESS_FRAME_COST_NS
                + scenario.load().ordersPerSecond() * INGRESS_ORDER_COST_NS)
            / 1e9;
    double gatewayDemand = Math.ceil(gatewayCores / TARGET_UTILIZATION);
    double ingressDemand = Math.max(MIN_NODE_COUNT, Math.ceil(ingressCores / TARGET_UTILIZATION));
    double relayDemand = computeRelayDemand(scenario);
    double scale =
        Math.min(
            1,
            Math.max(0, coreCount - FIXED_THREAD_COUNT)
                / (gatewayDemand + ingressDemand + 2 * relayDemand));
    int gatewayThreadCount = Math.clamp(Math.round(gatewayDemand * scale), 1, gatewayCount);
    int ingressWorkerCount = Math.max(MIN_NODE_COUNT, (int) Math.round(ingressDemand * scale));
    int remainingCount = coreCount - FIXED_THREAD_COUNT - gatewayThreadCount - ingressWorkerCount;
    int relayPairCount = Math.clamp(remainingCount / 2, 1, (int) relayDemand);
    return new ThreadLayout(
        gatewayThreadCount,
        ingressWorkerCount,
        Math.max(MIN_NODE_COUNT, relayPairCount),
        relayPairCount);
  }

  /** Spread grows with the participants per sending thread, and copying with the feed's rate. */
  private static double computeRelayDemand(Scenario scenario) {
    int participantCount = scenario.participants().count();
    int smallCount =
        Math.min(
            MAX_SMALL_RELAY_COUNT, Math.ceilDiv(participantCount, PARTICIPANTS_PER_SMALL_RELAY));
    int largeCount = Math.ceilDiv(participantCount, PARTICIPANTS_PER_LARGE_RELAY);
    double copyCount =
        Math.ceil(
            participantCount
                * scenario.load().getFeedBytesPerSecond()
                / FEED_BYTES_PER_SECOND_PER_THREAD);
    return Math.max(Math.max(smallCount, largeCount), Math.min(participantCount, copyCount));
  }
}
