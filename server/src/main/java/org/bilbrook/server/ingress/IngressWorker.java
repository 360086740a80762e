package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.core.clock.MarketFit;
import org.bilbrook.core.clock.WorkerClocks;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.protocol.sbe.sequencer.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.sequencer.OutcomeReplyDecoder;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.VerifiedClock;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.Listener;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * One ingress thread: a source of fragments for the leader, with its own port and its own gateways.
 * {@link #doWork()} must alternate with polls of the network, because it assumes that a pass over
 * the sockets has read everything that arrived before the call that preceded its first poll.
 */
public final class IngressWorker implements Agent {
  private static final long SCAN_INTERVAL_NS = MICROSECONDS.toNanos(15);
  private static final long LINK_INTERVAL_NS = MILLISECONDS.toNanos(1);
  private static final long MAX_FRAGMENT_INTERVAL_NS = MILLISECONDS.toNanos(5);
  private static final long MAX_CONFIRMATION_DELAY_NS = MILLISECONDS.toNanos(30);
  private static final long MAINTENANCE_INTERVAL_NS = MILLISECONDS.toNanos(10);
  private static final long STATUS_INTERVAL_NS = MILLISECONDS.toNanos(100);

  /** A saturated worker must not look silent. See journal/bugs/collapse-under-steal-time.md. */
  private static final long MAX_POLL_DURATION_NS = MILLISECONDS.toNanos(2);

  /** A gateway that sends no frame still hears from the worker this often. */
  private static final long MAX_REPLY_INTERVAL_NS = MILLISECONDS.toNanos(30);

  /** Behind a longer backlog, a handover would stall the market for long. */
  private static final long MAX_HEALTHY_BACKLOG_AGE_NS = MILLISECONDS.toNanos(50);

  // A stall of this thread can overflow its datagram socket. No gateway is late until it has had
  // time to resend.
  private static final long MIN_LOSSY_STALL_NS = MILLISECONDS.toNanos(2);
  private static final long REPAIR_TIME_NS = MILLISECONDS.toNanos(10);

  /** The unused queue storage that all workers of a node keep together. */
  private static final long MAX_POOLED_BYTES = 64 << 20;

  private static final int MAX_UNSENT_OUTCOMES_LENGTH = 64 * 1024;

  private final IngressConfig config;
  private final NanoClock clock;
  private final MarketClock marketClock;
  private final VerifiedClock verifiedClock;
  private final FragmentQueue fragments = new FragmentQueue();
  private final ConfirmationLimits confirmationLimits = new ConfirmationLimits();
  private final IngressMonitor monitor;
  private final SlotCloser closer;
  private final CatchUpTracker catchUp;
  private final OverloadDetector detector;
  private final LoadShedder shedder;
  private final ResultWindow results;
  private final FrameIntervalController controller;
  private final FramePacer pacer;
  private final ReplyWriter replies;
  private final LeaderLink leader;
  private final OrderAdmission admission;
  private final WorkerClocks clocks;
  private final FrameProcessor processor;
  private final SessionTable sessions;
  private final StandbyTable standbys;
  private final OutcomeQueries outcomeQueries;
  private final FrameReceiver frames;
  private final GatewayAcceptor acceptor;
  private final Listener listener;

  private FirmRegistry registry = FirmRegistry.NOT_LOADED;
  private final Network network;
  private long passStartNs;
  private long drainTimeNs;
  private long stallStartNs;
  private long repairEndNs;
  private long scanDueNs;
  private long linkDueNs;
  private long fragmentDueNs;
  private long maintenanceDueNs;
  private @Nullable MarketFit pendingFit;
  private boolean hadMarketTime;
  private long statusDueNs;

  private volatile boolean isDrainRequested;
  private volatile IngressStatus status;

  /** Listens for gateways; connects to the replicas in the first {@link #doWork()}. */
  public IngressWorker(IngressConfig config, Network network) {
    this.config = config;
    clock = network.getClock();
    marketClock = config.marketClock();
    verifiedClock = new VerifiedClock(marketClock);
    long nowNs = clock.nanoTime();
    long maxWindowNs = config.clockSettings().maxWindowNs();
    monitor = new IngressMonitor(config.sourceId(), clock);
    closer = new SlotCloser(config.settings(), maxWindowNs, monitor);
    long maxRetainedBytes = config.settings().maxRetainedBytes() / config.workerCount();
    detector = new OverloadDetector(fragments, nowNs);
    catchUp = new CatchUpTracker(detector, nowNs);
    shedder = new LoadShedder(fragments, detector, maxRetainedBytes, nowNs);
    results = new ResultWindow(fragments, shedder, maxRetainedBytes, nowNs);
    controller = new FrameIntervalController(config.settings(), nowNs);
    pacer = new FramePacer(config.settings(), nowNs);
    var progress = new LeaderProgress();
    replies =
        new ReplyWriter(
            marketClock, progress, pacer, confirmationLimits, config.settings(), config.receipts());
    leader = new LeaderLink(config, network, progress, new LeaderListener());
    admission = new OrderAdmission(fragments, closer, shedder, monitor, marketClock, maxWindowNs);
    clocks = new WorkerClocks(config.sourceId(), config.clockSettings());
    this.network = network;
    network.enableArrivalTimes();
    network.limitPollDuration(MAX_POLL_DURATION_NS);
    network.limitPooledBytes(MAX_POOLED_BYTES / config.workerCount());
    processor =
        new FrameProcessor(
            config, network, clocks, admission, controller, pacer, replies, fragments, monitor);
    sessions =
        new SessionTable(config, clocks, closer, admission, catchUp, replies, leader, monitor);
    outcomeQueries = new OutcomeQueries(leader, replies);
    standbys = new StandbyTable(replies, monitor, config.settings(), nowNs);
    frames =
        new FrameReceiver(
            sessions,
            processor,
            outcomeQueries,
            pacer,
            replies,
            monitor,
            config.settings().slackNs());
    acceptor =
        new GatewayAcceptor(
            config,
            clock,
            sessions,
            standbys,
            frames,
            results,
            new LeaseRenewalReceiver(config.firmRegistry(), leader),
            replies,
            monitor);
    listener = network.listen(config.firmAddress(), config.firmSecurity(), acceptor);
    listener.acceptPlaintext(acceptor::acceptPlaintext);
    if (config.settings().datagrams() && listener.receiveDatagrams(frames)) {
      replies.offerDatagrams(config.random());
    }
    repairEndNs = nowNs;
    passStartNs = nowNs;
    drainTimeNs = nowNs;
    scanDueNs = nowNs;
    linkDueNs = nowNs;
    fragmentDueNs = nowNs;
    maintenanceDueNs = nowNs;
    statusDueNs = nowNs;
    status = monitor.createStatus(false, false, List.of(), pacer.getIntervalNs(), 0, nowNs);
  }

  /** Returns the address at which the worker accepts gateways. */
  public InetSocketAddress getAddress() {
    return listener.getLocalAddress();
  }

  /** Returns a snapshot that is at most 100 ms old. Thread-safe. */
  public IngressStatus getStatus() {
    return status;
  }

  /** Starts to refuse logons and to move the gateways to other ingresses. Thread-safe. */
  public void requestDrain() {
    isDrainRequested = true;
  }

  @Override
  public int doWork() {
    long nowNs = clock.nanoTime();
    if (!network.hasDeferredInput()) {
      drainTimeNs = passStartNs;
      passStartNs = nowNs;
    }
    controller.recordCycleEnd(nowNs);
    if (nowNs - drainTimeNs > MIN_LOSSY_STALL_NS
        && nowNs - repairEndNs >= 0
        && frames.isAnyDatagramExpected()) {
      stallStartNs = drainTimeNs;
      repairEndNs = nowNs + REPAIR_TIME_NS;
    }
    frames.setDrainTimeNs(drainTimeNs);
    processor.setDrainTimeNs(drainTimeNs);
    int workCount = 0;
    if (nowNs - scanDueNs >= 0) {
      scanDueNs = nowNs + SCAN_INTERVAL_NS;
      workCount += closeSlots(nowNs);
    }
    if (nowNs - linkDueNs >= 0) {
      linkDueNs = nowNs + LINK_INTERVAL_NS;
      workCount += leader.maintainLinks(nowNs);
      frames.repairOverdueFrames();
    }
    // Sessions must end before the next poll compares their stamps with an unusable market time.
    if (nowNs - maintenanceDueNs >= 0 || hadMarketTime != marketClock.isSynchronized()) {
      hadMarketTime = marketClock.isSynchronized();
      applyPendingFit();
      maintenanceDueNs = nowNs + MAINTENANCE_INTERVAL_NS;
      maintainSessions(nowNs);
    }
    return workCount + processor.sendDeferredReplies(sessions, nowNs);
  }

  @Override
  public String roleName() {
    return "ingress-" + config.sourceId();
  }

  /** Closes slots and sends fragments; returns the number of fragments with runs that it sent. */
  private int closeSlots(long nowNs) {
    if (!marketClock.isSynchronized()) {
      return 0;
    }
    long marketTimeNs = marketClock.toMarketTimeNs(nowNs);
    long previousNs = closer.getClosedThroughNs();
    boolean hasClosed = closeDueSlots(marketTimeNs, nowNs);
    long closedThroughNs = closer.getClosedThroughNs();
    if (hasClosed) {
      fragments.recordClosure(marketTimeNs, closer.getLastGatewayId());
    }
    fragments.setLosingGateways(closer.isLosingGateways());
    Connection connection = leader.getConnection();
    if (nowNs - fragmentDueNs >= 0 || (hasClosed && connection != null)) {
      fragmentDueNs = nowNs + MAX_FRAGMENT_INTERVAL_NS;
      if (connection == null) {
        fragments.sealIfNotEmpty(closedThroughNs, nowNs);
      } else {
        fragments.closeFragment(connection, closedThroughNs, nowNs);
      }
    }
    if (hasClosed && previousNs > 0) {
      long slotNs = config.settings().slotNs();
      monitor.recordWindow(
          marketTimeNs - previousNs, (closedThroughNs - previousNs) / slotNs, slotNs);
    }
    return connection == null ? 0 : fragments.sendFragments(connection);
  }

  /** Closes the slots that are due even if this node's clock is ahead. */
  private boolean closeDueSlots(long marketTimeNs, long nowNs) {
    // A stall may be a jump of the clock, in which no time has passed for the gateways.
    long unverifiedNs = verifiedClock.updateOmittedNs(marketTimeNs, 0);
    if (unverifiedNs > 0 && hasPendingRangeCheck()) {
      // After a jump, that session's deferred orders are resent, and their slots must be open.
      return false;
    }
    boolean isLeadPossible = marketClock.isDoubtful() && !sessions.getSessions().isEmpty();
    long maxLeadNs = unverifiedNs + (isLeadPossible ? marketClock.getBoundNs() : 0);
    long receivedThroughNs = nowNs - repairEndNs < 0 ? stallStartNs : drainTimeNs;
    long lagNs = Math.max(nowNs - receivedThroughNs, maxLeadNs) + catchUp.getExtraSlackNs(nowNs);
    return closer.closeSlots(marketTimeNs - lagNs, marketTimeNs - maxLeadNs);
  }

  private boolean hasPendingRangeCheck() {
    List<GatewaySession> openSessions = sessions.getSessions();
    for (int index = 0; index < openSessions.size(); index++) {
      if (openSessions.get(index).rangeCheck.isPending(marketClock)) {
        return true;
      }
    }
    return false;
  }

  /** A fit starts transitions that end in market time, so it waits for the synchronization. */
  private void applyPendingFit() {
    if (pendingFit != null && marketClock.isSynchronized()) {
      clocks.setFit(pendingFit, marketClock.getTimeNs());
      pendingFit = null;
    }
  }

  private void maintainSessions(long nowNs) {
    FirmRegistry latestRegistry = config.firmRegistry().get();
    if (latestRegistry != registry) {
      registry = latestRegistry;
      // A refusal cites the rate limit that is in force when it is appended.
      sessions.getSessions().forEach(session -> admission.flushDeferredRefusals(session, nowNs));
      sessions.applyRegistry(registry, nowNs);
      standbys.applyRegistry(registry);
      confirmationLimits.applyRegistry(registry);
    }
    acceptor.sendEndpointChanges(nowNs);
    String unavailableReason = findUnavailableReason();
    if (unavailableReason != null) {
      sessions.disconnectAll(DisconnectCode.UNAVAILABLE, unavailableReason, nowNs);
    } else if (isDrainRequested) {
      unavailableReason = "the ingress is stopping";
      leader.announceDrain(nowNs);
    }
    if (leader.mustEvacuate()) {
      sessions.requestMoves(nowNs);
    }
    acceptor.setHasLeader(leader.getConnection() != null);
    acceptor.setUnavailableReason(unavailableReason);
    leader.setAcceptsLogons(unavailableReason == null);
    leader.setCutOff(closer.isCutOff());
    maintainStandbys(unavailableReason, nowNs);
    acceptor.closeExpiredConnections(drainTimeNs);
    sessions.closeExpiredSessions(drainTimeNs, MAINTENANCE_INTERVAL_NS);
    sessions.limitQueuedBytes();
    outcomeQueries.retryQueries(nowNs);
    List<GatewaySession> openSessions = sessions.getSessions();
    catchUp.checkProgress(fragments.getBacklogAgeNs(nowNs), nowNs);
    updateResultWindow(nowNs);
    detector.recordEqualShare(leader.takeMeanReadLength());
    shedder.startPeriod(openSessions, computeSlotLagNs(nowNs), leader.getCommitDelayNs(), nowNs);
    updatePace(openSessions, nowNs);
    if (fragments.getBacklogAgeNs(nowNs) > MAX_CONFIRMATION_DELAY_NS) {
      leader.sendConfirmations(openSessions);
    }
    for (int index = 0; index < openSessions.size(); index++) {
      maintainSession(openSessions.get(index), nowNs);
    }
    if (nowNs - statusDueNs >= 0) {
      statusDueNs = nowNs + STATUS_INTERVAL_NS;

      status =
          monitor.createStatus(
              unavailableReason == null && leader.getConnection() != null,
              leader.mustEvacuate(),
              openSessions,
              pacer.getIntervalNs(),
              fragments.getRetainedBytes(),
              nowNs);
    }
  }

  private void updateResultWindow(long nowNs) {
    results.setSpaceExhausted(leader.isSpaceExhausted());
    long orderDelayNs =
        marketClock.isSynchronized()
            ? marketClock.toMarketTimeNs(nowNs) - leader.getObservedHorizonNs()
            : 0;
    results.startPeriod(computeSlotLagNs(nowNs) + leader.getCommitDelayNs(), orderDelayNs, nowNs);
  }

  /** Returns the age of the oldest open slot. */
  private long computeSlotLagNs(long nowNs) {
    long closedThroughNs = closer.getClosedThroughNs();
    return marketClock.isSynchronized() && closedThroughNs > 0
        ? Math.max(0, marketClock.toMarketTimeNs(nowNs) - closedThroughNs)
        : 0;
  }

  private void maintainStandbys(@Nullable String unavailableReason, long nowNs) {
    if (unavailableReason != null) {
      standbys.disconnectAll(unavailableReason);
      return;
    }
    standbys.sendHeartbeats(nowNs);
    boolean isAdmitted = leader.getConnection() != null && !leader.mustEvacuate();
    if (isAdmitted) {
      standbys.recordLeaderContact(leader.getLastMessageTimeNs());
    }
    if (leader.mustEvacuate()) {
      standbys.recordDrain();
    }
    boolean hasBacklog = fragments.getBacklogAgeNs(nowNs) >= MAX_HEALTHY_BACKLOG_AGE_NS;
    standbys.requestReturns(isAdmitted, hasBacklog, marketClock.toMarketTimeNs(nowNs), nowNs);
  }

  private void updatePace(List<GatewaySession> openSessions, long nowNs) {
    pacer.setIntervalNs(leader.getFrameIntervalNs());
    double framesPerSecond = 0;
    for (int index = 0; index < openSessions.size(); index++) {
      framesPerSecond += pacer.computeFrameRate(openSessions.get(index).pace);
    }
    pacer.setFrameRate(framesPerSecond);
    controller.recordReadDelay(nowNs - drainTimeNs, pacer.getIntervalNs());
    controller.endPeriod(
        pacer.getIntervalNs(),
        framesPerSecond,
        fragments.getBacklogAgeNs(nowNs),
        closer.takeSharedLatenessNs(),
        nowNs);
    leader.setRequiredFrameIntervalNs(controller.getRequiredIntervalNs());
    leader.setUtilization(controller.getMinUtilization());
  }

  private void maintainSession(GatewaySession session, long nowNs) {
    if (!shedder.isFull()) {
      admission.flushDeferredRefusals(session, nowNs);
      if (session.isReadPaused && results.hasCapacity()) {
        session.isReadPaused = false;
        session.connection.setReadEnabled(true);
      }
    }
    sessions.reportFinalConfirmation(session);
    if (nowNs - session.lastReplyTimeNs < MAX_REPLY_INTERVAL_NS) {
      return;
    }
    if (session.isEstablished && nowNs - drainTimeNs > MAX_REPLY_INTERVAL_NS) {
      replies.sendKeepalive(session, nowNs);
    } else {
      replies.sendReply(session, nowNs);
    }
  }

  private @Nullable String findUnavailableReason() {
    if (!marketClock.isSynchronized()) {
      return "the ingress has no market time";
    }
    return registry.isLoaded() ? null : "the ingress has not loaded the firm registry yet";
  }

  private final class LeaderListener implements LeaderLink.Listener {
    private final OutcomeBlock block = new OutcomeBlock();
    private final List<GatewaySession> dueSessions = new ArrayList<>();

    @Override
    public long getLastHandoverFragmentNumber() {
      return fragments.getLastHandoverNumber();
    }

    @Override
    public void onEpochChanged() {
      sessions.closeEpoch(clock.nanoTime());
      fragments.discardFragments();
    }

    @Override
    public void onGatewaysDisplaced(BitSet gatewayIds, long nowNs) {
      catchUp.recordDisplacement(nowNs);
      standbys.requestEvacuations(gatewayIds, nowNs);
    }

    @Override
    public void onSourceAccepted(Map<Long, Integer> gatewayIdsBySession) {
      confirmationLimits.setLimitedGateways(new BitSet());
      fragments.rewindFragments();
      detector.recordNewLeader(clock.nanoTime());
      if (fragments.getRetainedBytes() > 0) {
        catchUp.recordOutage(clock.nanoTime());
      }
      sessions.resumeSessions(gatewayIdsBySession, clock.nanoTime());
    }

    @Override
    public void onLogonAccepted(LogonAcceptedDecoder message, long nowNs) {
      sessions.establishSession(message, nowNs);
    }

    @Override
    public void onSessionClosed(long sessionId, CloseReason reason, long nowNs) {
      sessions.closeSession(sessionId, reason, nowNs);
    }

    @Override
    public void onOutcomes(
        long resolvedFragmentNumber, DirectBuffer buffer, int offset, int limit, long nowNs) {
      controller.recordMessage(nowNs);
      if (fragments.resolveThrough(resolvedFragmentNumber)) {
        catchUp.recordProgress(nowNs);
      }
      for (int position = offset; position < limit; position += block.getLength()) {
        GatewaySession session =
            sessions.findEstablished(block.wrap(buffer, position).getGatewayId());
        if (session != null && block.getNextGatewaySequence() > session.nextOutcomeSequence) {
          forwardBlock(session, buffer, position, nowNs);
        }
      }
      for (int index = 0; index < dueSessions.size(); index++) {
        replies.sendReply(dueSessions.get(index), nowNs);
        monitor.recordReply();
      }
      dueSessions.clear();
    }

    @Override
    public void onLimitedGateways(BitSet gatewayIds) {
      confirmationLimits.setLimitedGateways(gatewayIds);
    }

    @Override
    public void onOutcomeReply(OutcomeReplyDecoder reply, int limit, long nowNs) {
      outcomeQueries.onReply(reply, limit, nowNs);
    }

    @Override
    public void onMarketFit(MarketFit fit, OptionalLong marketSlewNs) {
      if (marketClock.isSynchronized()) {
        clocks.confirmMarketSlew(marketSlewNs, marketClock.getTimeNs());
      }
      pendingFit = fit;
      applyPendingFit();
    }

    private void forwardBlock(GatewaySession session, DirectBuffer buffer, int offset, long nowNs) {
      // Outcomes that the gateway confirmed are not resent by a new leader.
      long expectedSequence =
          Math.max(session.nextOutcomeSequence, session.confirmedGatewaySequence + 1);
      if (block.getFirstGatewaySequence() > expectedSequence) {
        String reason = "the leader skipped the outcome of order " + expectedSequence;
        sessions.disconnect(session, DisconnectCode.UNAVAILABLE, reason, nowNs);
        return;
      }
      if (session.unsentOutcomesLength == 0
          && (session.isPublisher() || pacer.tryReplyImmediately(nowNs))) {
        dueSessions.add(session);
      }
      monitor.recordOutcomes(session, block, nowNs);
      session.nextOutcomeSequence = block.getNextGatewaySequence();
      replies.appendOutcomes(session, buffer, offset, block.getLength());
      if (session.unsentOutcomesLength > MAX_UNSENT_OUTCOMES_LENGTH) {
        replies.sendReply(session, nowNs);
      }
    }
  }
}
