package org.bilbrook.server.ingress;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.GatewayClockEstimator;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * The state of one authenticated connection. It is pending until the log has accepted its logon,
 * and then established. Fields that end in {@code TimeNs} are on the monotonic clock.
 */
final class GatewaySession {
  final Connection connection;
  final Logon logon;
  final int gatewayId;
  final long sessionId;
  final GatewayLimits limits;
  final GatewayClockEstimator estimator;
  final ClockRangeCheck rangeCheck = new ClockRangeCheck();
  final JumpAllowance jumpAllowance = new JumpAllowance();
  final GatewayWindow window;
  final SessionPace pace;
  final Handover handover = new Handover();

  /** The firm's setting at the logon, which holds for the whole session. */
  final boolean cancelsOnDisconnect;

  /** When the logon arrived; for a client's first, when its connection was accepted. */
  long connectTimeNs;

  /** That of the logon, or 0 while an ingress of 0.4.0 may receive the lease renewals. */
  long renewalDigest;

  Firm firm;
  boolean isEstablished;
  boolean isMoveRequested;

  /** Whether a leader has listed the pending session at a resumption, and so awaits its end. */
  boolean isListedByLeader;

  /** Whether the session has ended. Its connection may since be a standby or have a new session. */
  boolean isRemoved;

  /** Null while the session is pending, and if the worker receives no datagrams. */
  @Nullable SessionDatagrams datagrams;

  // Orders
  long nextGatewaySequence;

  /** Market time below which the leader requires this session's orders to be refused. */
  long closedThroughNs;

  /** Whether the next frame, as the first, may skip the orders of the previous session. */
  boolean canSkip;

  /**
   * Until the gateway has caught up after a handover or an eviction, the market time from which an
   * order that misses its window was delayed by the service; otherwise {@link Long#MAX_VALUE}.
   */
  long backlogStartNs = Long.MAX_VALUE;

  /** By reason, the refusals that the worker has counted and whose outcomes have not returned. */
  final long[] pendingRefusalCounts = new long[RefusalReason.values().length];

  /** Refused orders that are in no run yet; they end at {@link #nextGatewaySequence}. */
  int deferredRefusalCount;

  RefusalReason deferredRefusalReason = RefusalReason.OVERLOADED;

  final SessionLoad load = new SessionLoad();
  long resultBytesSincePause;
  boolean isReadPaused;

  /** The floor that the orders of frames without a watermark set for later orders. */
  long orderFloorNs;

  long latestOrderTimeNs;

  /**
   * Under strict_reported_bounds, the time that the session had reached before its clock's last
   * repair. An earlier order is refused, because raising it to this could exceed its report.
   */
  long repairFloorNs;

  // Frames and clock
  long lastFrameTimeNs;
  long lastProbeMonotonicNs;
  long lastProbeReadingNs;

  /** False while the frames may still carry orders that were stamped before this session. */
  boolean hasWatermark;

  /** The last watermark on the gateway's own clock, which no change of the correction moves. */
  long watermarkStampNs;

  ClockStatus clockStatus = ClockStatus.COLD;
  long summaryDueTimeNs;

  // Replies
  final ExpandableArrayBuffer unsentOutcomes = new ExpandableArrayBuffer();
  int unsentOutcomesLength;
  long lastReplyTimeNs;
  long serverStatusTimeNs;
  @Nullable DirectBuffer lastReceipt;

  /** The first order whose outcome has not been forwarded. */
  long nextOutcomeSequence;

  /** The first order that the service did not have at the logon. */
  long logonGatewaySequence;

  long confirmedGatewaySequence;

  /** The last confirmation that the current leader was sent because no run followed it. */
  long reportedConfirmationSequence;

  GatewaySession(
      Connection connection,
      Logon logon,
      Firm firm,
      long sessionId,
      GatewayLimits limits,
      GatewayClockEstimator estimator,
      GatewayWindow window) {
    this.connection = connection;
    this.logon = logon;
    this.gatewayId = logon.gatewayId();
    this.firm = firm;
    cancelsOnDisconnect = firm.limits().cancelsOnDisconnect();
    this.sessionId = sessionId;
    this.limits = limits;
    this.estimator = estimator;
    this.window = window;
    pace = new SessionPace(gatewayId);
  }

  boolean isPublisher() {
    return logon.isPublisher();
  }

  @Override
  public String toString() {
    return "gateway " + gatewayId + " of firm " + firm.name();
  }
}
