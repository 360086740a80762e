package org.bilbrook.server.replica;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.sbe.sequencer.AllowanceReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.protocol.sbe.sequencer.ConfirmationsDecoder;
import org.bilbrook.protocol.sbe.sequencer.FragmentDecoder;
import org.bilbrook.protocol.sbe.sequencer.HandoverCause;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestDecoder;
import org.bilbrook.protocol.sbe.sequencer.RenewalReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.RunHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.RunKind;
import org.bilbrook.protocol.sbe.sequencer.SourceResumeDecoder;
import org.bilbrook.server.node.time.MarketClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's side of the source protocol: resumption, logons, fragments, flow control and
 * eviction. A reply that depends on a session change is sent only after the entry that records the
 * change is committed and released.
 */
final class SourceManager {
  private static final Logger LOG = LoggerFactory.getLogger(SourceManager.class);

  /** A source that closes slots this far beyond a gateway's departure has not failed. */
  private static final long LIVENESS_MARGIN_NS = 5_000_000;

  /**
   * A source is read this far beyond the horizon whatever the backlog. Otherwise sources that are
   * ahead would fill the backlog, and the one that is behind would add one slot to each batch.
   */
  private static final long MIN_LOOKAHEAD_NS = 3_000_000;

  /** A reconnection waits until the horizon is at most this far behind its arrival. */
  private static final long MAX_HORIZON_LAG_NS = 100_000_000;

  private static final IntArrayList NO_GATEWAY_IDS = new IntArrayList();

  private final LeaderSessions sessions;
  private final OrderMerger merger;
  private final OutcomeDispatcher dispatcher;
  private final ModelUpdater models;
  private final Consumer<Runnable> releaseActions;
  private final SequencerCounters counters;
  private final MarketClock marketClock;
  private final RunHeaderDecoder run = new RunHeaderDecoder();
  private final Handovers handovers = new Handovers();
  private final SequencedMap<Integer, LogonRequest> deferredLogonsByGateway = new LinkedHashMap<>();

  /** By evicted gateway, the market time from which its orders were still in their windows. */
  private final Long2LongHashMap evictionTimesNs = new Long2LongHashMap(Long.MAX_VALUE);

  /** By gateway that has been silent since a stall of its source, the start of that stall. */
  private final Long2LongHashMap stallStartTimesNs = new Long2LongHashMap(Long.MAX_VALUE);

  private final Int2ObjectHashMap<OrderAllowance> allowancesByGateway = new Int2ObjectHashMap<>();
  private final IntArrayList displacedGatewayIds = new IntArrayList();
  private final IngressHealth health;
  private final long evictionTimeoutNs;
  private boolean isAnySourceSuspected;
  private boolean hasNewFragment;
  private boolean wasIdle;
  private long evictionDelayNs;

  /** The latest horizon of an earlier leader that a source has seen. An idle leader logs none. */
  private long observedHorizonNs;

  /**
   * Creates a manager.
   *
   * @param releaseActions runs an action once the next log entry is committed and released
   * @param sessionHorizonsNs by gateway, the horizon at which an earlier leader closed its session
   */
  SourceManager(
      LeaderSessions sessions,
      OrderMerger merger,
      OutcomeDispatcher dispatcher,
      ModelUpdater models,
      Consumer<Runnable> releaseActions,
      SequencerCounters counters,
      MarketClock marketClock,
      IntToLongFunction sessionHorizonsNs,
      long evictionTimeoutNs) {
    this.marketClock = marketClock;
    this.evictionTimeoutNs = evictionTimeoutNs;
    health = new IngressHealth(evictionTimeoutNs, counters);
    this.sessions = sessions;
    this.merger = merger;
    this.dispatcher = dispatcher;
    this.models = models;
    this.releaseActions = releaseActions;
    this.counters = counters;
    for (int gatewayId = 0; gatewayId < Limits.MAX_GATEWAY_COUNT; gatewayId++) {
      Session session = sessions.getSession(gatewayId);
      if (!session.isOpen() && !session.equals(Session.NONE)) {
        evictionTimesNs.put(gatewayId, sessionHorizonsNs.applyAsLong(gatewayId));
      }
    }
  }

