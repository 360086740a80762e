package org.bilbrook.server.replica.session;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.agrona.collections.IntArrayList;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.sbe.sequencer.AllowanceReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.protocol.sbe.sequencer.ConfirmationsDecoder;
import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.FragmentDecoder;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestDecoder;
import org.bilbrook.protocol.sbe.sequencer.RenewalReportDecoder;
import org.bilbrook.protocol.sbe.sequencer.SourceResumeDecoder;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.replica.merge.FragmentProgress;
import org.bilbrook.server.replica.merge.ModelUpdater;
import org.bilbrook.server.replica.merge.OrderMerger;
import org.bilbrook.server.replica.metrics.SequencerCounters;
import org.bilbrook.server.replica.outcome.OutcomeQuota;
import org.bilbrook.server.replica.state.Session;

/**
 * The leader's side of the source protocol: resumption, fragments, flow control and statuses. It
 * passes logons, runs and timeouts to the classes that decide them.
 */
public final class SourceManager {

  /** The least lookahead; see {@link #getLookaheadNs}. */
  private static final long MIN_LOOKAHEAD_NS = 3_000_000;

  /** The runs that wait for predecessors count as a backlog from this length on. */
  private static final long MAX_BACKLOG_BUFFERED_LENGTH = 2 << 20;

  private static final long MAX_HELD_BUFFERED_LENGTH = 32 << 20;

  private static final IntArrayList NO_GATEWAY_IDS = new IntArrayList();

  private final LeaderSessions sessions;
  private final OrderMerger merger;
  private final OutcomeDispatcher dispatcher;
  private final MarketClock marketClock;
  private final OrderStreams streams;
  private final OutageTimes outages;
  private final LogonProcessor logons;
  private final SourceLiveness liveness;
  private final IntArrayList displacedGatewayIds = new IntArrayList();
  private final IngressMeter health;
  private final ReadMeter reads;
  private final long evictionTimeoutNs;

  private boolean hasNewFragment;
  private boolean wasIdle;

  /**
   * Creates a manager.
   *
   * @param releaseActions runs an action once the next log entry is committed and released
   * @param sessionHorizonsNs by gateway, the horizon at which an earlier leader closed its session
   */
  public SourceManager(
      LeaderSessions sessions,
      OrderMerger merger,
      OutcomeDispatcher dispatcher,
      ModelUpdater models,
      Consumer<Runnable> releaseActions,
      SequencerCounters counters,
      IngressMeter health,
      MarketClock marketClock,
      IntToLongFunction sessionHorizonsNs,
      long evictionTimeoutNs) {
    this.marketClock = marketClock;
    this.evictionTimeoutNs = evictionTimeoutNs;
    this.health = health;
    this.sessions = sessions;
    this.merger = merger;
    reads = new ReadMeter(sessions.getSources());
    this.dispatcher = dispatcher;
    outages = new OutageTimes(merger);
    streams = new OrderStreams(sessions, merger, dispatcher, outages, releaseActions);
    logons =
        new LogonProcessor(
            sessions,
            streams,
            outages,
            merger,
            dispatcher,
            models,
            releaseActions,
            evictionTimeoutNs);
    liveness =
        new SourceLiveness(sessions, streams, logons, outages, merger, counters, evictionTimeoutNs);
    for (int gatewayId = 0; gatewayId < Limits.MAX_GATEWAY_COUNT; gatewayId++) {
      Session session = sessions.getSession(gatewayId);
      if (!session.isOpen() && !session.equals(Session.NONE)) {
        outages.recordEviction(gatewayId, sessionHorizonsNs.applyAsLong(gatewayId));
      }
    }
  }

