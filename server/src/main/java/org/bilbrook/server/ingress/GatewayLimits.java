package org.bilbrook.server.ingress;

import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.limits.TokenBucket;
import org.jspecify.annotations.Nullable;

/** The rate limits of one gateway. They outlive its sessions, so reconnecting resets none. */
final class GatewayLimits {
  private static final int MAX_LOGONS_PER_SECOND = 4;

  /** Eight standby publishers can each try four times a second. */
  private static final int MAX_STANDBY_PUBLISHER_LOGONS_PER_SECOND = 32;

  static final int MAX_SHORT_FRAMES_PER_SECOND = 25_000;
  private static final int LOGON_BURST_COUNT = 10;

  // A gateway that starts sessions faster than this is in a reconnect loop.
  private static final double EXPECTED_SESSIONS_PER_SECOND = 0.1;
  private static final int EXPECTED_SESSION_BURST_COUNT = 5;

  /** A gateway may use this many seconds of its order rate at once. */
  private static final double ORDER_BURST_SECONDS = 1;

  private static final long ALLOWANCE_REPORT_INTERVAL_NS = 250_000_000;

  private static final double REFUSAL_LOG_LINES_PER_SECOND = 0.1;

  /**
   * Changes of the clock status that reach the leader at once; further ones wait for the periodic
   * summary. Each can make the leader publish a model to every participant.
   */
  private static final int STATUS_REPORTS_PER_SECOND = 1;

  private static final int STATUS_REPORT_BURST_COUNT = 5;

  final TokenBucket expectedSessions;
  final TokenBucket shortFrames;
  final TokenBucket refusalLogLines;
  final TokenBucket statusReports;
  private final TokenBucket logons;
  private final TokenBucket standbyPublisherLogons;
  private final TokenBucket orders;
  private long maxOrdersPerSecond = Firm.NO_RATE_LIMIT;
  private int firmGatewayCount;
  private long ordersPerReportInterval;
  private long reportDueTimeNs;

  /** The gateway's next sequence number at the end of its last session at this worker. */
  private long endSequence = Long.MAX_VALUE;

  GatewayLimits(long nowNs) {
    logons = new TokenBucket(MAX_LOGONS_PER_SECOND, LOGON_BURST_COUNT, nowNs);
    standbyPublisherLogons =
        new TokenBucket(
            MAX_STANDBY_PUBLISHER_LOGONS_PER_SECOND,
            MAX_STANDBY_PUBLISHER_LOGONS_PER_SECOND,
            nowNs);
    expectedSessions =
        new TokenBucket(EXPECTED_SESSIONS_PER_SECOND, EXPECTED_SESSION_BURST_COUNT, nowNs);
    shortFrames = new TokenBucket(MAX_SHORT_FRAMES_PER_SECOND, MAX_SHORT_FRAMES_PER_SECOND, nowNs);
    refusalLogLines = new TokenBucket(REFUSAL_LOG_LINES_PER_SECOND, 1, nowNs);
    statusReports = new TokenBucket(STATUS_REPORTS_PER_SECOND, STATUS_REPORT_BURST_COUNT, nowNs);

    orders = new TokenBucket(0, Double.MAX_VALUE, nowNs);
  }

  static int getMaxLogonsPerSecond(GatewayIdentity identity) {
    return identity.isStandbyPublisher()
        ? MAX_STANDBY_PUBLISHER_LOGONS_PER_SECOND
        : MAX_LOGONS_PER_SECOND;
  }

  /**
   * Charges a Logon or Standby message, and returns whether it is within the limit.
   *
   * @param standby for a Logon, the Standby message before it on its connection, which has paid
   */
  boolean tryAdmitLogon(GatewayIdentity identity, @Nullable StandbyRequest standby, long nowNs) {
    if (standby != null && standby.sharesSlotWith(identity)) {
      return true;
    }
    if (standby != null) {
      // A standby publisher of 0.4.0 identifies itself only in its Logon, so its token is returned.
      selectLogonBucket(standby).refillTokens(-1, nowNs);
    }
    return selectLogonBucket(identity).tryTakeToken(nowNs);
  }

