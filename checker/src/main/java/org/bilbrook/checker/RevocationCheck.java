package org.bilbrook.checker;

import java.nio.ByteOrder;
import org.bilbrook.protocol.BatchView;

/** Checks that a revoked firm can neither log on, trade nor read the feed, and is told so. */
final class RevocationCheck {
  private final ExactChecks.Revocation revocation;
  private final ViolationLog violations;

  RevocationCheck(ExactChecks.Revocation revocation, ViolationLog violations) {
    this.revocation = revocation;
    this.violations = violations;
  }

  void checkOrders(BatchView batch) {
    int offset = batch.getFirstPayloadOffset();
    for (int index = 0; index < batch.getRecordCount(); index++) {
      if (batch.getGatewayId(index) == revocation.gatewayId()) {
        checkTime(
            "submitted an accepted order",
            batch.getBuffer().getLong(offset, ByteOrder.LITTLE_ENDIAN));
      }
      offset += batch.getPayloadLength(index);
    }
  }

  /** A batch cannot be delivered before the true time of its last order. */
  void checkDelivery(long batchNumber, long lastTrueTimeNs) {
    if (batchNumber <= revocation.lastBatchNumber()) {
      checkTime("received a batch", lastTrueTimeNs);
    }
  }

  void finishCheck() {
    checkTime("logged on", revocation.lastLogonNs());
    if (revocation.rejectedGatewayCount() == 0 || revocation.rejectedParticipantCount() == 0) {
      violations.addViolation(Violation.REVOCATION, "a client was not rejected: %s", revocation);
    }
  }

  private void checkTime(String action, long timeNs) {
    if (timeNs > revocation.confirmedNs() + ExactChecks.Revocation.TIMEOUT_NS) {
      violations.addViolation(
          Violation.REVOCATION,
          "the firm %s %d ms after its revocation",
          action,
          (timeNs - revocation.confirmedNs()) / 1_000_000);
    }
  }
}
