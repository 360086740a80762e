package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.bilbrook.client.Endpoint;

/**
 * A move away from a degraded relay. The path to the other relay may carry less than the feed, so
 * the move fails if the client falls further behind; see journal/many-machines.md.
 */
final class RelayMove {
  private static final long MAX_LAG_INCREASE_NS = TimeUnit.MILLISECONDS.toNanos(400);

  private final Endpoint origin;
  private boolean hasLag;
  private long minLagNs;
  private long lagNs;

  RelayMove(Endpoint origin) {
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

  boolean hasFailed() {
    return lagNs - minLagNs > MAX_LAG_INCREASE_NS;
  }
}