  void onResume(SourceLink link, SourceResumeDecoder resume) {
    long incarnation = resume.incarnation();
    Source source = sessions.getSource(link.getSourceId());
    SourceLink previousLink = source.getOpenLink();
    source.setPaused(false);
    if (previousLink != null && !previousLink.equals(link)) {
      previousLink.getConnection().close("source " + source.sourceId + " connected again");
    }
    if (source.incarnation != incarnation) {
      source.incarnation = incarnation;
      source.progress = new FragmentProgress();
      source.closedThroughNs = Long.MIN_VALUE;
    }
    source.link = link;
    source.resumeTimeNs = marketClock.getTimeNs();
    observedHorizonNs = Math.max(observedHorizonNs, resume.observedHorizonNs());
    source.awaitedFragmentNumber = resume.lastHandoverFragmentNumber();
    health.addSource(source, String.valueOf(link.getConnection().getPeerName()));
    source.recordLiveness();
    for (int gatewayId : sessions.findGatewayIds(source)) {
      Session session = sessions.getSession(gatewayId);
      if (session.incarnation() == incarnation) {
        dispatcher.rewindGateway(gatewayId);
        if (isBacklogExpired(source.resumeTimeNs)) {
          // In a long outage the source may have closed the session.
          stallStartTimesNs.merge(gatewayId, merger.getHorizonNs(), Math::min);
        }
      } else {
        handovers.remove(gatewayId);
        evictionTimesNs.put(gatewayId, merger.getHorizonNs());
        sessions.setSession(gatewayId, session.toClosed());
      }
    }
    link.sendSourceAccepted(resume.term(), sessions.findGatewayIds(source), sessions);
  }

  void onLogonRequest(SourceLink link, LogonRequestDecoder message, long marketTimeNs) {
    // A floor in the future would step the market time of the source.
    observedHorizonNs = Math.min(observedHorizonNs, marketTimeNs);
    long sourceTimeNs = sessions.getSource(link.getSourceId()).closedThroughNs;
    processLogon(LogonRequest.decode(link, message, sourceTimeNs, marketTimeNs));
  }

  private void processLogon(LogonRequest request) {
    SourceLink link = request.link();
    Source source = findResumedSource(link);
    if (source == null) {
      return;
    }
    int gatewayId = request.gatewayId();
    long sessionId = request.sessionId();
    Session previous = sessions.getSession(gatewayId);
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
    if (!trySupersedeDeferredLogon(request, isSameInstance)) {
      return;
    }
    if (!isSameInstance && previous.endState() != Session.EndState.NONE) {
      // The end of the previous client's session must precede the new client's orders.
      closeSession(gatewayId, CloseReason.REPLACED);
      sessions.getEnds().expireLease(gatewayId);
      deferredLogonsByGateway.put(gatewayId, request);
      return;
    }
    Source previousSource = isSameInstance ? sessions.getSourceOf(gatewayId) : null;
    if (previousSource != null
        && (isCauseUnknown(request, previousSource)
            || isBacklogPending(request, previous, previousSource))) {
      deferredLogonsByGateway.put(gatewayId, request);
      return;
    }
    if (source.isExcluded && !isLastResort(previousSource)) {
      rejectLogon(request, CloseReason.EXCLUDED);
      return;
    }
    boolean isHandover = previousSource != null && isHandoverDue(request, previous, previousSource);
    // An order that the previous source had not received is late if that source closed its slot.
    long receivedThroughNs =
        previousSource != null
                && previous.sessionId() != sessionId
                && !handovers.contains(gatewayId)
                && !merger.hasQueuedRefusal(gatewayId)
            ? previousSource.getCompleteThroughNs()
            : 0;
    if (previousSource != null) {
      previousSource.recordDeparture();
    }
    if (previous.sessionId() != sessionId) {
      closeSession(gatewayId, isSameInstance ? CloseReason.STALE : CloseReason.REPLACED);
      merger.resetGateway(gatewayId);
    }
    sessions.setSession(
        gatewayId,
        new Session(
            source.sourceId,
            source.incarnation,
            sessionId,
            request.clientInstanceId(),
            isSameInstance ? previous.firstConnectTimeNs() : request.connectTimeNs(),
            request.attempt(),
            request.cancelsOnDisconnect() ? Session.EndState.CONNECTED : Session.EndState.NONE));
    if (!isSameInstance) {
      merger.clearTimelySequenceLimit(gatewayId);
      merger.discardUnloggedConfirmation(gatewayId);
    }
    long timelySequenceLimit = merger.getTimelySequenceLimit(gatewayId);
    long nextSequence = merger.getNextInputSequence(gatewayId);
    // The horizon may pass this floor only once the source has closed the same slots.
    long floorNs = Math.max(merger.getMinOpenTimeNs(), observedHorizonNs);
    if (isHandover) {
      handovers.add(gatewayId, floorNs);
    }
    long evictionTimeNs = evictionTimesNs.remove(gatewayId);
    long stallStartNs =
        Math.min(
            stallStartTimesNs.remove(gatewayId),
            previousSource == null ? Long.MAX_VALUE : previousSource.getRecentStallStartNs());
    long backlogStartNs =
        Math.min(
            Math.max(stallStartNs, observedHorizonNs),
            isHandover
                ? Math.max(floorNs, receivedThroughNs)
                : isSameInstance ? evictionTimeNs : Long.MAX_VALUE);
    LongConsumer reply =
        firstResentSequence ->
            link.sendLogonAccepted(
                gatewayId,
                sessionId,
                nextSequence,
                Math.min(firstResentSequence, nextSequence),
                floorNs,
                timelySequenceLimit,
                backlogStartNs,
                isHandover,
                allowancesByGateway.getOrDefault(gatewayId, OrderAllowance.NONE),
                models.getEncodedSummary(gatewayId));
    releaseActions.accept(() -> dispatcher.rewindGateway(gatewayId, reply));
  }

