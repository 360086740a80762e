package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides from a worker's backlog whether the service is overloaded, and which rate it can admit.
 *
 * <p>Overload starts when the part of the backlog that load has caused is too long. That part is
 * what was admitted above the highest rate that the leader has recently resolved. The rest is a
 * fault's, and is a reason to refuse only if it is far more than one fault causes.
 *
 * <p>A refusal is logged behind the backlog, so the admitted rate then keeps the queue short. Delay
 * that remains without a queue does not lower that rate. Outcomes arrive in bursts up to one base
 * delay apart, so the control loop's time constants grow in proportion to a long base delay, which
 * keeps its gain constant. See journal/overload-control.md.
 */
final class OverloadDetector {
  /** The queue that the admitted rate maintains. */
  private static final long TARGET_QUEUE_NS = MILLISECONDS.toNanos(120);

  /** The time constant with which the admitted rate corrects the queue's length. */
  private static final long CORRECTION_TIME_NS = MILLISECONDS.toNanos(300);

  /** The queue, caused by load, at which an overload starts. */
  private static final long MAX_QUEUE_NS = MILLISECONDS.toNanos(250);

  /**
   * From this multiple of the peak rate to the next, that queue falls to the target, because it
   * grows further while shedding starts. The gateways of a failed ingress only double the demand.
   */
  private static final double MIN_SURGE_FACTOR = 2;

  /**
   * Every worker may queue this much beyond the target. Being equal for all, it moves their rates
   * toward equal shares.
   */
  private static final long BASE_QUEUE_LENGTH = 256 * 1024;

  /** A burst in a quiet market exceeds the peak rate, which is then not the leader's limit. */
  private static final long BURST_LENGTH = 2 << 20;

  /** The allowance for a burst falls to 0 at this age, by which the rate is a measured limit. */
  private static final long MAX_BURST_AGE_NS = MILLISECONDS.toNanos(100);

  /** A younger backlog is orders in flight, however large it is. */
  private static final long IN_FLIGHT_AGE_NS = MILLISECONDS.toNanos(30);

  // The backlog of a full restart is shed, since a market at its peak would carry it for a minute.
  private static final long MAX_DRAIN_TIME_NS = MILLISECONDS.toNanos(3000);
  private static final double MIN_OUTAGE_LENGTH = 16 << 20;

  // The fast average follows the start of a surge, and the slow one bridges bursts of outcomes.
  private static final long FAST_TIME_CONSTANT_NS = MILLISECONDS.toNanos(80);
  private static final long SLOW_TIME_CONSTANT_NS = MILLISECONDS.toNanos(250);
  private static final long CAPACITY_MEASUREMENT_NS = 2 * SLOW_TIME_CONSTANT_NS;

  /** After a longer gap no leader is committing, so the rates say nothing about its capacity. */
  private static final long MAX_PROGRESS_GAP_NS = MILLISECONDS.toNanos(125);

  /** For this long after an overload, load counts as excess during such a gap too. */
  private static final long OVERLOAD_MEMORY_NS = MILLISECONDS.toNanos(3000);

  /** A shorter gap in progress can be a symptom of overload. */
  private static final long MIN_OUTAGE_NS = MILLISECONDS.toNanos(1000);

  /** A lasting loss of capacity counts as overload after about 3 s, if no failover has cured it. */
  private static final long PEAK_TIME_CONSTANT_NS = MILLISECONDS.toNanos(20_000);

  /** The peak is the maximum of a noisy rate, so only a demand well below it surely fits. */
  private static final double SUSTAINABLE_PEAK_SHARE = 0.75;

  /** Leaves capacity for light senders behind any backlog. */
  private static final double MIN_ADMITTED_SHARE = 0.3;

  private final Backlog backlog;
  private boolean isOverloaded;
  private boolean isSheddingOutage;
  private double fastBytesPerNs;
  private double slowBytesPerNs;
  private double peakBytesPerNs;
  private double excessLength;
  private double baseDelayNs;

  /** When the demand last exceeded the admitted rate. One burst of outcomes ends no overload. */
  private long limitTimeNs;

  private long progressTimeNs;
  private long outageEndNs;
  private long previousResolvedLength;
  private long previousBacklogLength;

  OverloadDetector(Backlog backlog, long nowNs) {
    this.backlog = backlog;
    progressTimeNs = nowNs;
    outageEndNs = nowNs;
    limitTimeNs = nowNs - OVERLOAD_MEMORY_NS;
  }

  boolean isOverloaded() {
    return isOverloaded;
  }

  /** Returns the time in which an order gets its outcome when the queue is at its target. */
  double getTargetDelayNs() {
    return TARGET_QUEUE_NS + baseDelayNs;
  }

