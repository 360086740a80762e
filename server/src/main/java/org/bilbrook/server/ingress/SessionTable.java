package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.WorkerClocks;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.FormatChange;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.LogonAcceptedDecoder;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/** The life cycle of a worker's sessions: pending, established through the log, and closed. */
final class SessionTable {
  /** For a frame. */
  private static final long GATEWAY_TIMEOUT_NS = SECONDS.toNanos(5);

  /** For a leader's answer to a logon. */
  private static final long PENDING_TIMEOUT_NS = SECONDS.toNanos(15);

  /** More orders than a worker can retain. */
  private static final long MAX_SKIPPED_COUNT = 1 << 27;

  /**
   * A gateway in a reconnect loop would spend its firm's credit at every worker in turn, so its
   * sessions have none until they are this old. See journal/misbehaving-firms.md.
   */
  private static final long LOOPING_CREDIT_DELAY_NS = SECONDS.toNanos(1);

  private static final String HISTORY_CHANGED_REASON =
      "the log was restored or recovered by force; earlier acknowledgements may be void";

  /** The most memory of a node's queues to all gateways, divided among its workers. */
  private static final long MAX_QUEUED_BYTES = 96 << 20;

  /** The outcomes of fewer orders may stay in the replicas until the gateway's next order. */
  private static final int MIN_REPORTED_CONFIRMATION_COUNT = 256;

  private final IngressConfig config;
  private final WorkerClocks clocks;
  private final SlotCloser closer;
  private final OrderAdmission admission;
  private final CatchUpTracker catchUp;
  private final ReplyWriter replies;
  private final LeaderLink leader;
  private final IngressMonitor monitor;
  private final List<GatewaySession> sessions = new ArrayList<>();
  private final Long2ObjectHashMap<GatewaySession> sessionsById = new Long2ObjectHashMap<>();
  private final @Nullable GatewaySession[] establishedByGatewayId =
      new GatewaySession[Limits.MAX_GATEWAY_COUNT];
  private Consumer<GatewaySession> detachListener = _ -> {};

  SessionTable(
      IngressConfig config,
      WorkerClocks clocks,
      SlotCloser closer,
      OrderAdmission admission,
      CatchUpTracker catchUp,
      ReplyWriter replies,
      LeaderLink leader,
      IngressMonitor monitor) {
    this.config = config;
    this.clocks = clocks;
    this.closer = closer;
    this.admission = admission;
    this.catchUp = catchUp;
    this.replies = replies;
    this.leader = leader;
    this.monitor = monitor;
  }

  /** Sets the callback that takes over the connection of a {@link #detachSession}. */
  void setDetachListener(Consumer<GatewaySession> listener) {
    detachListener = listener;
  }

  /** Returns the pending and established sessions; closing a session modifies the list. */
  List<GatewaySession> getSessions() {
    return sessions;
  }

  @Nullable GatewaySession findEstablished(int gatewayId) {
    return establishedByGatewayId[gatewayId];
  }

  /** Creates a pending session for an authorized logon, and asks the leader to log it. */
  GatewaySession openSession(
      Connection connection,
      Logon logon,
      Firm firm,
      GatewayLimits limits,
      long connectTimeNs,
      long nowNs) {
    var session =
        new GatewaySession(
            connection,
            logon,
            firm,
            config.random().nextLong(1, Long.MAX_VALUE),
            limits,
            clocks.createEstimator(logon.gatewayId(), firm.id()),
            closer.addWindow(logon, firm.id(), config.marketClock().toMarketTimeNs(nowNs)));
    LiveTopology topology = config.topology();
    if (topology == null || FormatChange.RENEWAL_SECRET.isEnabledAt(topology.get().formatLevel())) {
      session.renewalDigest = logon.renewalDigest();
    }
    session.connectTimeNs = connectTimeNs;
    session.lastFrameTimeNs = nowNs;
    session.lastReplyTimeNs = nowNs;
    session.serverStatusTimeNs = nowNs;

    limits.applyFirmLimit(firm);
    closePendingSession(logon, nowNs);
    sessions.add(session);
    sessionsById.put(session.sessionId, session);
    requestLogon(session, nowNs);
    return session;
  }