  private TokenBucket selectLogonBucket(GatewayIdentity identity) {
    return identity.isStandbyPublisher() ? standbyPublisherLogons : logons;
  }

  /**
   * Gives the gateway an equal share of its firm's limit. Workers share no state, and equal shares
   * keep the firm's total within the limit wherever its gateways connect.
   */
  void applyFirmLimit(Firm firm) {
    maxOrdersPerSecond = firm.limits().maxOrdersPerSecond();
    firmGatewayCount = firm.gatewayIds().size();
    if (hasOrderLimit()) {
      double ordersPerSecond = (double) maxOrdersPerSecond / firmGatewayCount;
      ordersPerReportInterval =
          (long) Math.ceil(ordersPerSecond * ALLOWANCE_REPORT_INTERVAL_NS / 1e9);
      orders.setRate(ordersPerSecond, Math.max(1, ordersPerSecond * ORDER_BURST_SECONDS));
    }
  }

  /**
   * Charges the orders that the gateway sent elsewhere, so that moving does not raise its limit.
   *
   * @param hasReport whether {@link #limitBurst} follows, which counts only those that took a token
   */
  void startSession(long nextGatewaySequence, boolean hasReport, long nowNs) {
    orders.refillTokens(hasReport ? 0 : Math.max(0, nextGatewaySequence - endSequence), nowNs);
    reportDueTimeNs = nowNs;
  }

  /** Charges the orders that a move's previous session took after this one's logon. */
  void chargeOrders(long count, long nowNs) {
    orders.refillTokens(count, nowNs);
  }

  /**
   * Continues from another worker's report, so that the gateway gets no second burst here.
   *
   * @param remainingCount its burst {@code ageNs} ago, less the orders since then
   */
  void limitBurst(long remainingCount, long ageNs) {
    if (hasOrderLimit()) {
      // Further orders since the report took no token: they were refused, or had no limit.
      orders.limitTokens(Math.max(remainingCount, -ordersPerReportInterval), Math.max(0, ageNs));
    }
  }

  /**
   * Returns whether the remaining burst is due to be reported, and then schedules the next report.
   */
  boolean tryStartReport(long nowNs) {
    if (!hasOrderLimit() || nowNs - reportDueTimeNs < 0) {
      return false;
    }
    reportDueTimeNs = nowNs + ALLOWANCE_REPORT_INTERVAL_NS;
    return true;
  }

  /** Rounds up, so that a move refuses no order within the limit. */
  long getRemainingBurst(long nowNs) {
    return (long) Math.ceil(orders.getTokens(nowNs));
  }

  void endSession(long nextGatewaySequence) {
    endSequence = nextGatewaySequence;
  }

  /** Returns how many orders the rate limit admits at {@code nowNs}. */
  long getOrderTokenCount(long nowNs) {
    return hasOrderLimit() ? (long) orders.getTokens(nowNs) : Long.MAX_VALUE;
  }

  /** Takes {@code tokenCount} tokens for a frame of {@code orderCount} orders. */
  void chargeFrame(int orderCount, int tokenCount, long nowNs) {
    if (hasOrderLimit()) {
      orders.refillTokens(tokenCount, nowNs);
    }
    if (tokenCount < orderCount) {
      // Refused orders take sequence numbers, which the last report would charge to the burst.
      reportDueTimeNs = nowNs;
    }
  }

  long getMaxOrdersPerSecond() {
    return maxOrdersPerSecond;
  }

  int getFirmGatewayCount() {
    return firmGatewayCount;
  }

  private boolean hasOrderLimit() {
    return maxOrdersPerSecond != Firm.NO_RATE_LIMIT;
  }
}
