package org.bilbrook.server.replica;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.sbe.sequencer.FragmentDecoder;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.node.time.VerifiedClock;
import org.bilbrook.server.replica.merge.ModelUpdater;
import org.bilbrook.server.replica.merge.OrderMerger;
import org.bilbrook.server.replica.merge.PublishableModel;
import org.bilbrook.server.replica.merge.ResultLabeler;
import org.bilbrook.server.replica.metrics.BatchTrace;
import org.bilbrook.server.replica.metrics.BatchTracer;
import org.bilbrook.server.replica.metrics.SequencerCounters;
import org.bilbrook.server.replica.session.IngressMeter;
import org.bilbrook.server.replica.session.LeaderSessions;
import org.bilbrook.server.replica.session.OutcomeDispatcher;
import org.bilbrook.server.replica.session.PublisherMonitor;
import org.bilbrook.server.replica.session.Source;
import org.bilbrook.server.replica.session.SourceLink;
import org.bilbrook.server.replica.session.SourceManager;
import org.bilbrook.server.replica.state.ClockHistories;
import org.bilbrook.server.replica.state.LeadershipIdentity;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.bilbrook.transport.TimeoutClock;

/**
 * One term of leadership: decides when to propose an entry, and connects the parts that merge,
 * encode, track and answer it. Everything here is speculative and is discarded when the term ends.
 */
final class Leadership {
  private static final long TICK_INTERVAL_NS = 2_000_000;

  /** A longer gap between ticks is the leader's own stall, for which no source is evicted. */
  private static final long MAX_TICK_DURATION_NS = 10_000_000;

  /** Coalesces the refusals of a halt, so that they consume the reserved space slowly. */
  private static final long HALTED_ENTRY_INTERVAL_NS = 100_000_000;

  /** A model is published again this often, so that a new participant can replay it. */
  private static final long MODEL_REPEAT_INTERVAL_NS = 10_000_000_000L;

  /** A horizon that is further behind market time than this is working through a backlog. */
  private static final long MIN_BACKLOG_AGE_NS = 100_000_000;

  private final long term;
  private final Sequencer.Services services;
  private final ReplicatedLog log;
  private final BatchDistributor distributor;
  private final ModelUpdater models;
  private final MarketFitUpdater fits;
  private final ClockHistories histories;
  private final MutableDirectBuffer entry;
  private final EntryWriter writer;
  private final LeaderSessions sessions;
  private final OrderMerger merger;
  private final OutcomeDispatcher dispatcher;
  private final SourceManager sources;
  private final ProposalTracker proposals;
  private final BatchTracer tracer;
  private final DocumentChanger documents;
  private final HaltSwitch halt;
  private final EventWriter events;
  private final VerifiedClock verifiedClock;
  private final TopologyLog topology;
  private final ReplicatedState state;
  private final SequencerCounters counters;
  private PublishableModel model;
  private int entryLength;
  private long dispatchedBatchNumber = -1;
  private long committedHorizonNs;
  private long lastClosedThroughNs;
  private long lastProposalNs = Long.MIN_VALUE / 2;
  private final TimeoutClock timeoutClock;
  private long lastTickNs;
  private long lastStatusNs;
  private long lastModelNs;
  private boolean isMergeDue = true;
  private boolean wasBatchFull;

