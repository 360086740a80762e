package org.bilbrook.checker;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Checks that a good clock's declared bounds are close to the narrowest that probes can prove, so
 * that wide bounds cannot satisfy {@link TrueTimeCheck}. See journal/checker.md.
 */
public final class BoundWidthCheck {
  private static final double MAX_BOUND_RATIO = 1.25;

  /** The one-way delay that a run does not inject: network stacks and event loops. */
  private static final long HOST_DELAY_NS = 800_000;

  /** The first fits of the market offset have few probes. */
  private static final long LEARNING_DURATION_NS = 5 * RunPeriods.NANOS_PER_SECOND;

  private static final int MIN_ORDER_COUNT = 100;

  private final RunDescription run;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final HostCapacity capacity;
  private final RunSeconds seconds;
  private final RunDescription.Gateway[] gateways;
  private final long[] reportedBoundsNs;
  private final long[] maxJittersNs;

  // Indexed by second, and then by gateway identifier.
  private final int[][] orderCounts;
  private final int[][] looseBoundCounts;

  private int latestSecondIndex = -1;
  private long offsetUncertaintyNs;

  BoundWidthCheck(RunDescription run, ViolationLog violations, HostCapacity capacity) {
    this.capacity = capacity;
    this.run = run;
    this.periods = new RunPeriods(run);
    this.violations = violations;
    seconds = new RunSeconds(run);
    gateways = run.gateways().toArray(RunDescription.Gateway[]::new);
    reportedBoundsNs = new long[gateways.length];
    maxJittersNs = new long[gateways.length];
    orderCounts = new int[seconds.getCount()][gateways.length];
    looseBoundCounts = new int[seconds.getCount()][gateways.length];
  }

  /**
   * Returns the largest declared bound that is not loose: 25% above the narrowest one that covers
   * both the causal bracket and the report.
   *
   * @param oneWayDelayNs the longer direction's delay, plus the ingress's market time bound
   * @param maxJitterNs the largest jitter of a reading; a stamp and a probe each have their own
   * @param reportedBoundNs 0 for none. A correction can be as large, and is added to it
   * @param offsetUncertaintyNs how far the firms' time, to which a report refers, can be from its
   *     estimate in market time
   */
  public static long computeMaxBoundNs(
      long oneWayDelayNs, long maxJitterNs, long reportedBoundNs, long offsetUncertaintyNs) {
    long bracketRadiusNs = oneWayDelayNs + 2 * maxJitterNs;
    long reportRadiusNs = reportedBoundNs == 0 ? 0 : 2 * reportedBoundNs + offsetUncertaintyNs;
    return Math.round(MAX_BOUND_RATIO * Math.max(bracketRadiusNs, reportRadiusNs));
  }

  void checkOrder(SequencedOrder order) {
    int gatewayId = order.gatewayId;
    reportedBoundsNs[gatewayId] = order.reportedBoundNs;
    long jitterNs = Math.abs(order.stampNs - order.trueTimeNs - order.meanErrorNs);
    maxJittersNs[gatewayId] = Math.max(maxJittersNs[gatewayId], jitterNs);
    if (gateways[gatewayId].hasClockEvent(order.trueTimeNs, order.trueTimeNs)
        || order.trueTimeNs - run.loadStartNs() <= LEARNING_DURATION_NS
        || periods.isInFaultWindow(order.trueTimeNs)) {
      return;
    }
    int secondIndex = seconds.getIndex(order.trueTimeNs);
    if (secondIndex > latestSecondIndex) {
      latestSecondIndex = secondIndex;
      offsetUncertaintyNs = computeOffsetUncertaintyNs(order.trueTimeNs);
    }
    long maxBoundNs =
        computeMaxBoundNs(
            getOneWayDelayNs(gatewayId, order.trueTimeNs),
            maxJittersNs[gatewayId],
            order.reportedBoundNs,
            offsetUncertaintyNs);
    orderCounts[secondIndex][gatewayId]++;
    if (order.declaredBoundNs > maxBoundNs + order.penaltyNs + run.timeUncertaintyNs()) {
      looseBoundCounts[secondIndex][gatewayId]++;
    }
  }

  /** A handover or a queue widens bounds briefly, so only a gateway's typical bound is limited. */
  void checkBoundWidths() {
    int[] allIndexes = IntStream.range(0, seconds.getCount()).toArray();
    int[] unimpairedIndexes =
        Arrays.stream(allIndexes)
            .filter(
                index ->
                    !periods.isImpaired(
                        RunDescription.Fault.Impairment.ORDER_ENTRY,
                        seconds.getStartNs(index),
                        seconds.getStartNs(index + 1)))
            .toArray();
    for (int gatewayId = 0; gatewayId < gateways.length; gatewayId++) {
      if (hasMostlyLooseBounds(gatewayId, selectUnstalledSeconds(gatewayId, unimpairedIndexes))) {
        violations.addViolation(
            Violation.LOOSE_BOUND,
            "most orders of gateway %d, whose clock is good, have a loose bound",
            gatewayId);
      } else if (hasMostlyLooseBounds(gatewayId, allIndexes)) {
        violations.addUnjudged(
            Violation.LOOSE_BOUND,
            "most orders of gateway %d have a loose bound; %s",
            gatewayId,
            capacity.describeCapacity());
      }
    }
  }

  private int[] selectUnstalledSeconds(int gatewayId, int[] secondIndexes) {
    return Arrays.stream(secondIndexes)
        .filter(index -> capacity.hasCapacity(index, gatewayId))
        .toArray();
  }

  private boolean hasMostlyLooseBounds(int gatewayId, int[] secondIndexes) {
    long orderCount = 0;
    long looseBoundCount = 0;
    for (int index : secondIndexes) {
      orderCount += orderCounts[index][gatewayId];
      looseBoundCount += looseBoundCounts[index][gatewayId];
    }
    return orderCount >= MIN_ORDER_COUNT && 2 * looseBoundCount > orderCount;
  }

  private long getOneWayDelayNs(int gatewayId, long trueTimeNs) {
    return gateways[gatewayId].path().getOneWayDelayNs(trueTimeNs) + HOST_DELAY_NS;
  }

  /** Each report confines the firms' time, and the narrowest quarter of them may be false. */
  private long computeOffsetUncertaintyNs(long trueTimeNs) {
    long[] radiiNs =
        IntStream.range(0, gateways.length)
            .filter(id -> reportedBoundsNs[id] > 0)
            .mapToLong(id -> reportedBoundsNs[id] + getOneWayDelayNs(id, trueTimeNs))
            .sorted()
            .toArray();
    return radiiNs.length == 0 ? 0 : radiiNs[radiiNs.length / 4];
  }
}
