package org.bilbrook.server.replica.session;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.server.replica.merge.ModelUpdater;
import org.bilbrook.server.replica.merge.OrderMerger;
import org.bilbrook.server.replica.state.Session;
import org.jspecify.annotations.Nullable;

/**
 * Accepts, defers or rejects logons. A reply is sent only after the entry that records the session
 * is committed and released.
 */
final class LogonProcessor {
  /** A source that sends a fragment this long after a gateway's departure has not failed. */
  private static final long LIVENESS_MARGIN_NS = 5_000_000;

  /** Clients repeat their logons for as long as no entry is released, and each gets a reply. */
  private static final int MAX_WAITING_REPLY_COUNT = 4 * Limits.MAX_GATEWAY_COUNT;

  private final SequencedMap<Integer, LogonRequest> deferredLogonsByGateway = new LinkedHashMap<>();
  private final Int2ObjectHashMap<OrderAllowance> allowancesByGateway = new Int2ObjectHashMap<>();
  private final LeaderSessions sessions;
  private final OrderStreams streams;
  private final OutageTimes outages;
  private final OrderMerger merger;
  private final OutcomeDispatcher dispatcher;
  private final ModelUpdater models;
  private final Consumer<Runnable> releaseActions;
  private final long evictionTimeoutNs;
  private int waitingReplyCount;

  LogonProcessor(
      LeaderSessions sessions,
      OrderStreams streams,
      OutageTimes outages,
      OrderMerger merger,
      OutcomeDispatcher dispatcher,
      ModelUpdater models,
      Consumer<Runnable> releaseActions,
      long evictionTimeoutNs) {
    this.sessions = sessions;
    this.streams = streams;
    this.outages = outages;
    this.merger = merger;
    this.dispatcher = dispatcher;
    this.models = models;
    this.releaseActions = releaseActions;
    this.evictionTimeoutNs = evictionTimeoutNs;
  }

  boolean hasDeferredLogon(int gatewayId) {
    return deferredLogonsByGateway.containsKey(gatewayId);
  }

  /** Keeps what remains of a gateway's burst, for the worker of its next session. */
  void setAllowance(int gatewayId, OrderAllowance allowance) {
    allowancesByGateway.put(gatewayId, allowance);
  }

  void retryDeferredLogons(long marketTimeNs) {
    for (int count = deferredLogonsByGateway.size(); count > 0; count--) {
      processLogon(deferredLogonsByGateway.pollFirstEntry().getValue().limitTimes(marketTimeNs));
    }
  }

  void processLogon(LogonRequest request) {
    Source source = sessions.findResumedSource(request.link());
    if (source == null) {
      return;
    }
    int gatewayId = request.gatewayId();
    Session previous = sessions.getSession(gatewayId);
    if (waitingReplyCount >= MAX_WAITING_REPLY_COUNT
        && request.sessionId() != previous.sessionId()) {
      // This reply depends on no entry. The client tries again.
      request.link().sendSessionClosed(gatewayId, request.sessionId(), CloseReason.EXCLUDED);
      return;
    }
    boolean isSameInstance = previous.clientInstanceId() == request.clientInstanceId();
    if (isSameInstance ? request.attempt() < previous.attempt() : request.isReconnect()) {
      rejectLogon(request, isSameInstance ? CloseReason.STALE : CloseReason.REPLACED);
      return;
    }
    if (!isSameInstance && request.hasConnectedBefore(previous.firstConnectTimeNs())) {
      // The logon was delayed. If its client still runs, it repeats the logon on a new connection.
      rejectLogon(request, CloseReason.STALE);
      return;
    }
    if (!isSameInstance
        && request.isConditional()
        && (!sessions.getPublishers().isVacant(gatewayId) || hasDeferredLogon(gatewayId))) {
      rejectLogon(request, CloseReason.OCCUPIED);
      return;
    }
    if (!trySupersedeDeferredLogon(request, isSameInstance)) {
      return;
    }
    if (!isSameInstance && previous.endState() != Session.EndState.NONE) {
      // The end of the previous client's session must precede the new client's orders.
      streams.closeSession(gatewayId, CloseReason.REPLACED);
      sessions.getEnds().expireLease(gatewayId);
      deferredLogonsByGateway.put(gatewayId, request);
      return;
    }
    Source previousSource = isSameInstance ? sessions.getSourceOf(gatewayId) : null;
    boolean isRepeated = request.sessionId() == previous.sessionId();
    if (previousSource != null && !isRepeated && streams.isOverlapping(gatewayId)) {
      // A session has at most one predecessor.
      streams.closePredecessor(gatewayId);
      deferredLogonsByGateway.put(gatewayId, request);
    } else if (previousSource != null
        && (isLivenessUnknown(request, previousSource)
            || isCutOffUnknown(request, previousSource))) {
      deferredLogonsByGateway.put(gatewayId, request);
    } else if (source.isExcluded && !isRepeated && !isLastResort(previousSource)) {
      rejectLogon(request, CloseReason.EXCLUDED);
    } else {
      acceptLogon(request, source, previous, previousSource);
    }
  }