  Leadership(
      long term,
      LeadershipIdentity identity,
      ReplicatedState state,
      Sequencer.Services services,
      ModelUpdater models,
      TopologyLog topology,
      UtcOffsetFilter utcOffsets,
      SequencerCounters counters,
      MutableDirectBuffer entryBuffer,
      long nowNs) {
    this.term = term;
    this.services = services;
    this.models = models;
    this.topology = topology;
    this.state = state;
    this.counters = counters;
    fits = new MarketFitUpdater(services, state);
    histories = new ClockHistories(state.copyClockHistories());
    models.setHistoryLookup(histories::getHistory);
    log = services.log();
    proposals =
        new ProposalTracker(
            counters.stages, services.monotonicClock(), services.settings().maxEntriesInFlight());
    tracer = new BatchTracer(counters.slowestBatches);
    documents = new DocumentChanger(proposals);
    halt = new HaltSwitch(state, log, proposals);
    distributor = services.distributor();
    entry = entryBuffer;
    model = models.getModel();
    sessions = new LeaderSessions(state.copySessions());
    merger =
        new OrderMerger(
            state.getHorizonNs(),
            state.getOutcomes()::getNextGatewaySequence,
            model,
            services.random(),
            new ResultLabeler(
                state.getStreams().copyTable(), state::resolveRecipient, services.random()));
    events = new EventWriter(state, halt, utcOffsets);
    merger.setEventSource(events);
    verifiedClock = new VerifiedClock(services.marketClock());
    state.getSplitTieSeed().ifPresent(merger::continueSplitTie);
    dispatcher = new OutcomeDispatcher(state, sessions);
    sources =
        new SourceManager(
            sessions,
            merger,
            dispatcher,
            models,
            proposals::addReleaseAction,
            counters,
            new IngressMeter(
                services.settings().evictionTimeoutNs(),
                topology::isDrained,
                reports -> counters.ingressReports = reports),
            services.marketClock(),
            state::getSessionHorizonNs,
            services.settings().evictionTimeoutNs());
    writer = new EntryWriter(entryBuffer, state, identity, merger, sessions);
    timeoutClock = new TimeoutClock(nowNs);
    lastStatusNs = nowNs;
    lastTickNs = nowNs;
    lastModelNs = nowNs;
    supervisePublishers();
  }

  long getTerm() {
    return term;
  }

  SourceManager getSources() {
    return sources;
  }

  HaltSwitch getHaltSwitch() {
    return halt;
  }

  /** Proposes {@code document}, unless another change is in progress. */
  void changeDocument(Document document, CompletableFuture<Boolean> future) {
    documents.startChange(document, future);
  }

  /** Takes a fragment whose runs end at {@code limit}. */
  void onFragment(SourceLink link, FragmentDecoder fragment, int limit) {
    sources.onFragment(link, fragment, limit, halt.isHalted());
    long marketTimeNs = services.marketClock().getTimeNs();
    long closedThroughNs = sources.getClosedThroughNs(marketTimeNs);
    if (closedThroughNs > tracer.getClosedThroughNs()) {
      tracer.addClosure(
          new BatchTrace.Closure(
              closedThroughNs,
              String.valueOf(link.getConnection().getPeerName()),
              link.getSourceId(),
              fragment.lastGatewayId(),
              fragment.closeTimeNs(),
              marketTimeNs));
    }
  }

  /** Takes a clock summary, which holds from the time through which its source has closed. */
  void onClockSummary(SourceLink link, ClockSummary summary) {
    Source source = sessions.getSource(link.getSourceId());
    Source sessionSource = sessions.getSourceOf(summary.gatewayId());
    // A source resends summaries with its fragments, also after the gateway has left it.
    if (sessionSource == null || sessionSource.equals(source)) {
      long ageNs = services.marketClock().getTimeNs() - merger.getHorizonNs();
      sources.recordGatewayActivity(summary.gatewayId());
      fits.addSummary(summary, source.closedThroughNs);
      histories.updateHistory(summary.gatewayId(), summary.history());
      models.onSummary(summary, source.closedThroughNs, ageNs > MIN_BACKLOG_AGE_NS);
    }
  }

  /** Returns the history hash through the oldest uncommitted entry, which is {@code committed}. */
  OptionalLong findProposedHash(EntryView committed) {
    return proposals.findOldestHash(committed.getNextBatchNumber() - 1);
  }

  /** Follows the commit of this leadership's oldest uncommitted entry. */
  void onEntryCommitted(long index, EntryView committed) {
    committedHorizonNs = committed.getHorizonNs();
    proposals.onEntryCommitted(index);
    events.onEntryApplied();
    if (committed.hasBatch()) {
      distributor.onCommitted(committed.getBatchNumber(), index);
      tracer.recordCommit(committed.getBatchNumber(), services.marketClock().getTimeNs());
    }
  }

