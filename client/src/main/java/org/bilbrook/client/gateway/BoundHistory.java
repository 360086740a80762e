package org.bilbrook.client.gateway;

import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.core.clock.Probe;

/**
 * The largest clock bound under which an order without an outcome may have been stamped. A frame
 * that resends such an order must report it, since the current bound says nothing about old stamps.
 *
 * <p>A clock source need not signal its steps, and no ingress sees the probes of an outage. So the
 * bound also covers any change of the clock's offset from the monotonic clock that the reported
 * bounds do not explain.
 *
 * <p>It keeps the maxima of two periods, and drops the older once all its orders have outcomes.
 */
final class BoundHistory {
  /** Outranks a reported bound, but not that of an unobserved clock. */
  private static final long UNKNOWN_NS = ProbeSampler.UNOBSERVED_BOUND_NS - 1;

  /** A smaller change of the offset may be the jitter of a clock without a true report. */
  private static final long MIN_STEP_NS = 1_000_000;

  /** The offset may drift by the elapsed time divided by this. */
  private static final long DRIFT_DIVISOR = 1000;

  /** Far outside any offset, and safe from overflow in a difference of two. */
  private static final long NO_OFFSET_NS = Long.MAX_VALUE / 4;

  // Each period's extremes of the offset relative to the first, less the drift since.
  private long currentMinOffsetNs = NO_OFFSET_NS;
  private long currentMaxOffsetNs = -NO_OFFSET_NS;
  private long previousMinOffsetNs = NO_OFFSET_NS;
  private long previousMaxOffsetNs = -NO_OFFSET_NS;
  private boolean hasReading;
  private long firstOffsetNs;
  private long lastMonotonicNs;

  private long currentMaxNs;
  private long previousMaxNs;
  private long previousEndSequence;
  private int currentStepCount;
  private int previousStepCount;

  /** Records a bound, which is negative if unknown. */
  void recordBound(long boundNs) {
    currentMaxNs = Math.max(currentMaxNs, boundNs < 0 ? UNKNOWN_NS : boundNs);
  }

  /** Records a reading that was taken within {@code durationNs} after {@code monotonicNs}. */
  void recordReading(long readingNs, long monotonicNs, long durationNs) {
    if (!hasReading) {
      hasReading = true;
      firstOffsetNs = readingNs - monotonicNs;
      lastMonotonicNs = monotonicNs;
    }
    long driftNs = (monotonicNs - lastMonotonicNs) / DRIFT_DIVISOR;
    lastMonotonicNs = monotonicNs;
    long offsetNs = readingNs - monotonicNs - firstOffsetNs;
    previousMinOffsetNs += driftNs;
    previousMaxOffsetNs -= driftNs;
    currentMinOffsetNs = Math.min(currentMinOffsetNs + driftNs, offsetNs);
    currentMaxOffsetNs = Math.max(currentMaxOffsetNs - driftNs, offsetNs - durationNs);
  }

  /** Records a signalled step. */
  void recordStep() {
    currentStepCount = Math.min(2, currentStepCount + 1);
  }

  /** Forgets the bounds that only orders up to {@code confirmedSequence} were stamped under. */
  void discardConfirmed(long confirmedSequence, long nextSequence) {
    if (confirmedSequence >= previousEndSequence - 1) {
      previousMaxNs = currentMaxNs;
      currentMaxNs = 0;
      previousStepCount = currentStepCount;
      currentStepCount = 0;
      previousMinOffsetNs = currentMinOffsetNs;
      previousMaxOffsetNs = currentMaxOffsetNs;
      currentMinOffsetNs = NO_OFFSET_NS;
      currentMaxOffsetNs = -NO_OFFSET_NS;
      previousEndSequence = nextSequence;
    }
  }

  /**
   * Returns the largest bound, or {@link Probe#NO_BOUND} if one was unknown.
   *
   * @param isNewSession whether the ingress has no probe from before the orders
   */
  long getMaxBoundNs(boolean isNewSession) {
    long maxNs = Math.max(currentMaxNs, previousMaxNs);
    long knownMaxNs = maxNs == UNKNOWN_NS ? 0 : maxNs;
    long stepNs =
        Math.max(currentMaxOffsetNs, previousMaxOffsetNs)
            - Math.min(currentMinOffsetNs, previousMinOffsetNs);
    int stepCount = currentStepCount + previousStepCount;
    if (stepCount > (isNewSession ? 0 : 1)) {
      return ProbeSampler.UNOBSERVED_BOUND_NS;
    }
    // The session's ingress has a probe from each side of a single step, as in any other frame.
    if (stepCount == 0 && stepNs > MIN_STEP_NS && stepNs / 2 > knownMaxNs) {
      return Math.min(knownMaxNs + stepNs, ProbeSampler.UNOBSERVED_BOUND_NS);
    }
    return maxNs == UNKNOWN_NS ? Probe.NO_BOUND : maxNs;
  }
}
