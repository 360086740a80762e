package org.bilbrook.checker;

import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/**
 * Applies those {@link ExactChecks} that follow the feed: declared bounds, flags and revocation.
 */
final class ExactFeedChecks {
  private final ViolationLog violations;
  private final ReleaseTimeCheck releaseTimes;
  private final @Nullable ClockFlagCheck[] flagChecks;
  private final @Nullable RevocationCheck revocation;
  private OffsetInterval allOrders = new OffsetInterval();
  private OffsetInterval marketTimeOrders = new OffsetInterval();

  ExactFeedChecks(
      ExactChecks checks,
      int gatewayCount,
      ViolationLog violations,
      ReleaseTimeCheck releaseTimes) {
    this.violations = violations;
    this.releaseTimes = releaseTimes;
    flagChecks = new ClockFlagCheck[gatewayCount];
    checks
        .requiredFlags()
        .forEach((id, period) -> flagChecks[id] = new ClockFlagCheck(id, period, violations));
    revocation =
        checks.revocation() == null ? null : new RevocationCheck(checks.revocation(), violations);
  }

  void checkPayloads(BatchView batch) {
    if (revocation != null) {
      revocation.checkOrders(batch);
    }
  }

  void checkOrder(SequencedOrder order, @Nullable Model model) {
    ClockFlagCheck flagCheck = flagChecks[order.gatewayId];
    if (flagCheck != null && model != null) {
      flagCheck.checkOrder(order.trueTimeNs, model.getEntry(order.gatewayId));
    }
    if (order.isBackdated) {
      return;
    }
    allOrders.addOrder(order);
    // A reported bound is around the gateways' time source, which need not be market time.
    if (order.reportedBoundNs == 0) {
      marketTimeOrders.addOrder(order);
    }
  }

  void finishBatch(long batchNumber, long newestOrderNs) {
    allOrders.checkNotEmpty(newestOrderNs, violations);
    releaseTimes.recordOffset(batchNumber, marketTimeOrders, newestOrderNs);
    allOrders = new OffsetInterval();
    marketTimeOrders = new OffsetInterval();
    if (revocation != null) {
      revocation.checkDelivery(batchNumber, newestOrderNs);
    }
  }

  void finishChecks() {
    if (revocation != null) {
      revocation.finishCheck();
    }
  }
}