  /** Returns the rate that brings the queue to its target. */
  double computeAdmittedBytesPerNs() {
    double targetLength = BASE_QUEUE_LENGTH + slowBytesPerNs * getTargetDelayNs();
    double correctionBytesPerNs =
        (targetLength - backlog.getBacklogLength()) / scaleDurationNs(CORRECTION_TIME_NS);
    return slowBytesPerNs
        + Math.max(correctionBytesPerNs, (MIN_ADMITTED_SHARE - 1) * slowBytesPerNs);
  }

  /**
   * Ends a period of {@code elapsedNs}.
   *
   * @param demandBytesPerNs the rate that the gateways offer
   * @param currentBaseDelayNs the time from an order's arrival to its outcome without a queue
   */
  void endPeriod(long elapsedNs, double demandBytesPerNs, long currentBaseDelayNs, long nowNs) {
    long backlogLength = backlog.getBacklogLength();
    long resolvedLength = backlog.getResolvedLength() - previousResolvedLength;
    long admittedLength = resolvedLength + backlogLength - previousBacklogLength;
    previousResolvedLength += resolvedLength;
    previousBacklogLength = backlogLength;
    progressTimeNs = resolvedLength > 0 ? nowNs : progressTimeNs;
    boolean isProgressing = nowNs - progressTimeNs <= scaleDurationNs(MAX_PROGRESS_GAP_NS);
    outageEndNs = nowNs - progressTimeNs > MIN_OUTAGE_NS ? nowNs : outageEndNs;
    if (isProgressing) {
      updateRates(resolvedLength, elapsedNs);
      baseDelayNs +=
          (currentBaseDelayNs - baseDelayNs) * elapsedNs / (FAST_TIME_CONSTANT_NS + elapsedNs);
    } else if (nowNs - limitTimeNs > OVERLOAD_MEMORY_NS) {
      // The gateways of a failed ingress would count as excess load.
      return;
    }
    excessLength =
        Math.clamp(
            excessLength + admittedLength - peakBytesPerNs * elapsedNs, 0, (double) backlogLength);
    // Until the leader has worked on the backlog, the peak rate is only the earlier load.
    isSheddingOutage |=
        nowNs - outageEndNs > CAPACITY_MEASUREMENT_NS
            && backlogLength > Math.max(MIN_OUTAGE_LENGTH, peakBytesPerNs * MAX_DRAIN_TIME_NS);
    updateState(demandBytesPerNs, nowNs);
  }

  private void updateState(double demandBytesPerNs, long nowNs) {
    long ageNs = backlog.getBacklogAgeNs(nowNs);
    if (isOverloaded) {
      boolean isCausedByLoad =
          excessLength > 0 || demandBytesPerNs > SUSTAINABLE_PEAK_SHARE * peakBytesPerNs;
      limitTimeNs = demandBytesPerNs > computeAdmittedBytesPerNs() ? nowNs : limitTimeNs;
      isOverloaded =
          (isCausedByLoad || isSheddingOutage)
              && nowNs - limitTimeNs < scaleDurationNs(CAPACITY_MEASUREMENT_NS);
    } else if (ageNs > IN_FLIGHT_AGE_NS
        && (isSheddingOutage || excessLength > computeMaxExcessLength(ageNs, demandBytesPerNs))) {
      isOverloaded = true;
      limitTimeNs = nowNs;
      // The slow average still shows the load before the surge.
      slowBytesPerNs = Math.max(peakBytesPerNs, fastBytesPerNs);
    }
    isSheddingOutage &= isOverloaded;
  }

  /** Scales {@code durationNs} by the factor that makes the slow average span a base delay. */
  private double scaleDurationNs(long durationNs) {
    return durationNs * Math.max(1, baseDelayNs / SLOW_TIME_CONSTANT_NS);
  }

  private void updateRates(long resolvedLength, long elapsedNs) {
    fastBytesPerNs =
        (fastBytesPerNs * FAST_TIME_CONSTANT_NS + resolvedLength)
            / (FAST_TIME_CONSTANT_NS + elapsedNs);
    double timeConstantNs = scaleDurationNs(SLOW_TIME_CONSTANT_NS);
    slowBytesPerNs =
        (slowBytesPerNs * timeConstantNs + resolvedLength) / (timeConstantNs + elapsedNs);
    peakBytesPerNs =
        Math.max(
            slowBytesPerNs,
            peakBytesPerNs * PEAK_TIME_CONSTANT_NS / (PEAK_TIME_CONSTANT_NS + elapsedNs));
  }

  private double computeMaxExcessLength(long ageNs, double demandBytesPerNs) {
    double surgeBytesPerNs =
        Math.clamp(demandBytesPerNs - MIN_SURGE_FACTOR * peakBytesPerNs, 0, peakBytesPerNs);
    return BASE_QUEUE_LENGTH
        + BURST_LENGTH * Math.max(0, 1 - (double) ageNs / MAX_BURST_AGE_NS)
        + Math.max(peakBytesPerNs, fastBytesPerNs) * (MAX_QUEUE_NS + baseDelayNs)
        - surgeBytesPerNs * (MAX_QUEUE_NS - TARGET_QUEUE_NS);
  }
}
