package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;

/**
 * The growth of the feed's lag since a planned switch began. It shows a path that carries less than
 * the feed, which no relay's status can; see journal/many-machines.md.
 */
final class LagGrowth {
  private static final long MAX_GROWTH_NS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A lag that starts later than this is not attributed to the switch. */
  private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(5);

  private final long startTimeNs;
  private long minLagNs = Long.MAX_VALUE;
  private long growthNs;

  LagGrowth(long startTimeNs) {
    this.startTimeNs = startTimeNs;
  }

  void recordDelivery(Delivery delivery) {
    long lagNs = delivery.getDeliveryTimeNs() - delivery.getBatch().getBaseTimeNs();
    minLagNs = Math.min(minLagNs, lagNs);
    growthNs = lagNs - minLagNs;
  }

  boolean isExcessive() {
    return growthNs > MAX_GROWTH_NS;
  }

  boolean hasPeriodEnded(long nowNs) {
    return nowNs - startTimeNs > PERIOD_NS;
  }
}