  void onOutcomesApplied(EntryView committed) {
    dispatcher.onEntryApplied(committed);
  }

  /** Proposes the next entry if one is due, and returns the work count. */
  int proposeEntry(long nowNs) {
    boolean isBatchUndistributed = false;
    if (entryLength == 0 && canPropose() && nowNs - lastProposalNs >= getEntryIntervalNs()) {
      long marketTimeNs = services.marketClock().getTimeNs();
      long summaryDueTimeNs = models.applyDueSummaries(merger.getMinOpenTimeNs());
      adoptModel(nowNs);
      long closedThroughNs = Math.min(summaryDueTimeNs, sources.getClosedThroughNs(marketTimeNs));
      if (isMergeDue
          || merger.hasResults()
          || (closedThroughNs != lastClosedThroughNs && merger.hasOrders())) {
        lastClosedThroughNs = closedThroughNs;
        writeEntry(closedThroughNs);
        if (writer.getBatchLength() > 0) {
          proposals.recordMerge(marketTimeNs - closedThroughNs, nowNs);
          traceMerge(marketTimeNs);
          isBatchUndistributed = true;
        }
      }
    }
    // The append goes first, because the commit takes longer than the batch's distribution.
    boolean isAppended = entryLength > 0 && log.append(term, entry, 0, entryLength);
    if (isBatchUndistributed) {
      distributor.onProposed(
          writer.getLastBatchNumber(),
          entry,
          EntryView.HEADER_LENGTH,
          writer.getBatchLength(),
          merger.getPrivateResults());
    }
    if (!isAppended) {
      return 0;
    }
    entryLength = 0;
    lastProposalNs = nowNs;
    return 1;
  }

  /** Sends the replies and outcomes of the entries that are now released. */
  int releaseEntries() {
    long releasedBatchNumber = distributor.getReleasedBatchNumber();
    int workCount = proposals.releaseEntries(releasedBatchNumber);
    if (workCount > 0 || releasedBatchNumber != dispatchedBatchNumber) {
      dispatchedBatchNumber = releasedBatchNumber;
      dispatcher.dispatchOutcomes(releasedBatchNumber);
    }
    return workCount;
  }

  /** Runs the periodic duties: eviction, model changes, halts and deferred outcomes. */
  void runTimers(long nowNs, IntPredicate hasConnected, boolean isLogConfirmed) {
    verifiedClock.pollTimeNs();
    proposals.recordLogPoll(nowNs);
    if (hasCapacity()) {
      sources.recordReadyCycle();
    }
    if (nowNs - lastTickNs < TICK_INTERVAL_NS) {
      return;
    }
    sources.postponeEvictions(nowNs - lastTickNs - MAX_TICK_DURATION_NS);
    lastTickNs = nowNs;
    // Refusals, and orders that no longer wait for any source, need no new slot to be decided.
    isMergeDue = true;
    events.setLogConfirmed(isLogConfirmed);
    long elapsedNs = timeoutClock.advanceTo(nowNs, MAX_TICK_DURATION_NS);
    if (canPropose()) {
      sources.evictStalledSources(
          elapsedNs, proposals.getUsualCommitNs(), hasConnected, isLogConfirmed);
    }
    supervisePublishers();
    if (nowNs - lastStatusNs >= SourceLink.STATUS_INTERVAL_NS) {
      lastStatusNs = nowNs;
      dispatcher.sendLimitedGateways();
      updateSourceStatuses();
      counters.publishers = sessions.getPublishers().createStatuses();
      sources.sendStatuses(nowNs);
    }
    MarketFitUpdater.Update fit = fits.pollFit(nowNs);
    if (fit != null) {
      sendFit(fit);
    }
    dispatcher.continueResends();
    dispatcher.dispatchOutcomes(dispatchedBatchNumber);
  }

  void close() {
    sessions.getSources().forEach(source -> source.setPaused(false));
    counters.publishers = List.of();
    documents.failPendingChange();
    halt.failPendingChange();
  }