  /** Closes the established sessions, whose outcomes belong to a history that has ended. */
  void closeEpoch(long nowNs) {
    for (GatewaySession session : List.copyOf(sessions)) {
      if (session.isEstablished) {
        disconnect(session, DisconnectCode.HISTORY_CHANGED, HISTORY_CHANGED_REASON, nowNs);
      }
    }
  }

  /** While too much is queued, closes the longest queue of the firm that has the most unread. */
  void limitQueuedBytes() {
    long excessBytes = -MAX_QUEUED_BYTES / config.workerCount();
    for (int index = 0; index < sessions.size(); index++) {
      excessBytes += getUnreadMemory(sessions.get(index));
    }
    while (excessBytes > 0) {
      GatewaySession session = findLongestQueue();
      excessBytes -= getUnreadMemory(session);
      disconnect(
          session,
          DisconnectCode.TIMEOUT,
          "the gateway does not read its messages",
          session.lastReplyTimeNs);
    }
  }

  /** Returns the memory of the session's queues, or 0 if its gateway has read every message. */
  private static int getUnreadMemory(GatewaySession session) {
    return session.connection.getQueuedBytes() == 0
        ? 0
        : Math.toIntExact(session.connection.getQueueCapacity());
  }

  private GatewaySession findLongestQueue() {
    var bytesByFirmId = new Int2IntCounterMap(0);
    sessions.forEach(it -> bytesByFirmId.addAndGet(it.firm.id(), getUnreadMemory(it)));
    return Collections.max(
        sessions,
        Comparator.<GatewaySession>comparingInt(it -> bytesByFirmId.get(it.firm.id()))
            .thenComparingInt(SessionTable::getUnreadMemory));
  }

  /** A gateway has at most one pending session at a worker, and its standby publishers another. */
  private void closePendingSession(Logon logon, long nowNs) {
    for (int index = sessions.size() - 1; index >= 0; index--) {
      GatewaySession session = sessions.get(index);
      if (session.logon.sharesSlotWith(logon) && !session.isEstablished) {
        closeSession(session, CloseReason.STALE, nowNs);
      }
    }
  }

  /** Without a leader the epoch is unknown, and {@link #resumeSessions} repeats the request. */
  private void requestLogon(GatewaySession session, long nowNs) {
    long epoch = session.logon.epoch();
    if (epoch == 0 || epoch == leader.getEpoch()) {
      leader.sendLogonRequest(session);
    } else if (leader.getConnection() != null) {
      disconnect(session, DisconnectCode.HISTORY_CHANGED, HISTORY_CHANGED_REASON, nowNs);
    }
  }