  public void onResume(SourceLink link, SourceResumeDecoder resume) {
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
    outages.recordObservedHorizon(resume.observedHorizonNs());
    source.awaitedFragmentNumber = resume.lastHandoverFragmentNumber();
    health.addSource(source, String.valueOf(link.getConnection().getPeerName()));
    source.recordLiveness();
    streams.abandonPredecessors(source, predecessor -> predecessor.incarnation() != incarnation);
    for (int gatewayId : sessions.findGatewayIds(source)) {
      Session session = sessions.getSession(gatewayId);
      if (session.incarnation() == incarnation) {
        dispatcher.rewindGateway(gatewayId);
        if (outages.isBacklogExpired(source.resumeTimeNs)) {
          // In a long outage the source may have closed the session.
          outages.recordStall(gatewayId, merger.getHorizonNs());
        }
      } else {
        outages.recordEviction(gatewayId, merger.getHorizonNs());
        streams.closeSession(gatewayId, CloseReason.EVICTED);
      }
    }
    link.sendSourceAccepted(resume.term(), streams.findGatewayIdsBySession(source));
    streams.repeatPredecessorCloses(source);
  }

  public void onLogonRequest(SourceLink link, LogonRequestDecoder message, long marketTimeNs) {
    outages.limitObservedHorizon(marketTimeNs);
    logons.processLogon(LogonRequest.decode(link, message, marketTimeNs));
  }

