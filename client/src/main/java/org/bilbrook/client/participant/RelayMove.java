package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.bilbrook.client.Endpoint;

/**
 * A move away from a degraded relay. The path to the other relay may carry less than the feed, so
 * the move fails if the client falls further behind; see journal/many-machines.md.
 */
final class RelayMove {
  private static final long MAX_LAG_INCREASE_NS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A lag that starts later than this after the move is not attributed to it. */
  private static final long TRIAL_PERIOD_NS = TimeUnit.SECONDS.toNanos(5);

  private final Endpoint origin;
  private final long startTimeNs;
  private boolean hasLag;
  private long minLagNs;
  private long lagNs;

  RelayMove(Endpoint origin, long startTimeNs) {
    this.startTimeNs = startTimeNs;
    this.origin = origin;
  }

  Endpoint getOrigin() {
    return origin;
  }

  /** Records a batch's delivery time minus its market time; only differences are used. */
  void recordLag(long newLagNs) {
    lagNs = newLagNs;
    minLagNs = hasLag ? Math.min(minLagNs, lagNs) : lagNs;
    hasLag = true;
  }

  boolean hasTrialEnded(long nowNs) {
    return nowNs - startTimeNs > TRIAL_PERIOD_NS;
  }

  boolean hasFailed() {
    return lagNs - minLagNs > MAX_LAG_INCREASE_NS;
  }
}
