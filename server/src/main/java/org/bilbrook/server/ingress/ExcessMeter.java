package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Measures the excess: the part of a worker's backlog that has grown or stood while the leader was
 * committing. The backlog of a stall or a failover is exempt for as long as it drains. A gap in the
 * leader's progress is judged at its end, when its length is known. See
 * journal/overload-capacity.md.
 */
final class ExcessMeter {
  /** A longer gap is a stall, which says nothing about the leader's capacity. */
  private static final long MAX_PROGRESS_GAP_NS = MILLISECONDS.toNanos(125);

  /** A shorter stall does measure the capacity if it directly follows a stall or an overload. */
  private static final long MIN_OUTAGE_NS = MILLISECONDS.toNanos(1000);

  /** If the resolved rate is below this share of the demand, a gap after a stall is not exempt. */
  private static final double SHORTAGE_SHARE = 0.7;

  /** An exempt backlog must shrink at least with this time constant. */
  private static final long DRAIN_TIME_CONSTANT_NS = MILLISECONDS.toNanos(5000);

  // The backlog of a full restart is shed, since a market at its peak would carry it for a minute.
  private static final long MAX_EXEMPT_QUEUE_NS = MILLISECONDS.toNanos(3000);
  private static final double MIN_OUTAGE_LENGTH = 16 << 20;

  /** A new leader, or a worker that takes over gateways, may be slow for this long. */
  private static final long FAILOVER_GRACE_NS = MILLISECONDS.toNanos(1000);

  /** Repeated failovers must not hide an overload. */
  private static final long MIN_GRACE_INTERVAL_NS = 2 * FAILOVER_GRACE_NS;

  private final Backlog backlog;
  private final LeaderRates rates;
  private long graceStartNs;
  private long outageEndNs;

  // As of the last period in which the leader resolved a fragment, or had none to resolve.
  private long progressTimeNs;
  private long previousResolvedLength;
  private long previousBacklogLength;
  private double excessLength;

  /** The number of stalls up to that period, with no other progress between them. */
  private int stallCount;

  /** An equal share of what the leader has read since that period. */
  private long equalShareLength;

  ExcessMeter(Backlog backlog, LeaderRates rates, long nowNs) {
    this.backlog = backlog;
    this.rates = rates;
    progressTimeNs = nowNs;
    outageEndNs = nowNs;
    graceStartNs = nowNs - MIN_GRACE_INTERVAL_NS;
  }

  void recordFailover(long nowNs) {
    graceStartNs = nowNs - graceStartNs >= MIN_GRACE_INTERVAL_NS ? nowNs : graceStartNs;
  }

  void recordEqualShare(long length) {
    equalShareLength += length;
  }

  /** Exempts the backlog beyond {@code maxLength}. */
  void limitExcess(double maxLength) {
    excessLength = Math.min(excessLength, maxLength);
  }

  /**
   * Ends a period, and updates the rates. Returns the excess, or 0 in a gap that may be a stall.
   *
   * @param wasOverloaded whether an overload is so recent that nothing becomes exempt
   */
  double measureExcess(
      double demandBytesPerNs, long baseDelayNs, boolean wasOverloaded, long nowNs) {
    long backlogLength = backlog.getBacklogLength();
    long resolvedLength = backlog.getResolvedLength() - previousResolvedLength;
    long growthLength = backlogLength - previousBacklogLength;
    long elapsedNs = nowNs - progressTimeNs;
    if (resolvedLength == 0 && backlogLength > 0) {
      if (wasOverloaded) {
        return excessLength + growthLength;
      }
      boolean isShortage =
          stallCount > 0
              && elapsedNs > LeaderRates.IN_FLIGHT_AGE_NS + baseDelayNs
              && rates.getResolvedBytesPerNs() < SHORTAGE_SHARE * demandBytesPerNs;
      // A stall explains only the growth at a load that the leader could have carried.
      double surgeLength =
          growthLength
              - OverloadDetector.MIN_SURGE_FACTOR * rates.getCapacityBytesPerNs() * elapsedNs;
      boolean isSurge =
          surgeLength > 0 && excessLength + surgeLength > OverloadDetector.BURST_LENGTH;
      return (isShortage || isSurge) && !isInGrace(nowNs) ? (double) backlogLength : 0;
    }
    // A leader that is behind works in batches as long as its queue, so such a gap is no stall.
    boolean isStall =
        elapsedNs > rates.scaleDurationNs(MAX_PROGRESS_GAP_NS)
            && elapsedNs * rates.getCapacityBytesPerNs() >= excessLength;
    if (elapsedNs > rates.scaleDurationNs(MIN_OUTAGE_NS)) {
      outageEndNs = nowNs;
    } else if (!isStall || stallCount > 0 || wasOverloaded) {
      rates.addInterval(
          elapsedNs, resolvedLength, equalShareLength, baseDelayNs, backlog.getBacklogAgeNs(nowNs));
    }
    if (isTooLongToDrain(backlogLength, nowNs)) {
      excessLength = backlogLength;
    } else if (!wasOverloaded && isInGrace(nowNs)) {
      excessLength = 0;
    } else if (!wasOverloaded && isStall) {
      // Only the longest of successive stalls is exempt, since together they are lost capacity.
      excessLength =
          backlogLength - Math.max(previousBacklogLength - excessLength, (double) growthLength);
    } else {
      excessLength += growthLength + (double) backlogLength * elapsedNs / DRAIN_TIME_CONSTANT_NS;
    }
    excessLength = Math.clamp(excessLength, 0, (double) backlogLength);
    progressTimeNs = nowNs;
    previousResolvedLength += resolvedLength;
    previousBacklogLength = backlogLength;
    stallCount = isStall ? stallCount + 1 : 0;
    equalShareLength = 0;
    return excessLength;
  }

  private boolean isInGrace(long nowNs) {
    return nowNs - graceStartNs < FAILOVER_GRACE_NS;
  }

  /** Until the leader has worked on an outage's backlog, the capacity is only the earlier load. */
  private boolean isTooLongToDrain(long backlogLength, long nowNs) {
    return nowNs - outageEndNs > LeaderRates.CAPACITY_MEASUREMENT_NS
        && backlogLength
            > Math.max(MIN_OUTAGE_LENGTH, rates.getCapacityBytesPerNs() * MAX_EXEMPT_QUEUE_NS);
  }
}
