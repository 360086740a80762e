package org.bilbrook.server.sequencer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.server.admin.ConfigurationStore.Document;
import org.bilbrook.server.log.ReplicatedLog;
import org.bilbrook.server.release.BatchDistributor;
import org.bilbrook.server.sequencer.StageTimer.Stage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leadership: proposes entries and follows each through commit and release. Everything
 * here is speculative and is discarded when the term ends.
 */
final class Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
  private static final int MAX_UNRELEASED_ENTRY_COUNT = 4096;
  private static final long TICK_INTERVAL_NS = 2_000_000;

  /** A longer gap between ticks is the leader's own stall, for which no source is evicted. */
  private static final long MAX_TICK_DURATION_NS = 10_000_000;

  /** Coalesces the refusals of a halt, so that they consume the reserved space slowly. */
  private static final long HALTED_ENTRY_INTERVAL_NS = 100_000_000;

  /** A model is published again this often, so that retention never deletes the one in force. */
  private static final long MODEL_REPEAT_INTERVAL_NS = 10_000_000_000L;

  /** A proposed entry, with the batch that must be released before its actions run. */
  private static final class Proposal {
    final long gateBatchNumber;
    final boolean hasBatch;
    final List<Runnable> releaseActions;
    long stageStartNs;

    Proposal(long gateBatchNumber, boolean hasBatch, List<Runnable> releaseActions) {
      this.gateBatchNumber = gateBatchNumber;
      this.hasBatch = hasBatch;
      this.releaseActions = releaseActions;
    }
  }

  private final long term;
  private final Sequencer.Services services;
  private final ReplicatedLog log;
  private final BatchDistributor distributor;
  private final ModelUpdater models;
  private final MutableDirectBuffer entry;
  private final ControlWriter control;
  private final SessionTable sessions;
  private final OrderMerger merger;
  private final OutcomeDispatcher dispatcher;
  private final SourceManager sources;
  private final StageTimer stages;
  private final ArrayDeque<Proposal> uncommitted = new ArrayDeque<>();
  private final ArrayDeque<Proposal> unreleased = new ArrayDeque<>();
  private List<Runnable> releaseActions = new ArrayList<>();
  private PublishableModel model;
  private long nextBatchNumber;
  private long nextSequence;
  private boolean isHalted;
  private int entryLength;
  private int batchLength;
  private long commitIndex;
  private long dispatchedBatchNumber = -1;
  private long lastClosedThroughNs;
  private long lastProposalNs = Long.MIN_VALUE / 2;
  private long lastTickNs;
  private long lastModelNs;
  private boolean isMergeDue = true;
  private boolean wasBatchFull;
  private @Nullable Document unwrittenDocument;
  private @Nullable CompletableFuture<Boolean> documentFuture;

  Leadership(
      long term,
      ReplicatedState state,
      Sequencer.Services services,
      ModelUpdater models,
      SequencerCounters counters,
      MutableDirectBuffer entryBuffer,
      long nowNs) {
    this.term = term;
    this.services = services;
    this.models = models;
    log = services.log();
    stages = counters.stages;
    distributor = services.distributor();
    entry = entryBuffer;
    control = new ControlWriter(entryBuffer);
    model = models.getModel();
    sessions = new SessionTable(state.copySessions());
    merger =
        new OrderMerger(
            state.getHorizonNs(),
            state.getOutcomes()::getNextGatewaySequence,
            model,
            services.random());
    dispatcher = new OutcomeDispatcher(state, sessions);
    sources =
        new SourceManager(sessions, merger, dispatcher, models, this::addReleaseAction, counters);
    nextBatchNumber = state.getNextBatchNumber();
    nextSequence = state.getNextSequence();
    isHalted = state.isHalted();
    lastTickNs = nowNs;
    lastModelNs = nowNs;
  }

  long getTerm() {
    return term;
  }

  SourceManager getSources() {
    return sources;
  }

  boolean isHalted() {
    return isHalted;
  }

  /** Proposes {@code document}, unless another change is in progress. */
  void changeDocument(Document document, CompletableFuture<Boolean> future) {
    if (documentFuture != null) {
      future.complete(false);
      return;
    }
    unwrittenDocument = document;
    documentFuture = future;
    addReleaseAction(
        () -> {
          documentFuture = null;
          future.complete(true);
        });
  }

  /** Follows the commit of this leadership's oldest uncommitted entry. */
  void onEntryApplied(long index, EntryView committed) {
    commitIndex = index;
    unreleased.add(finishStage(uncommitted.remove(), Stage.COMMIT));
    dispatcher.onEntryApplied(committed);
    if (committed.hasBatch()) {
      distributor.onCommitted(committed.getBatchNumber());
    }
  }

  /** Proposes the next entry if one is due, and returns the work count. */
  int proposeEntry(long nowNs) {
    if (entryLength == 0 && canPropose() && nowNs - lastProposalNs >= getEntryIntervalNs()) {
      long marketTimeNs = services.marketClock().getTimeNs();
      long closedThroughNs = sources.getClosedThroughNs(marketTimeNs);
      if (isMergeDue
          || merger.hasResults()
          || (closedThroughNs != lastClosedThroughNs && merger.hasOrders())) {
        lastClosedThroughNs = closedThroughNs;
        writeEntry(closedThroughNs);
        if (batchLength > 0) {
          stages.recordDuration(Stage.WINDOW, marketTimeNs - closedThroughNs);
          uncommitted.getLast().stageStartNs = nowNs;
          finishStage(uncommitted.getLast(), Stage.MERGE);
          distributor.onProposed(nextBatchNumber - 1, entry, EntryView.HEADER_LENGTH, batchLength);
        }
      }
    }
    if (entryLength == 0 || !log.append(term, entry, 0, entryLength)) {
      return 0;
    }
    entryLength = 0;
    lastProposalNs = nowNs;
    return 1;
  }

  /** Sends the replies and outcomes of the entries that are now released. */
  int releaseEntries() {
    long releasedBatchNumber = distributor.getReleasedBatchNumber();
    int workCount = 0;
    while (!unreleased.isEmpty() && unreleased.element().gateBatchNumber <= releasedBatchNumber) {
      finishStage(unreleased.remove(), Stage.RELEASE).releaseActions.forEach(Runnable::run);
      workCount++;
    }
    if (workCount > 0 || releasedBatchNumber != dispatchedBatchNumber) {
      dispatchedBatchNumber = releasedBatchNumber;
      dispatcher.dispatchOutcomes(releasedBatchNumber);
    }
    return workCount;
  }

  /** Runs the periodic duties: eviction, model changes, halts and deferred outcomes. */
  void runTimers(long nowNs, IntPredicate hasConnected) {
    long elapsedNs = nowNs - lastTickNs;
    if (elapsedNs < TICK_INTERVAL_NS) {
      return;
    }
    lastTickNs = nowNs;
    // Refusals, and orders that no longer wait for any source, need no new slot to be decided.
    isMergeDue = true;
    if (canPropose()) {
      long timeoutNs = services.settings().evictionTimeoutNs();
      sources.evictStalledSources(
          Math.min(elapsedNs, MAX_TICK_DURATION_NS), timeoutNs, hasConnected);
    }
    if (models.pollPrior()) {
      sendPrior();
    }
    if (!model.equals(models.getModel()) || nowNs - lastModelNs > MODEL_REPEAT_INTERVAL_NS) {
      model = models.getModel();
      merger.setModel(model);
      lastModelNs = nowNs;
    }
    dispatcher.dispatchOutcomes(dispatchedBatchNumber);
  }

  void close() {
    sessions.getSources().forEach(source -> source.setPaused(false));
    if (documentFuture != null) {
      documentFuture.completeExceptionally(
          new IllegalStateException(
              "leadership ended before the change was known to be committed"));
    }
  }

  private Proposal finishStage(Proposal proposal, Stage stage) {
    if (proposal.hasBatch) {
      long nowNs = services.monotonicClock().nanoTime();
      stages.recordDuration(stage, nowNs - proposal.stageStartNs);
      proposal.stageStartNs = nowNs;
    }
    return proposal;
  }

  private void addReleaseAction(Runnable action) {
    releaseActions.add(action);
  }

  private boolean canPropose() {
    return uncommitted.size() < services.settings().maxEntriesInFlight()
        && unreleased.size() < MAX_UNRELEASED_ENTRY_COUNT
        && services.marketClock().isSynchronized();
  }

  private long getEntryIntervalNs() {
    if (isHalted) {
      return HALTED_ENTRY_INTERVAL_NS;
    }
    // Waiting saves the relays messages only while it makes batches larger.
    return wasBatchFull || sources.isAnyPaused() ? 0 : distributor.getMinBatchIntervalNs();
  }

  private void sendPrior() {
    byte[] prior = models.getEncodedPrior();
    for (Source source : sessions.getSources()) {
      SourceLink link = source.getOpenLink();
      if (link != null && prior != null) {
        link.sendPrior(prior);
      }
    }
  }

  /** Writes the next entry and sets {@link #entryLength}, unless there is nothing to log. */
  private void writeEntry(long closedThroughNs) {
    List<Source> allSources = sessions.getSources();
    Document document = unwrittenDocument;
    unwrittenDocument = null;
    int outcomesOffset = EntryView.HEADER_LENGTH;
    int controlOffset = outcomesOffset;
    batchLength = 0;
    // A document and a full batch together could exceed the limit of an entry.
    if (document == null) {
      allSources.forEach(source -> source.progress.resolveAll());
      batchLength =
          merger.writeBatch(entry, outcomesOffset, closedThroughNs, nextBatchNumber, nextSequence);
      controlOffset =
          merger.writePrivateSections(entry, outcomesOffset + batchLength, nextSequence);
      outcomesOffset += batchLength + merger.getOrderCount() * Integer.BYTES;
      wasBatchFull = merger.hasOrders() && merger.getMinOpenTimeNs() < closedThroughNs;
      isMergeDue = wasBatchFull;
      sources.updateFlowControl();
    }
    int limit = writeControlRecords(controlOffset, document);
    if (limit == EntryView.HEADER_LENGTH && releaseActions.isEmpty()) {
      if (uncommitted.isEmpty()) {
        allSources.forEach(source -> createProgressReport(source).run());
      }
      return;
    }
    EntryView.writeHeader(
        entry,
        nextBatchNumber,
        nextSequence,
        merger.getHorizonNs(),
        batchLength,
        controlOffset - outcomesOffset,
        limit - controlOffset);
    entryLength = limit;
    if (batchLength > 0) {
      nextBatchNumber++;
      nextSequence += merger.getRecordCount();
    }
    allSources.forEach(source -> releaseActions.add(createProgressReport(source)));
    uncommitted.add(new Proposal(nextBatchNumber - 1, batchLength > 0, releaseActions));
    releaseActions = new ArrayList<>();
  }

  private int writeControlRecords(int offset, @Nullable Document document) {
    control.startAt(offset);
    sessions.writeChanges(control);
    if (log.isSpaceExhausted() != isHalted) {
      isHalted = !isHalted;
      LOG.warn(isHalted ? "Halting: log space is exhausted" : "Resuming: log space is available");
      control.writeHalt(isHalted);
    }
    if (document != null) {
      control.writeConfiguration(document);
    }
    return control.getLimit();
  }

  /** Returns an action that tells a source's present connection what is resolved at present. */
  private Runnable createProgressReport(Source source) {
    SourceLink link = source.link;
    long resolvedNumber = source.progress.getResolvedNumber();
    return () -> {
      if (link != null) {
        link.setProgress(resolvedNumber, commitIndex);
      }
    };
  }
}