  /** Establishes the session that the log accepted, if it is still pending. */
  void establishSession(LogonAcceptedDecoder message, long nowNs) {
    GatewaySession session = sessionsById.get(message.sessionId());
    if (session == null && message.holdNs() > 0) {
      admission.releaseHorizon(message.gatewayId(), message.sessionId(), nowNs);
    }
    if (session == null) {
      admission.reportDisconnect(message.gatewayId(), message.sessionId(), 0, nowNs);
      return;
    }
    if (session.isEstablished) {
      if (message.holdNs() > 0 && !session.handover.isResending()) {
        admission.releaseHorizon(session.gatewayId, session.sessionId, nowNs);
      }
      return;
    }
    GatewaySession previous = establishedByGatewayId[session.gatewayId];
    if (previous != null) {
      boolean isSameClient = previous.logon.clientInstanceId() == session.logon.clientInstanceId();
      closeSession(previous, isSameClient ? CloseReason.STALE : CloseReason.REPLACED, nowNs);
    }
    establishedByGatewayId[session.gatewayId] = session;
    session.isEstablished = true;
    session.nextGatewaySequence = message.nextGatewaySequence();
    session.logonGatewaySequence = session.nextGatewaySequence;
    boolean hasAllowance = message.allowanceTimeNs() != 0;
    session.limits.startSession(session.nextGatewaySequence, hasAllowance, nowNs);
    if (hasAllowance) {
      session.limits.limitBurst(
          message.allowanceSequenceLimit() - session.nextGatewaySequence,
          config.marketClock().toMarketTimeNs(nowNs) - message.allowanceTimeNs());
    }
    reportAllowance(session, nowNs);
    session.nextOutcomeSequence = message.firstUnconfirmedGatewaySequence();
    session.confirmedGatewaySequence = session.nextOutcomeSequence - 1;
    session.closedThroughNs = message.closedThroughNs();
    session.canSkip = message.canSkip() == Flag.YES;
    session.backlogStartNs = message.backlogStartNs();
    if (message.holdNs() > 0) {
      session.handover.startResending(message.holdNs(), nowNs);
      catchUp.recordOutage(nowNs);
    }
    session.lastFrameTimeNs = nowNs;
    session.pace.busyEndNs = nowNs + FramePacer.LEARNING_PERIOD_NS;
    session.summaryDueTimeNs = nowNs + config.random().nextLong(FrameProcessor.SUMMARY_INTERVAL_NS);
    var summary = new UnsafeBuffer();
    message.wrapSummary(summary);
    if (summary.capacity() > 0) {
      session.estimator.restoreState(ClockSummary.decode(summary, 0, summary.capacity()));
    }
    session.clockStatus = session.estimator.getStatus();
    config.marketClock().advanceTo(session.closedThroughNs);
    if (!session.handover.isResending() && !session.limits.expectedSessions.tryTakeToken(nowNs)) {
      session.window.creditStartNs =
          config.marketClock().toMarketTimeNs(nowNs) + LOOPING_CREDIT_DELAY_NS;
    }
    awaitFirstFrame(session, nowNs);
    // A leader that was stalled itself has not seen this worker's stall.
    session.window.workerStallStartNs =
        closer.findStallStartNs(config.marketClock().toMarketTimeNs(session.connectTimeNs));
    // The status goes first, so that the first frame has a timestamp to echo.
    replies.sendReply(session, nowNs);
    replies.sendLogonAccepted(session, leader.getEpoch());
  }

  /** Starts a session that overlaps another at {@code firstSequence}, from its first frame. */
  void switchStream(GatewaySession session, long firstSequence, long nowNs) {
    long skippedCount = firstSequence - session.nextGatewaySequence;
    if (skippedCount < 0 || skippedCount > MAX_SKIPPED_COUNT) {
      throw new FormatException(
          "firstGatewaySequence is %d, expected %d or up to %d more"
              .formatted(firstSequence, session.nextGatewaySequence, MAX_SKIPPED_COUNT));
    }
    session.canSkip = false;
    session.limits.chargeOrders(skippedCount, nowNs);
    session.nextGatewaySequence = firstSequence;
    admission.reportSwitch(session, nowNs);
  }

  /**
   * Closes the sessions that a new leader does not have, reports those that only the leader has,
   * and repeats the pending logons.
   */
  void resumeSessions(Map<Long, Integer> loggedGatewayIdsBySession, long nowNs) {
    loggedGatewayIdsBySession.forEach(
        (sessionId, gatewayId) -> {
          if (!sessionsById.containsKey(sessionId)) {
            admission.reportDisconnect(gatewayId, sessionId, 0, nowNs);
          }
        });
    for (GatewaySession session : List.copyOf(sessions)) {
      if (!session.isEstablished) {
        session.isListedByLeader = loggedGatewayIdsBySession.containsKey(session.sessionId);
        requestLogon(session, nowNs);
      } else if (!loggedGatewayIdsBySession.containsKey(session.sessionId)) {
        closeSession(session, CloseReason.EVICTED, nowNs);
      } else {
        session.reportedConfirmationSequence = 0;
        if (!session.canSkip && session.nextOutcomeSequence < session.logonGatewaySequence) {
          admission.reportLogonSequence(session, nowNs);
        }
        if (session.handover.isResending()) {
          // A new leader learns from the repeated logon that it must hold its horizon.
          requestLogon(session, nowNs);
        }
      }
    }
  }