  private void traceMerge(long mergeStartNs) {
    if (merger.getOrderCount() > 0) {
      long orderTimeNs = writer.getFirstOrderTimeNs();
      tracer.recordMerge(
          writer.getLastBatchNumber(),
          orderTimeNs,
          orderTimeNs + model.prepared().getMaxEarlyShiftNs(),
          mergeStartNs,
          services.marketClock().getTimeNs());
    }
  }

  private void supervisePublishers() {
    PublisherMonitor publishers = sessions.getPublishers();
    publishers.setRegistry(state.getRegistry());
    long timeoutNs = services.settings().publisherTimeoutNs();
    halt.setPublisherMissing(timeoutNs > 0 && publishers.getUnservedNs() >= timeoutNs);
  }

  private boolean canPropose() {
    return hasCapacity() && services.marketClock().isSynchronized();
  }

  private boolean hasCapacity() {
    return proposals.hasCapacity() && distributor.hasCapacity();
  }

  private long getEntryIntervalNs() {
    if (halt.isSpaceExhausted()) {
      return HALTED_ENTRY_INTERVAL_NS;
    }
    // Waiting saves the relays messages only while it makes batches larger.
    return wasBatchFull || sources.isAnyPaused() ? 0 : distributor.getMinBatchIntervalNs();
  }

  private void adoptModel(long nowNs) {
    if (!model.prepared().equals(models.getModel().prepared())
        || nowNs - lastModelNs > MODEL_REPEAT_INTERVAL_NS) {
      model = models.getModel();
      merger.setModel(model);
      lastModelNs = nowNs;
    }
  }

  private void updateSourceStatuses() {
    long marketTimeNs = services.marketClock().getTimeNs();
    long closedThroughNs = sources.getClosedThroughNs(marketTimeNs);
    for (Source source : sessions.getSources()) {
      if (source.link != null) {
        source.link.setSpaceExhausted(halt.isSpaceExhausted());
        source.link.setCommitDelayNs(
            sources.getReadMeter().computeWaitNs(source, closedThroughNs, marketTimeNs)
                + proposals.computeCommitDelayNs());
      }
    }
  }

  private void sendFit(MarketFitUpdater.Update fit) {
    for (Source source : sessions.getSources()) {
      SourceLink link = source.getOpenLink();
      if (link != null) {
        link.sendFit(fit.encodedFit(), fit.marketSlewNs());
      }
    }
  }

  /** Writes the next entry and sets {@link #entryLength}, unless there is nothing to log. */
  private void writeEntry(long closedThroughNs) {
    List<Source> allSources = sessions.getSources();
    Document document = documents.takeUnwrittenDocument();
    writer.startEntry();
    // A document and a full batch together could exceed the limit of an entry.
    if (document == null) {
      allSources.forEach(source -> source.progress.resolveAll());
      writer.writeOrders(closedThroughNs);
      wasBatchFull =
          merger.hasResults()
              || (merger.hasOrders() && merger.getMinOpenTimeNs() < closedThroughNs);
      isMergeDue = wasBatchFull;
      sources.onOrdersWritten();
    }
    if (writer.writeControlRecords(halt, histories, document, topology)
        || proposals.hasReleaseActions()) {
      long timeNs = Math.max(verifiedClock.pollTimeNs(), merger.getHorizonNs());
      entryLength = writer.finishEntry(timeNs, events);
      allSources.forEach(source -> proposals.addReleaseAction(createProgressReport(source)));
      proposals.addProposal(
          writer.getLastBatchNumber(), writer.getHistoryHash(), writer.getBatchLength() > 0);
    } else if (!proposals.hasUncommittedEntries()) {
      allSources.forEach(source -> createProgressReport(source).run());
    }
  }

  /** Returns an action that tells a source's present connection what is resolved at present. */
  private Runnable createProgressReport(Source source) {
    SourceLink link = source.link;
    long horizonNs = merger.getHorizonNs();
    long resolvedNumber = source.progress.getResolvedNumber();
    return () -> {
      if (link != null) {
        link.setProgress(
            resolvedNumber, proposals.getCommitIndex(), Math.max(horizonNs, committedHorizonNs));
      }
    };
  }
}
