package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides from a worker's backlog whether the service is overloaded, and which rate it can admit.
 *
 * <p>An overload starts when the leader would need too long for the {@linkplain ExcessMeter
 * excess}, whether the load has risen or the capacity has fallen. A refusal is logged behind the
 * backlog, so the admitted rate then keeps the queue short. Delay that remains without a queue does
 * not lower that rate. See journal/overload-capacity.md and journal/overload-control.md.
 */
final class OverloadDetector {
  /** The queue that the admitted rate maintains. */
  private static final long TARGET_QUEUE_NS = MILLISECONDS.toNanos(120);

  /** The time constant with which the admitted rate corrects the queue's length. */
  private static final long CORRECTION_TIME_NS = MILLISECONDS.toNanos(200);

  /** The excess at which an overload starts. At half the capacity, it takes twice as long. */
  private static final long MAX_QUEUE_NS = MILLISECONDS.toNanos(230);

  /**
   * That excess for a worker below an equal share of the leader's reading. Its backlog is caused by
   * a heavier worker, whose shedding shortens both.
   */
  private static final long MAX_LIGHT_WORKER_QUEUE_NS = MILLISECONDS.toNanos(750);

  /** Below 1, because the demand is noisy and the leader reads ahead. */
  private static final double LIGHT_WORKER_SHARE = 0.85;

  /**
   * From this multiple of the capacity to the next, that excess falls to the target, because it
   * grows further while shedding starts. The gateways of a failed ingress only double the demand.
   */
  static final double MIN_SURGE_FACTOR = 2;

  /**
   * For this long after a surge has started an overload, the orders in flight follow the leader's
   * reading, which shows the higher rate one commit delay before the outcomes do. Later it would
   * only fill the queue of a saturated link.
   */
  private static final long SURGE_START_NS = MILLISECONDS.toNanos(1000);

  /**
   * Every worker may queue this much beyond the target. Being equal for all, it moves their rates
   * toward equal shares.
   */
  private static final long BASE_QUEUE_LENGTH = 256 * 1024;

  /** At a low capacity, that length is at most this time of an equal share. */
  private static final long MAX_BASE_QUEUE_NS = MILLISECONDS.toNanos(50);

  /** A burst in a quiet market exceeds every earlier rate, which is then not the leader's limit. */
  static final long BURST_LENGTH = 2 << 20;

  /** The allowance for a burst falls to 0 at this age, by which the rate is a measured limit. */
  private static final long MAX_BURST_AGE_NS = MILLISECONDS.toNanos(100);

  // Orders that have waited for late slots are still in the backlog after those have closed, and a
  // worker that is behind reads them in bursts. So a multiple of the recent lag is no queue.
  private static final double SLOT_LAG_FACTOR = 1.5;
  private static final long SLOT_LAG_MEMORY_NS = MILLISECONDS.toNanos(1000);

  /** An overload ends once the spare capacity would drain the backlog in this time. */
  private static final long MAX_UNSHED_DRAIN_NS = MILLISECONDS.toNanos(1000);

  /** For this long after an overload, no backlog becomes exempt. */
  private static final long OVERLOAD_MEMORY_NS = MILLISECONDS.toNanos(3000);

  private final LeaderRates rates = new LeaderRates();
  private final Backlog backlog;
  private final ExcessMeter excess;
  private final ColdPeriod coldPeriod;
  private boolean isOverloaded;
  private double maxSlotLagNs;
  private long periodStartNs;
  private long surgeTimeNs;

  /** When the demand last exceeded the admitted rate. One burst of outcomes ends no overload. */
  private long limitTimeNs;

  OverloadDetector(Backlog backlog, long nowNs) {
    this.backlog = backlog;
    excess = new ExcessMeter(backlog, rates, nowNs);
    coldPeriod = new ColdPeriod(backlog, nowNs);
    periodStartNs = nowNs;
    limitTimeNs = nowNs - OVERLOAD_MEMORY_NS;
    surgeTimeNs = nowNs - SURGE_START_NS;
  }

  boolean isOverloaded() {
    return isOverloaded;
  }

  /** Returns the time in which an order gets its outcome when the queue is at its target. */
  double getTargetDelayNs() {
    return TARGET_QUEUE_NS + rates.getBaseDelayNs();
  }

  double getResolvedBytesPerNs() {
    return rates.getResolvedBytesPerNs();
  }

  /** Returns the rate that brings the queue to its target. */
  double computeAdmittedBytesPerNs() {
    double correctionBytesPerNs =
        (computeTargetLength() - backlog.getBacklogLength())
            / rates.scaleDurationNs(CORRECTION_TIME_NS);
    return Math.max(0, rates.getResolvedBytesPerNs() + correctionBytesPerNs);
  }

  /** Records that the leader has changed, or that the gateways of another worker are moving. */
  void recordFailover(long nowNs) {
    excess.recordFailover(nowNs);
  }