  /**
   * The market waits for every source with a session, so a gateway may use an excluded one only if
   * the leader itself has seen {@code previousSource}, or every other source, fail or stop.
   */
  private boolean isLastResort(@Nullable Source previousSource) {
    return (previousSource != null && previousSource.isLeaving() && !previousSource.isExcluded)
        || sessions.getSources().stream().allMatch(it -> it.link == null || it.isLeaving());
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
    releaseActions.accept(
        () -> request.link().sendSessionClosed(request.gatewayId(), request.sessionId(), reason));
  }

  void onConfirmations(ConfirmationsDecoder message) {
    for (var gateway : message.gateways()) {
      if (gateway.clientInstanceId()
          != sessions.getSession(gateway.gatewayId()).clientInstanceId()) {
        // The latest client is owed every outcome from the one that its LogonAccepted names.
        continue;
      }
      merger.confirmOutcomes(gateway.gatewayId(), gateway.confirmedGatewaySequence());
      OutcomeQuota quota = dispatcher.getQuota();
      if (quota.shouldLogConfirmation(gateway.gatewayId(), gateway.confirmedGatewaySequence())) {
        merger.scheduleConfirmationRecord(gateway.gatewayId());
      }
    }
  }

  void onLeaseRenewal(RenewalReportDecoder renewal) {
    if (renewal.clientInstanceId() == sessions.getSession(renewal.gatewayId()).clientInstanceId()) {
      sessions.getEnds().applyRenewal(renewal.gatewayId(), renewal.number());
    }
  }

  /** Keeps what remains of a gateway's burst, for the worker of its next session. */
  void onAllowanceReport(SourceLink link, AllowanceReportDecoder report) {
    Source source = sessions.getSource(link.getSourceId());
    if (sessions.isCurrent(report.gatewayId(), source, report.sessionId())) {
      allowancesByGateway.put(
          report.gatewayId(), new OrderAllowance(report.sequenceLimit(), report.timeNs()));
    }
  }

  /**
   * Notes that a gateway still sends frames, so that an earlier stall delays none of its orders.
   */
  void recordGatewayActivity(int gatewayId) {
    Source source = sessions.getSourceOf(gatewayId);
    if (source != null && source.closedThroughNs > source.resumeTimeNs) {
      stallStartTimesNs.remove(gatewayId);
    }
  }