  public void onConfirmations(ConfirmationsDecoder message) {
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

  public void onLeaseRenewal(RenewalReportDecoder renewal) {
    Session session = sessions.getSession(renewal.gatewayId());
    boolean hasSecret =
        renewal.encodedLength() > RenewalReportDecoder.secretDigestEncodingOffset()
            && renewal.secretDigest() == session.renewalDigest();
    if (renewal.clientInstanceId() == session.clientInstanceId()
        && (hasSecret || session.renewalDigest() == 0)) {
      sessions.getEnds().applyRenewal(renewal.gatewayId(), renewal.number());
    }
  }

  public void onAllowanceReport(SourceLink link, AllowanceReportDecoder report) {
    Source source = sessions.getSource(link.getSourceId());
    if (sessions.isCurrent(report.gatewayId(), source, report.sessionId())) {
      logons.setAllowance(
          report.gatewayId(), new OrderAllowance(report.sequenceLimit(), report.timeNs()));
    }
  }

  /**
   * Notes that a gateway still sends frames, so that an earlier stall delays none of its orders.
   */
  public void recordGatewayActivity(int gatewayId) {
    Source source = sessions.getSourceOf(gatewayId);
    if (source != null && source.closedThroughNs > source.resumeTimeNs) {
      outages.clearStall(gatewayId);
    }
  }

  /** Queues the runs of a fragment, which end at {@code limit}. */
  public void onFragment(SourceLink link, FragmentDecoder fragment, int limit, boolean isHalted) {
    Source source = sessions.findResumedSource(link);
    if (source == null) {
      return;
    }
    hasNewFragment = true;
    source.receivedLength += limit - fragment.limit();
    reads.recordFragment(limit - fragment.limit());
    long fragmentNumber = fragment.fragmentNumber();
    streams.addRuns(source, fragment, limit, isHalted);
    source.progress.onFragmentReceived(fragmentNumber);
    if (fragmentNumber >= source.awaitedFragmentNumber) {
      source.awaitedFragmentNumber = 0;
    }
    source.closedThroughNs = Math.max(source.closedThroughNs, fragment.closedThroughNs());
    source.recordLiveness();
    source.fragmentTimeNs = marketClock.getTimeNs();
    source.isLosingGateways =
        fragment.encodedLength() > FragmentDecoder.isLosingGatewaysEncodingOffset()
            && fragment.isLosingGateways() == Flag.YES;
    streams.finishDueOverlaps();
    updateFlowControl(source);
  }

  /**
   * Returns the time through which every source with a session has closed, at most {@code nowNs}.
   * Without a session, only the time that another host has verified counts.
   */
  public long getClosedThroughNs(long nowNs) {
    long closedThroughNs = Math.min(nowNs, streams.getHold().getFloorNs());
    boolean hasSession = false;
    List<Source> sources = sessions.getSources();
    for (int i = 0; i < sources.size(); i++) {
      Source source = sources.get(i);
      if (source.sessionCount > 0) {
        hasSession = true;
        closedThroughNs = Math.min(closedThroughNs, source.getCompleteThroughNs());
      }
    }
    return hasSession ? closedThroughNs : Math.min(closedThroughNs, marketClock.getMaxHorizonNs());
  }

  /** Notes the end of a duty cycle in which the leader could have taken more fragments. */
  public void recordReadyCycle() {
    if (!hasNewFragment) {
      wasIdle = true;
      reads.recordIdleCycle();
    }
    hasNewFragment = false;
  }

  /** Measures each source's lag, and tells the healthy sources which gateways must move. */
  public void sendStatuses(long nowNs) {
    List<Source> sources = sessions.getSources();
    displacedGatewayIds.clear();
    outages.forEachEvicted(
        gatewayId -> {
          // A gateway that had no standby connection at the eviction may still be at its source.
          if (!sessions
              .getSource(sessions.getSession(gatewayId).sourceId())
              .isResponsive(evictionTimeoutNs)) {
            displacedGatewayIds.addInt(gatewayId);
          }
        });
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
            source.isPaused ? marketClock.getTimeNs() : source.fragmentTimeNs,
            frameIntervalNs,
            reads.computeMeanLength(),
            source.mustEvacuate(),
            source.isLeaving() ? NO_GATEWAY_IDS : displacedGatewayIds);
      }
    }
    reads.startInterval();
  }

  public ReadMeter getReadMeter() {
    return reads;
  }

  public boolean isAnyPaused() {
    List<Source> sources = sessions.getSources();
    for (int i = 0; i < sources.size(); i++) {
      if (sources.get(i).isPaused) {
        return true;
      }
    }
    return false;
  }

  /** Follows an entry's outcomes, and resumes reading from the sources that the backlog allows. */
  public void onOrdersWritten() {
    streams.settleOverlaps();
    List<Source> sources = sessions.getSources();
    for (int i = 0; i < sources.size(); i++) {
      updateFlowControl(sources.get(i));
    }
  }

  /** Gives the sources time to reconnect after a stall of the leader, which closes their links. */
  public void postponeEvictions(long stallNs) {
    liveness.postponeEvictions(stallNs);
  }

  /**
   * Evicts the sources that have been silent for too long, ends overdue moves, and retries the
   * deferred logons.
   *
   * @param waitedNs the time since the last call during which the leader was ready for fragments
   * @param hasConnected tells whether a source has ever connected to this replica
   * @param isLogConfirmed whether the log has the last commit that some ingress has reported
   */
  public void evictStalledSources(
      long waitedNs, long usualCommitNs, IntPredicate hasConnected, boolean isLogConfirmed) {
    health.updateSources(waitedNs, usualCommitNs, wasIdle);
    wasIdle = false;
    long marketTimeNs = marketClock.getTimeNs();
    liveness.updateSuspicions(waitedNs, marketTimeNs);
    streams.reviewOverlaps(waitedNs, 2 * evictionTimeoutNs);
    logons.retryDeferredLogons(marketTimeNs);
    liveness.evictSessions(waitedNs, hasConnected, isLogConfirmed);
  }

  private void updateFlowControl(Source source) {
    boolean isFull = merger.isFull() || streams.getBufferedLength() > MAX_HELD_BUFFERED_LENGTH;
    if (isFull) {
      // Only an advancing horizon frees memory. The awaited orders are then refused.
      source.awaitedFragmentNumber = 0;
      streams.getHold().clear();
    }
    boolean isBacklogged =
        merger.isBacklogged() || streams.getBufferedLength() > MAX_BACKLOG_BUFFERED_LENGTH;
    // The logons and resent orders that end a stall are behind the fragments of that stall.
    boolean isAwaitingGateways =
        liveness.isAnySuspected()
            || !streams.getHold().isEmpty()
            || source.awaitedFragmentNumber > 0;
    source.setPaused(
        source.sessionCount > 0
            && source.getOpenLink() != null
            && (isAwaitingGateways ? isFull : isBacklogged)
            && source.closedThroughNs > merger.getMinOpenTimeNs() + getLookaheadNs(isFull));
    if (source.isPaused) {
      reads.recordPause(source);
    }
  }

  /**
   * Returns how far beyond the horizon a source is read whatever the backlog: far enough to fill a
   * batch. Otherwise sources that are ahead would fill the backlog, and the one that is behind
   * would add one slot to each batch.
   */
  private long getLookaheadNs(boolean isFull) {
    return isFull ? MIN_LOOKAHEAD_NS : Math.max(MIN_LOOKAHEAD_NS, merger.estimateFullSpanNs());
  }
}