  /** {@code previousSource} is null unless the same client has an open session. */
  private void acceptLogon(
      LogonRequest request, Source source, Session previous, @Nullable Source previousSource) {
    int gatewayId = request.gatewayId();
    boolean isSameInstance = previous.clientInstanceId() == request.clientInstanceId();
    sessions.getPublishers().recordLogon(gatewayId);
    sessions.getEnds().renewLease(gatewayId);
    boolean hasOrders = request.isReconnect() && !request.isPublisher();
    // The horizon may pass this floor only once the source has closed the same slots.
    long floorNs = outages.getFloorNs();
    long evictionTimeNs = outages.takeEvictionTimeNs(gatewayId);
    long delayStartNs = isSameInstance ? evictionTimeNs : Long.MAX_VALUE;
    long holdNs = 0;
    if (request.sessionId() == previous.sessionId()) {
      // The acceptance or the hold was lost with a link or a leader.
      holdNs = hasOrders ? evictionTimeoutNs : 0;
      delayStartNs = hasOrders ? floorNs : delayStartNs;
    } else if (previousSource != null && hasOrders) {
      boolean isHandoverDue = isHandoverDue(request, previousSource);
      if (isHandoverDue || previousSource.isUnreachable()) {
        holdNs = previousSource.computeHoldNs(evictionTimeoutNs);
        // An order that the previous source had not received is late if that closed its slot.
        long closedNs =
            streams.getHold().contains(gatewayId) ? 0 : previousSource.getCompleteThroughNs();
        delayStartNs = Math.max(floorNs, closedNs);
      }
      streams.continueSession(
          gatewayId, createSession(request, source, previous, previous.toPredecessor()));
      if (isHandoverDue) {
        streams.abandonPredecessor(gatewayId);
      } else if (holdNs > 0) {
        streams.markResent(gatewayId);
      }
    } else {
      streams.closeSession(gatewayId, isSameInstance ? CloseReason.STALE : CloseReason.REPLACED);
      streams.continueSession(
          gatewayId, createSession(request, source, previous, Session.Predecessor.NONE));
      if (!isSameInstance) {
        merger.resetGateway(gatewayId);
        merger.discardUnloggedConfirmation(gatewayId);
      }
    }
    if (previousSource != null) {
      previousSource.recordDeparture();
    }
    if (holdNs > 0) {
      streams.getHold().add(gatewayId, floorNs);
    }
    long backlogStartNs =
        Math.min(outages.takeStallStartNs(gatewayId, previousSource), delayStartNs);
    if (backlogStartNs != Long.MAX_VALUE) {
      // This session may end before the gateway has resent anything.
      outages.recordStall(gatewayId, backlogStartNs);
    }
    scheduleAcceptance(request, floorNs, backlogStartNs, holdNs);
  }

  private void scheduleAcceptance(
      LogonRequest request, long floorNs, long backlogStartNs, long holdNs) {
    int gatewayId = request.gatewayId();
    long nextSequence = merger.getNextInputSequence(gatewayId);
    long nextOutcomeSequence = merger.getNextOutcomeSequence(gatewayId);
    boolean canSkip = streams.canSkipOrders(gatewayId);
    LongConsumer reply =
        firstResentSequence ->
            request
                .link()
                .sendLogonAccepted(
                    gatewayId,
                    request.sessionId(),
                    nextSequence,
                    Math.min(firstResentSequence, nextOutcomeSequence),
                    floorNs,
                    backlogStartNs,
                    holdNs,
                    canSkip,
                    allowancesByGateway.getOrDefault(gatewayId, OrderAllowance.NONE),
                    models.getEncodedSummary(gatewayId));
    scheduleReply(() -> dispatcher.rewindGateway(gatewayId, reply));
  }