  /** Queues the runs of a fragment, which end at {@code limit}. */
  void onFragment(SourceLink link, FragmentDecoder fragment, int limit, boolean isHalted) {
    Source source = findResumedSource(link);
    if (source == null) {
      return;
    }
    hasNewFragment = true;
    source.receivedLength += limit - fragment.limit();
    DirectBuffer buffer = fragment.buffer();
    long fragmentNumber = fragment.fragmentNumber();
    for (int offset = fragment.limit(); offset < limit; ) {
      int recordsOffset = offset + FragmentWriter.RUN_HEADER_LENGTH;
      run.wrap(buffer, offset, RunHeaderDecoder.BLOCK_LENGTH, RunHeaderDecoder.SCHEMA_VERSION);
      if (recordsOffset > limit
          || run.recordsLength() < 0
          || run.recordsLength() > limit - recordsOffset) {
        throw new FormatException("a run exceeds fragment " + fragmentNumber);
      }
      boolean isCurrent = sessions.isCurrent(run.gatewayId(), source, run.sessionId());
      if (isCurrent && run.kind() == RunKind.HANDOVER_END) {
        handovers.remove(run.gatewayId());
      } else if (isCurrent && run.kind() == RunKind.DISCONNECT) {
        Session session = sessions.getSession(run.gatewayId());
        if (session.endState() == Session.EndState.CONNECTED) {
          sessions.setSession(run.gatewayId(), session.toDisconnected());
        }
      } else if (isCurrent && !addRun(recordsOffset, source, fragmentNumber, isHalted)) {
        LOG.warn(
            "Closing the session of gateway {}: source {} sent gateway sequence {}, expected {}",
            run.gatewayId(),
            source.sourceId,
            run.firstGatewaySequence(),
            merger.getNextInputSequence(run.gatewayId()));
        closeSession(run.gatewayId(), CloseReason.EVICTED);
      }
      offset = recordsOffset + run.recordsLength();
    }
    source.progress.onFragmentReceived(fragmentNumber);
    if (fragmentNumber >= source.awaitedFragmentNumber) {
      source.awaitedFragmentNumber = 0;
    }
    source.closedThroughNs = Math.max(source.closedThroughNs, fragment.closedThroughNs());
    source.recordLiveness();
    updateFlowControl(source);
  }

  /** Applies the current run's confirmation, and queues it as {@link OrderMerger#addRun} does. */
  private boolean addRun(int recordsOffset, Source source, long fragmentNumber, boolean isHalted) {
    int gatewayId = run.gatewayId();
    merger.confirmOutcomes(gatewayId, run.confirmedGatewaySequence());
    long unconfirmedCount = merger.getUnconfirmedCount(gatewayId);
    merger.confirmOutcomes(
        gatewayId, dispatcher.findForcedConfirmation(gatewayId, unconfirmedCount));
    return merger.addRun(run, recordsOffset, source.progress, fragmentNumber, isHalted);
  }