  /** Records that a leader has accepted this worker. It may not have had any load yet. */
  void recordNewLeader(long nowNs) {
    coldPeriod.restartPeriod(nowNs);
  }

  /** Records that the leader has read a mean of {@code length} further bytes from each worker. */
  void recordEqualShare(long length) {
    excess.recordEqualShare(length);
  }

  /**
   * Ends a period.
   *
   * @param demandBytesPerNs the rate that the gateways offer
   * @param slotLagNs the age of this worker's oldest open slot
   * @param commitDelayNs the time from a slot's closure to its outcomes without a queue
   */
  void endPeriod(double demandBytesPerNs, long slotLagNs, long commitDelayNs, long nowNs) {
    maxSlotLagNs =
        Math.max(
            (double) slotLagNs,
            maxSlotLagNs * SLOT_LAG_MEMORY_NS / (SLOT_LAG_MEMORY_NS + nowNs - periodStartNs));
    periodStartNs = nowNs;
    boolean wasOverloaded = nowNs - limitTimeNs < OVERLOAD_MEMORY_NS;
    coldPeriod.updateStartTime(nowNs);
    long baseDelayNs = slotLagNs + commitDelayNs;
    double excessLength = excess.measureExcess(demandBytesPerNs, baseDelayNs, wasOverloaded, nowNs);
    long ageNs = backlog.getBacklogAgeNs(nowNs);
    if (isOverloaded) {
      reviewOverload(demandBytesPerNs, nowNs);
    } else if (ageNs > LeaderRates.IN_FLIGHT_AGE_NS
        && excessLength > computeMaxExcessLength(ageNs, demandBytesPerNs, baseDelayNs)
        && (wasOverloaded
            || excessLength
                > coldPeriod.computeAllowedLength(rates.getCapacityBytesPerNs(), nowNs))) {
      isOverloaded = true;
      limitTimeNs = nowNs;
      rates.adoptFastRate();
      if (demandBytesPerNs > MIN_SURGE_FACTOR * rates.getCapacityBytesPerNs()) {
        surgeTimeNs = nowNs;
      }
    }
  }

  private void reviewOverload(double demandBytesPerNs, long nowNs) {
    limitTimeNs = demandBytesPerNs > computeAdmittedBytesPerNs() ? nowNs : limitTimeNs;
    isOverloaded = nowNs - limitTimeNs < rates.scaleDurationNs(LeaderRates.CAPACITY_MEASUREMENT_NS);
    double spareBytesPerNs = rates.getResolvedBytesPerNs() - demandBytesPerNs;
    long backlogLength = backlog.getBacklogLength();
    if (backlogLength > computeTargetLength()
        && backlogLength < spareBytesPerNs * MAX_UNSHED_DRAIN_NS) {
      isOverloaded = false;
      excess.limitExcess(computeTargetLength());
    }
  }

  private double computeTargetLength() {
    double resolvedBytesPerNs = rates.getResolvedBytesPerNs();
    double readBytesPerNs = Math.max(resolvedBytesPerNs, rates.getEqualShareBytesPerNs());
    boolean isSurgeStarting = periodStartNs - surgeTimeNs < SURGE_START_NS;
    return Math.min(BASE_QUEUE_LENGTH, readBytesPerNs * MAX_BASE_QUEUE_NS)
        + (isSurgeStarting ? readBytesPerNs : resolvedBytesPerNs) * rates.getBaseDelayNs()
        + resolvedBytesPerNs * TARGET_QUEUE_NS;
  }

  private double computeMaxExcessLength(long ageNs, double demandBytesPerNs, long baseDelayNs) {
    double capacityBytesPerNs = rates.getCapacityBytesPerNs();
    // The mean base delay stands still in a gap between outcomes, which late slots can cause.
    double delayNs =
        Math.max(rates.getBaseDelayNs(), (double) baseDelayNs) + SLOT_LAG_FACTOR * maxSlotLagNs;
    if (demandBytesPerNs < LIGHT_WORKER_SHARE * rates.getEqualShareBytesPerNs()) {
      return BASE_QUEUE_LENGTH
          + BURST_LENGTH
          + Math.max(capacityBytesPerNs, demandBytesPerNs) * (MAX_LIGHT_WORKER_QUEUE_NS + delayNs);
    }
    double surgeBytesPerNs =
        Math.clamp(demandBytesPerNs - MIN_SURGE_FACTOR * capacityBytesPerNs, 0, capacityBytesPerNs);
    return BASE_QUEUE_LENGTH
        + BURST_LENGTH * Math.max(0, 1 - (double) ageNs / MAX_BURST_AGE_NS)
        + capacityBytesPerNs * (MAX_QUEUE_NS + delayNs)
        - surgeBytesPerNs * (MAX_QUEUE_NS - TARGET_QUEUE_NS);
  }
}