  /** Tells the leader if {@code session} has confirmed all outcomes, since no run may follow. */
  void reportFinalConfirmation(GatewaySession session) {
    if (session.confirmedGatewaySequence == session.nextGatewaySequence - 1) {
      reportConfirmation(session);
    }
  }

  private void reportConfirmation(GatewaySession session) {
    long confirmedSequence = session.confirmedGatewaySequence;
    if (confirmedSequence - session.reportedConfirmationSequence
        >= MIN_REPORTED_CONFIRMATION_COUNT) {
      session.reportedConfirmationSequence = confirmedSequence;
      leader.sendConfirmations(List.of(session));
    }
  }

  /** Closes the session that the log closed or rejected, if it is still open. */
  void closeSession(long sessionId, CloseReason reason, long nowNs) {
    GatewaySession session = sessionsById.get(sessionId);
    if (session != null) {
      closeSession(session, reason, nowNs);
    } else {
      closer.removeDisconnectedWindow(sessionId);
    }
  }

  /** Applies changed rate limits, and closes the sessions of revoked credentials. */
  void applyRegistry(FirmRegistry registry, long nowNs) {
    for (GatewaySession session : List.copyOf(sessions)) {
      Firm firm = registry.revalidateFirm(session.firm);
      if (firm == null) {
        disconnect(
            session, DisconnectCode.NOT_AUTHENTICATED, "the credentials were revoked", nowNs);
      } else {
        session.firm = firm;
        session.limits.applyFirmLimit(firm);
      }
    }
  }

  /**
   * Closes the sessions that exceed a timeout.
   *
   * @param drainTimeNs every message that arrived before this time has been processed
   * @param checkIntervalNs the shortest time between two calls
   */
  void closeExpiredSessions(long drainTimeNs, long checkIntervalNs) {
    for (int index = sessions.size() - 1; index >= 0; index--) {
      GatewaySession session = sessions.get(index);
      if (session.handover.checkExpiry(session.lastFrameTimeNs, drainTimeNs, checkIntervalNs)) {
        monitor.recordExpiredHandover(session, drainTimeNs);
        if (session.nextGatewaySequence == session.logonGatewaySequence) {
          // The gateway has resent nothing within the timeout, so its orders are late.
          session.backlogStartNs = Long.MAX_VALUE;
        }
        endHandover(session, drainTimeNs);
      }
      reportAllowance(session, drainTimeNs);
      long silenceNs = drainTimeNs - session.lastFrameTimeNs;
      if (session.isReadPaused || (!session.isEstablished && leader.getConnection() == null)) {
        session.lastFrameTimeNs = drainTimeNs;
      } else if (!session.isEstablished) {
        if (silenceNs > PENDING_TIMEOUT_NS) {
          disconnect(session, DisconnectCode.UNAVAILABLE, "the logon was not logged", drainTimeNs);
        }
      } else if (silenceNs > GATEWAY_TIMEOUT_NS) {
        disconnectAfterTimeout(session, "sent no frame", drainTimeNs);
      }
    }
  }

  /** Asks each gateway, once, to move to another ingress. */
  void requestMoves(long nowNs) {
    for (GatewaySession session : List.copyOf(sessions)) {
      if (session.isEstablished && !session.isMoveRequested && !session.handover.isResending()) {
        session.isMoveRequested = true;
        replies.sendMove(session.connection);
        monitor.recordMove("away: this ingress is slow or stopping");
      } else if (!session.isEstablished
          && nowNs - session.lastFrameTimeNs > config.settings().silenceTimeoutNs()) {
        disconnect(session, DisconnectCode.UNAVAILABLE, "the logon was not logged", nowNs);
      }
    }
  }

  void disconnectAll(DisconnectCode code, String reason, long nowNs) {
    while (!sessions.isEmpty()) {
      disconnect(sessions.getLast(), code, reason, nowNs);
    }
  }

  /** Tells the gateway the cause, after its remaining outcomes, and closes its connection. */
  void disconnect(GatewaySession session, DisconnectCode code, String reason, long nowNs) {
    if (removeSession(session)) {
      monitor.recordDisconnect(session, code, reason, nowNs);
      replies.sendOutcomes(session);
      replies.sendDisconnect(session.connection, code, reason);
    }
  }