  private static Session createSession(
      LogonRequest request, Source source, Session previous, Session.Predecessor predecessor) {
    boolean isSameInstance = previous.clientInstanceId() == request.clientInstanceId();
    return new Session(
        source.sourceId,
        source.incarnation,
        request.sessionId(),
        request.clientInstanceId(),
        isSameInstance ? previous.firstConnectTimeNs() : request.connectTimeNs(),
        request.attempt(),
        request.cancelsOnDisconnect() ? Session.EndState.CONNECTED : Session.EndState.NONE,
        request.renewalDigest(),
        predecessor);
  }

  /**
   * A gateway can notice the failure of its source before the leader does. Its logon then waits
   * until that source has either sent another fragment or failed.
   */
  private static boolean isLivenessUnknown(LogonRequest request, Source previousSource) {
    return !request.isPublisher()
        && previousSource.sourceId != request.link().getSourceId()
        && !previousSource.isUnreachable()
        && !previousSource.isPaused
        && previousSource.fragmentTimeNs <= request.receiveTimeNs() + LIVENESS_MARGIN_NS;
  }

  /**
   * A source whose connections have all been reset reports that only after the first logons. Such a
   * logon waits until the source has either reported it or closed the gateway's slot. If the source
   * has not seen the resets, the logon waits for as long as the source hears no gateway.
   */
  private boolean isCutOffUnknown(LogonRequest request, Source previousSource) {
    return (streams.isAwaitedAfterDisconnect(request.gatewayId(), previousSource)
            || (previousSource.isLosingGateways && !request.isPublisher()))
        && !previousSource.isUnreachable()
        && !previousSource.isPaused
        && !isHandoverDue(request, previousSource);
  }

  /**
   * A handover stalls the market, so only a failed source can be its cause. After a long outage,
   * one that may still reconnect is awaited if the gateway stayed there so long that the retained
   * orders outweigh the grace period. The gateway resends meanwhile, in case it has crashed.
   */
  private boolean isHandoverDue(LogonRequest request, Source previousSource) {
    return previousSource.hasFailed()
        || (previousSource.link != null && previousSource.link.isCutOff())
        || (previousSource.isUnreachable()
            && !outages.isBacklogExpired(request.connectTimeNs() - Source.RECONNECT_GRACE_NS));
  }

  /**
   * The market waits for every source with a session, so a gateway may use an excluded one only if
   * the leader itself has seen {@code previousSource}, or every other source, fail or stop.
   */
  private boolean isLastResort(@Nullable Source previousSource) {
    return (previousSource != null && previousSource.isLeaving() && !previousSource.isExcluded)
        || !sessions.hasStayingSource();
  }

  /**
   * Rejects the earlier of {@code request} and its gateway's deferred logon, and returns whether
   * {@code request} remains.
   */
  private boolean trySupersedeDeferredLogon(LogonRequest request, boolean isLoggedInstance) {
    LogonRequest other = deferredLogonsByGateway.get(request.gatewayId());
    if (other == null) {
      return true;
    }
    boolean isSameInstance = other.clientInstanceId() == request.clientInstanceId();
    if (!isSameInstance && isLoggedInstance) {
      rejectLogon(request, CloseReason.REPLACED);
      return false;
    }
    if (isSameInstance
        ? request.attempt() < other.attempt()
        : !other.isReconnect() && request.hasConnectedBefore(other.connectTimeNs())) {
      rejectLogon(request, CloseReason.STALE);
      return false;
    }
    deferredLogonsByGateway.remove(request.gatewayId());
    if (other.sessionId() != request.sessionId()) {
      rejectLogon(other, isSameInstance ? CloseReason.STALE : CloseReason.REPLACED);
    }
    return true;
  }

  private void rejectLogon(LogonRequest request, CloseReason reason) {
    scheduleReply(
        () -> request.link().sendSessionClosed(request.gatewayId(), request.sessionId(), reason));
  }

  private void scheduleReply(Runnable reply) {
    waitingReplyCount++;
    releaseActions.accept(
        () -> {
          waitingReplyCount--;
          reply.run();
        });
  }
}