  /**
   * Returns the time through which every source with a session has closed, at most {@code nowNs}.
   */
  long getClosedThroughNs(long nowNs) {
    long closedThroughNs = Math.min(nowNs, handovers.getFloorNs());
    List<Source> sources = sessions.getSources();
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      if (source.sessionCount > 0) {
        closedThroughNs = Math.min(closedThroughNs, source.getCompleteThroughNs());
      }
    }
    return closedThroughNs;
  }

  /** Notes the end of a duty cycle in which the leader could have taken more fragments. */
  void recordReadyCycle() {
    wasIdle |= !hasNewFragment;
    hasNewFragment = false;
  }

  /** Measures each source's lag, and tells the healthy sources which gateways must move. */
  void sendStatuses(long nowNs) {
    List<Source> sources = sessions.getSources();
    displacedGatewayIds.clear();
    int frameIntervalNs = 0;
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      if (source.sessionCount > 0 && source.isDisplacingGateways()) {
        displacedGatewayIds.addAll(sessions.findGatewayIds(source));
        continue;
      }
      if (source.isSuspected()) {
        // A live client must log on before its lease expires, even in the source's grace period.
        sessions.findGatewayIds(source).stream()
            .filter(sessions.getEnds()::isLeaseHalfUsed)
            .forEach(displacedGatewayIds::addInt);
      }
      if (source.sessionCount > 0 && source.link != null) {
        frameIntervalNs = Math.max(frameIntervalNs, source.link.getRequiredFrameIntervalNs());
      }
    }
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      SourceLink link = source.getOpenLink();
      if (link != null) {
        link.sendStatus(
            nowNs,
            frameIntervalNs,
            source.mustEvacuate(),
            source.isLeaving() ? NO_GATEWAY_IDS : displacedGatewayIds);
      }
    }
  }

  boolean isAnyPaused() {
    List<Source> sources = sessions.getSources();
    for (int i = 0; i < sources.size(); i++) {
      if (sources.get(i).isPaused) {
        return true;
      }
    }
    return false;
  }

  /** Resumes reading from the sources that the backlog no longer excludes. */
  void updateFlowControl() {
    List<Source> sources = sessions.getSources();
    for (int i = 0; i < sources.size(); i++) {
      updateFlowControl(sources.get(i));
    }
  }

  /** Gives the sources time to reconnect after a stall of the leader, which closes their links. */
  void postponeEvictions(long stallNs) {
    evictionDelayNs = Math.clamp(stallNs, evictionDelayNs, 4 * evictionTimeoutNs);
  }

  /**
   * Evicts the sources that have been silent for too long, ends overdue handovers, and retries the
   * deferred logons.
   *
   * @param waitedNs the time since the last call during which the leader was ready for fragments
   * @param hasConnected tells whether a source has ever connected to this replica
   * @param isLogConfirmed whether the log has the last commit that some ingress has reported
   */
  void evictStalledSources(
      long waitedNs, long usualCommitNs, IntPredicate hasConnected, boolean isLogConfirmed) {
    health.updateSources(waitedNs, usualCommitNs, wasIdle);
    wasIdle = false;
    long marketTimeNs = marketClock.getTimeNs();
    int[] expiredGatewayIds =
        handovers.findExpired(
            waitedNs, evictionTimeoutNs, marketTimeNs, this::getReceivedThroughNs);
    if (expiredGatewayIds.length > 0) {
      LOG.warn("Releasing the horizon: the handover of gateways {} timed out", expiredGatewayIds);
      Arrays.stream(expiredGatewayIds).forEach(handovers::remove);
    }
    boolean isAnyResponsive = false;
    for (Source source : sessions.getSources()) {
      isAnyResponsive |= source.isResponsive(evictionTimeoutNs);
    }
    isAnySourceSuspected = false;
    boolean isBacklogExpired = isBacklogExpired(marketTimeNs);
    for (Source source : sessions.getSources()) {
      source.recordWait(waitedNs, evictionTimeoutNs, isAnyResponsive, isBacklogExpired);
      if (isAnyResponsive && source.pollNewSuspicion()) {
        counters.suspicionCount.incrementAndGet();
        LOG.warn(
            "Moving {} gateways off ingress worker {}: {}",
            source.sessionCount,
            source.sourceId,
            source.describeFailure());
      }
      if (source.isExcluded && source.isLagging && !isLastResort(null)) {
        source.recordAvoidableLag(waitedNs);
      }
      long stallStartNs =
          source.updateRecentStall(waitedNs, evictionTimeoutNs, merger.getHorizonNs());
      if (stallStartNs != Long.MAX_VALUE) {
        sessions
            .findGatewayIds(source)
            .forEach(id -> stallStartTimesNs.merge(id, stallStartNs, Math::min));
      }
      isAnySourceSuspected |= source.isSuspected();
    }
    for (int count = deferredLogonsByGateway.size(); count > 0; count--) {
      processLogon(deferredLogonsByGateway.pollFirstEntry().getValue().limitTimes(marketTimeNs));
    }
    evictionDelayNs = Math.max(0, evictionDelayNs - waitedNs);
    for (Source source : sessions.getSources()) {
      if (evictionDelayNs == 0
          && source.isEvictionDue(evictionTimeoutNs, hasConnected.test(source.sourceId))) {
        LOG.warn(
            "Evicting ingress worker {} with {} sessions: {}",
            source.sourceId,
            source.sessionCount,
            source.describeFailure());
        counters.evictionCount.incrementAndGet();
        sessions.findGatewayIds(source).forEach(this::evictSession);
      }
    }
    advanceLeases(waitedNs, isLogConfirmed);
  }

  /** Closes the sessions whose lease has expired, so that no order can follow their end. */
  private void advanceLeases(long elapsedNs, boolean isLogConfirmed) {
    SessionEnds ends = sessions.getEnds();
    boolean canLogOn = false;
    long unreadNs = 0;
    for (Source source : sessions.getSources()) {
      SourceLink link = source.getLogonLink(evictionTimeoutNs);
      if (link != null) {
        canLogOn = true;
        unreadNs = Math.max(unreadNs, link.getRoundTripNs());
      }
    }
    ends.advanceLeases(
        canLogOn ? elapsedNs : 0,
        unreadNs,
        canLogOn && isLogConfirmed,
        sessions::isConnected,
        deferredLogonsByGateway::containsKey);
    for (int id = ends.findDueGateway(0); id >= 0; id = ends.findDueGateway(id + 1)) {
      if (sessions.getSession(id).endState() == Session.EndState.CONNECTED) {
        LOG.warn("Closing the session of gateway {}: its lease expired at a silent worker", id);
        evictSession(id);
      }
    }
  }

  private void evictSession(int gatewayId) {
    evictionTimesNs.put(gatewayId, merger.getHorizonNs());
    closeSession(gatewayId, CloseReason.EVICTED);
  }

  /** Returns {@link Long#MAX_VALUE} if nothing more can be read until the horizon advances. */
  private long getReceivedThroughNs(int gatewayId) {
    Source source = sessions.getSourceOf(gatewayId);
    return source == null || merger.isFull() ? Long.MAX_VALUE : source.closedThroughNs;
  }

  /**
   * A handover stalls the market, so only the service can be its cause, never the gateway alone. A
   * source repeats a logon if the acceptance was lost with its link or with the leader.
   */
  private static boolean isHandoverDue(
      LogonRequest request, Session previous, Source previousSource) {
    boolean isRepeated = request.isReconnect() && request.sessionId() == previous.sessionId();
    return request.handoverCause() == HandoverCause.MOVE_REQUEST
        || (request.handoverCause() == HandoverCause.PREVIOUS_SOURCE
            && (isRepeated || previousSource.isLeaving()));
  }

  /**
   * A gateway can notice the failure of its source before the leader does. Its logon then waits
   * until that source has either closed later slots or failed.
   */
  private static boolean isCauseUnknown(LogonRequest request, Source previousSource) {
    return request.handoverCause() == HandoverCause.PREVIOUS_SOURCE
        && previousSource.sourceId != request.link().getSourceId()
        && !previousSource.isLeaving()
        && previousSource.closedThroughNs <= request.sourceTimeNs() + LIVENESS_MARGIN_NS;
  }

  /**
   * A logon discards the previous session's pending orders, and a handover accepts only the latest
   * again. A reconnection therefore waits while the previous source delivers its backlog. It waits
   * for a disconnected source only if the gateway stayed there so long that the orders saved
   * outweigh the grace period, whose orders are refused if that source has crashed.
   */
  private boolean isBacklogPending(LogonRequest request, Session previous, Source previousSource) {
    return request.handoverCause() != HandoverCause.NONE
        && request.sessionId() != previous.sessionId()
        && (previousSource.getOpenLink() != null
            || isBacklogExpired(request.connectTimeNs() - Source.RECONNECT_GRACE_NS))
        && !previousSource.isDisplacingGateways()
        && !handovers.contains(request.gatewayId())
        && request.receiveTimeNs() - merger.getMinOpenTimeNs() > MAX_HORIZON_LAG_NS;
  }

  /** Returns whether the oldest pending orders are too old to be resent in a handover. */
  private boolean isBacklogExpired(long marketTimeNs) {
    return marketTimeNs - Math.max(merger.getHorizonNs(), observedHorizonNs)
        > BoundLimits.MAX_RESENT_AGE_NS;
  }

  private void updateFlowControl(Source source) {
    if (merger.isFull()) {
      // Only an advancing horizon frees memory. The awaited orders are then refused as late.
      source.awaitedFragmentNumber = 0;
    }
    // The logons and resent orders that end a stall are behind the fragments of that stall.
    boolean isAwaitingGateways =
        isAnySourceSuspected || !handovers.isEmpty() || source.awaitedFragmentNumber > 0;
    source.setPaused(
        source.sessionCount > 0
            && source.getOpenLink() != null
            && (isAwaitingGateways ? merger.isFull() : merger.isBacklogged())
            && source.closedThroughNs > merger.getMinOpenTimeNs() + MIN_LOOKAHEAD_NS);
  }

  /** Closes a gateway's session, if it has one. Its queued orders remain until its next logon. */
  private void closeSession(int gatewayId, CloseReason reason) {
    Source source = sessions.getSourceOf(gatewayId);
    if (source == null) {
      return;
    }
    Session session = sessions.getSession(gatewayId);
    handovers.remove(gatewayId);
    sessions.setSession(gatewayId, session.toClosed());
    releaseActions.accept(
        () -> {
          SourceLink link = source.getOpenLink();
          if (link != null) {
            link.sendSessionClosed(gatewayId, session.sessionId(), reason);
          }
        });
  }

  /** Returns null for a message that was meant for an earlier leadership of this replica. */
  private @Nullable Source findResumedSource(SourceLink link) {
    Source source = sessions.getSource(link.getSourceId());
    return link.equals(source.link) ? source : null;
  }
}
