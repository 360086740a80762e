package org.bilbrook.client.gateway;

import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.core.clock.Probe;

/**
 * The largest clock bound under which an order without an outcome may have been stamped. A frame
 * that resends such an order must report it, since the current bound says nothing about old stamps.
 *
 * <p>It keeps the maxima of two periods, and drops the older once all its orders have outcomes.
 */
final class BoundHistory {
  /** Outranks a reported bound, but not a step. */
  private static final long UNKNOWN_NS = ProbeSampler.UNOBSERVED_BOUND_NS - 1;

  private long currentMaxNs;
  private long previousMaxNs;
  private long previousEndSequence;

  /** Records a bound, which is negative if unknown. */
  void recordBound(long boundNs) {
    currentMaxNs = Math.max(currentMaxNs, boundNs < 0 ? UNKNOWN_NS : boundNs);
  }

  /**
   * Records a step. A probe after it says nothing about the stamps before it, so they get no bound.
   */
  void recordStep() {
    recordBound(ProbeSampler.UNOBSERVED_BOUND_NS);
  }

  /** Forgets the bounds that only orders up to {@code confirmedSequence} were stamped under. */
  void discardConfirmed(long confirmedSequence, long nextSequence) {
    if (confirmedSequence >= previousEndSequence - 1) {
      previousMaxNs = currentMaxNs;
      currentMaxNs = 0;
      previousEndSequence = nextSequence;
    }
  }

  /** Returns the largest bound, or {@link Probe#NO_BOUND} if one was unknown. */
  long getMaxBoundNs() {
    long maxNs = Math.max(currentMaxNs, previousMaxNs);
    return maxNs == UNKNOWN_NS ? Probe.NO_BOUND : maxNs;
  }
}
