package org.bilbrook.tools.acceptance;

/** Checks that a revoked firm can neither log on, trade nor read the feed, and is told so. */
final class RevocationCheck {
  /** The time allowed for sessions to end after the command has returned. */
  static final long TIMEOUT_NS = 1_000_000_000;

  private final Timeline.Revocation revocation;
  private final Findings findings;
  private final long deadlineNs;

  RevocationCheck(Timeline.Revocation revocation, Findings findings) {
    this.revocation = revocation;
    this.findings = findings;
    deadlineNs = revocation.confirmedNs() + TIMEOUT_NS;
  }

  boolean isRevokedGateway(int gatewayId) {
    return gatewayId == revocation.gatewayId();
  }

  /** Takes an order of the revoked firm that is in the feed. */
  void checkOrder(long sequence, long trueTimeNs) {
    findings.addToTotal("revoked_firm.orders_in_feed", 1);
    checkTime("submitted sequence " + sequence, trueTimeNs);
  }

  /** A batch cannot be delivered before the true time of its last order. */
  void checkBatch(long batchNumber, long lastTrueTimeNs) {
    if (batchNumber <= revocation.lastBatchNumber()) {
      checkTime("received a batch", lastTrueTimeNs);
    }
  }

  void finishCheck() {
    checkTime("logged on", revocation.lastLogonNs());
    findings.addToTotal("revoked_firm.rejected_gateways", revocation.rejectedGatewayCount());
    findings.addToTotal(
        "revoked_firm.rejected_participants", revocation.rejectedParticipantCount());
    if (revocation.rejectedGatewayCount() == 0 || revocation.rejectedParticipantCount() == 0) {
      findings.reportViolation(Violation.REVOCATION, "a client was not rejected: " + revocation);
    }
  }

  private void checkTime(String action, long timeNs) {
    if (timeNs > deadlineNs) {
      findings.reportViolation(
          Violation.REVOCATION,
          "the firm %s %d ms after its revocation"
              .formatted(action, (timeNs - revocation.confirmedNs()) / 1_000_000));
    }
  }
}