  /** Ends {@code session} and keeps its connection, so that the next logon needs no handshake. */
  void detachSession(GatewaySession session, DisconnectCode code, String reason) {
    if (removeSession(session)) {
      replies.sendOutcomes(session);
      replies.sendSessionClosed(session.connection, code, reason);
      detachListener.accept(session);
    }
  }

  /** Forgets {@code session}; returns false if it was already removed. */
  boolean removeSession(GatewaySession session) {
    if (sessionsById.remove(session.sessionId) == null) {
      return false;
    }
    session.isRemoved = true;
    sessions.remove(session);
    long heldTimeNs = 0;
    if (session.connection.isClosed()) {
      heldTimeNs = closer.disconnectWindow(session.window, session.sessionId);
    } else {
      closer.removeWindow(session.window);
    }
    endHandover(session, session.lastFrameTimeNs);
    if (session.isEstablished) {
      establishedByGatewayId[session.gatewayId] = null;
      admission.flushDeferredRefusals(session, leader.getNowNs());
      reportAllowance(session, leader.getNowNs());
      session.limits.endSession(session.nextGatewaySequence);
      reportConfirmation(session);
    }
    if (session.isEstablished || session.isListedByLeader || session.cancelsOnDisconnect) {
      admission.reportDisconnect(
          session.gatewayId, session.sessionId, heldTimeNs, leader.getNowNs());
    }
    return true;
  }

  /**
   * Keeps slots open for the orders that a gateway stamps as soon as it learns of its logon. Older
   * slots are not held, or a stream of logons would stop the market.
   */
  private void awaitFirstFrame(GatewaySession session, long nowNs) {
    if (!session.isPublisher()) {
      long slackNs = config.settings().slackNs();
      long watermarkNs = config.marketClock().toMarketTimeNs(nowNs) - slackNs / 2;
      session.window.advanceWatermark(watermarkNs, 2 * slackNs, 0, watermarkNs);
    }
  }

  private void endHandover(GatewaySession session, long nowNs) {
    if (session.handover.isResending()) {
      session.handover.markSettled();
      admission.releaseHorizon(session.gatewayId, session.sessionId, nowNs);
    }
  }

  private void reportAllowance(GatewaySession session, long nowNs) {
    if (session.isEstablished && session.limits.tryStartReport(nowNs)) {
      long sequenceLimit = session.nextGatewaySequence + session.limits.getRemainingBurst(nowNs);
      leader.sendAllowance(session, sequenceLimit, nowNs);
    }
  }

  private void disconnectAfterTimeout(GatewaySession session, String cause, long nowNs) {
    String reason = "the gateway " + cause + " for " + NANOSECONDS.toSeconds(GATEWAY_TIMEOUT_NS);
    disconnect(session, DisconnectCode.TIMEOUT, reason + " s", nowNs);
  }

  private void closeSession(GatewaySession session, CloseReason reason, long nowNs) {
    switch (reason) {
      case REPLACED ->
          disconnect(
              session,
              DisconnectCode.FENCED,
              "another client logged on as gateway " + session.gatewayId,
              nowNs);
      case OCCUPIED -> {
        // A standby gets this answer repeatedly, so it is neither logged nor counted as an error.
        removeSession(session);
        replies.sendDisconnect(
            session.connection,
            DisconnectCode.OCCUPIED,
            "another publisher is live as gateway " + session.gatewayId);
      }
      case EXCLUDED ->
          detachSession(
              session,
              DisconnectCode.UNAVAILABLE,
              "the ingress is slower than the others, or too many logons wait for the log");
      case STALE -> {
        // The normal end of a move, so it is neither logged nor counted as an error.
        String cause = "the client logged on again";
        if (session.isEstablished) {
          detachSession(session, DisconnectCode.UNAVAILABLE, cause);
        } else {
          // Only a new connection shows that the client of a delayed logon still runs.
          removeSession(session);
          replies.sendDisconnect(session.connection, DisconnectCode.UNAVAILABLE, cause);
        }
      }
      default -> detachSession(session, DisconnectCode.EVICTED, "the leader evicted this worker");
    }
  }
}
