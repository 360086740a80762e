package org.bilbrook.server.replica.merge;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayQueue;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.sequencer.RunHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.RunKind;
import org.bilbrook.server.replica.state.ControlWriter;

/**
 * Merges the runs of all sources into batches and outcomes. It lives for one leadership, and
 * allocates nothing per order.
 */
public final class OrderMerger {
  /** Supplies the market events that precede a batch's records. */
  @FunctionalInterface
  public interface EventSource {
    /**
     * Writes the events at offset 0, and returns their length. Any event makes a batch.
     *
     * @param minTimeNs the earliest corrected time of an order from this batch on, under this model
     * @param hasOrders whether an accepted order is in this batch or waits for a later one
     */
    int writeEvents(
        MutableDirectBuffer buffer, long minTimeNs, boolean hasRecords, boolean hasOrders);
  }

  private static final byte[] NO_MODEL = new byte[0];
  private static final int MAX_SESSION_END_COUNT = 256;
  private static final int MAX_TRAILING_REFUSAL_BYTES = 128 * 1024;
  private static final int MAX_BACKLOG_ORDER_COUNT = PendingTimes.MAX_SELECTED_COUNT;
  private static final int MAX_BACKLOG_RUN_COUNT = 16 * 1024;
  private static final int MAX_HELD_ORDER_COUNT = 1024 * 1024;
  private static final int MAX_HELD_RUN_COUNT = 128 * 1024;
  private static final int MAX_HELD_BYTES = 48 * 1024 * 1024;

  /** With more runs than this, neighbouring refusals merge even if their reasons differ. */
  private static final int MAX_DISTINCT_RUN_COUNT = 8192;

  private final GatewayQueue[] queues = new GatewayQueue[Limits.MAX_GATEWAY_COUNT];
  private final int[] movementsNs = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] penaltiesNs = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] listedGatewayIds = new int[Limits.MAX_GATEWAY_COUNT];
  private final IntArrayQueue endedGatewayIds = new IntArrayQueue(-1);
  private final BitSet unloggedConfirmationGatewayIds = new BitSet();
  private final RunBuffer runs = new RunBuffer();
  private final RunScanner scanner = new RunScanner();
  private final BatchAssembler assembler = new BatchAssembler(penaltiesNs, movementsNs);
  private final BatchWriter batch = new BatchWriter();
  private final ResultLabeler labeler;
  private final PendingTimes times;
  private final TimeAssigner timeAssigner;
  private final PendingResults results;
  private final ExpandableArrayBuffer events = new ExpandableArrayBuffer();
  private EventSource eventSource = (_, _, _, _) -> 0;
  private PreparedModel model;
  private byte[] unpublishedModel = NO_MODEL;
  private long modelVersion;
  private int maxPenaltyNs;
  private int listedCount;
  private int orderCount;
  private int recordCount;
  private int sessionEndCount;

  /**
   * Creates a merger that continues the log.
   *
   * @param committedGatewaySequences each gateway's first sequence number without a logged outcome
   * @param seedSource draws the tie seeds, which firms must not be able to predict
   */
  public OrderMerger(
      long horizonNs,
      IntToLongFunction committedGatewaySequences,
      PublishableModel model,
      RandomGenerator seedSource,
      ResultLabeler labeler) {
    this.labeler = labeler;
    results = new PendingResults(runs, labeler);
    this.times = new PendingTimes(horizonNs, runs, seedSource);
    timeAssigner = new TimeAssigner(runs, scanner, times);
    // Created together, so that they are neighbours in memory.
    Arrays.setAll(queues, id -> new GatewayQueue(id, committedGatewaySequences.applyAsLong(id)));
    this.model = model.prepared();
    setModel(model);
  }

  public void setEventSource(EventSource source) {
    eventSource = source;
  }

  /** Orders the rest of the tie at the horizon by the seed that an earlier leader drew for it. */
  public void continueSplitTie(long tieSeed) {
    times.continueSplitTie(tieSeed);
  }

  /** Orders by {@code newModel} from the next batch on, which publishes it. */
  public void setModel(PublishableModel newModel) {
    model = newModel.prepared();
    unpublishedModel = newModel.encoded();
    times.setModel(model);
    Arrays.setAll(penaltiesNs, model::getPenaltyNs);
    maxPenaltyNs = Arrays.stream(penaltiesNs).max().orElseThrow();
    timeAssigner.setModel(model);
    Arrays.setAll(
        movementsNs,
        id ->
            Math.abs(model.getShapeOffsetNs(id)) + penaltiesNs[id] + model.getMovementBoundNs(id));
  }

  /** Returns the time from which an order can still be sequenced without clamping. */
  public long getMinOpenTimeNs() {
    return times.getHorizonNs() + model.getMaxEarlyShiftNs();
  }

  /**
   * Returns a time that no order of the last batch precedes, since each is a key less a penalty.
   */
  public long getMinCorrectedTimeNs() {
    return times.getBaseTimeNs() - maxPenaltyNs;
  }

  /** Returns the span of market time whose orders nearly fill a batch, at the recent rate. */
  public long estimateFullSpanNs() {
    return times.estimateFullSpanNs();
  }

  public long getHorizonNs() {
    return times.getHorizonNs();
  }

  public boolean hasOrders() {
    return times.getCount() > 0;
  }

  public boolean hasResults() {
    return !results.isEmpty();
  }

  /**
   * Returns whether enough is queued that only the sources that hold the horizon should be read.
   * Results need no horizon, so neither they nor the finished runs behind them count. Their workers
   * limit them.
   */
  public boolean isBacklogged() {
    return times.getCount() > MAX_BACKLOG_ORDER_COUNT
        || (hasResults() ? isFull() : runs.getCount() > MAX_BACKLOG_RUN_COUNT);
  }

  /** Returns whether no source that is ahead may be read, not even during a handover. */
  public boolean isFull() {
    return times.getCount() > MAX_HELD_ORDER_COUNT
        || runs.getCount() > MAX_HELD_RUN_COUNT
        || runs.getRecordBytes() - times.getCount() * OrderIndex.ENTRY_LENGTH > MAX_HELD_BYTES;
  }

  /** Discards a gateway's orders without an outcome. */
  public void resetGateway(int gatewayId) {
    if (queues[gatewayId].isEmpty()) {
      return;
    }
    times.removeGateway(gatewayId);
    results.removeGateway(gatewayId);
    queues[gatewayId].clear();
  }

  /** Adds a session end to the next batch, unless that is full or the gateway has queued orders. */
  public boolean tryAddSessionEnd(int gatewayId) {
    return queues[gatewayId].isEmpty()
        && endedGatewayIds.size() < MAX_SESSION_END_COUNT
        && endedGatewayIds.addInt(gatewayId);
  }

  /** Notes a confirmation, which the gateway's next outcome block logs. */
  public void confirmOutcomes(int gatewayId, long gatewaySequence) {
    queues[gatewayId].confirmOutcomes(gatewaySequence);
  }

  /** Makes the next entry log the gateway's confirmation, even without an outcome block. */
  public void scheduleConfirmationRecord(int gatewayId) {
    unloggedConfirmationGatewayIds.set(gatewayId);
  }

  /** Call it when another client logs on, which is owed every outcome that the log still has. */
  public void discardUnloggedConfirmation(int gatewayId) {
    unloggedConfirmationGatewayIds.clear(gatewayId);
    queues[gatewayId].clearConfirmation();
  }

  public void writeConfirmations(ControlWriter control) {
    while (!unloggedConfirmationGatewayIds.isEmpty()) {
      int gatewayId = unloggedConfirmationGatewayIds.nextSetBit(0);
      unloggedConfirmationGatewayIds.clear(gatewayId);
      control.writeConfirmation(gatewayId, queues[gatewayId].getConfirmedSequence());
    }
  }

  public long getUnconfirmedCount(int gatewayId) {
    return queues[gatewayId].getUnconfirmedCount();
  }

  public long getNextOutcomeSequence(int gatewayId) {
    return queues[gatewayId].getNextOutcomeSequence();
  }

  public long getNextInputSequence(int gatewayId) {
    return queues[gatewayId].getNextInputSequence();
  }

  /**
   * Queues the orders of a run that are not yet known, which after a failover may be none.
   *
   * @return false, with nothing queued, if the run would leave a gap in its gateway's sequence, or
   *     would queue orders and results of one gateway together
   * @throws FormatException if the records are malformed; nothing is queued
   */
  public boolean addRun(
      RunHeaderDecoder header,
      int recordsOffset,
      FragmentProgress progress,
      long fragmentNumber,
      boolean isHalted) {
    int gatewayId = header.gatewayId();
    GatewayQueue queue = queues[gatewayId];
    long knownCount = queue.getNextInputSequence() - header.firstGatewaySequence();
    if (knownCount < 0) {
      return false;
    }
    queue.confirmOutcomes(header.confirmedGatewaySequence());
    if (knownCount >= header.count()) {
      return true;
    }
    int newCount = header.count() - (int) knownCount;
    RunKind kind = header.kind();
    boolean hasOrders = kind == RunKind.ORDERS || kind == RunKind.RESENT_ORDERS;
    if (kind == RunKind.RESULTS
        ? times.hasOrders(gatewayId)
        : hasOrders && queue.queuedResultCount > 0) {
      return false;
    }
    RefusalReason reason;
    if (kind == RunKind.RESULTS) {
      scanner.scanRecords(header, recordsOffset, (int) knownCount);
      addResults(header, recordsOffset + header.recordsLength(), progress, fragmentNumber);
      return true;
    }
    if (hasOrders && !isHalted) {
      scanner.scanRecords(header, recordsOffset, (int) knownCount);
      reason = scanner.findRefusalReason(header, getHorizonNs(), movementsNs[gatewayId]);
    } else {
      reason = hasOrders ? RefusalReason.HALTED : RefusalReason.fromCode(header.refusalReason());
    }
    if (reason == null) {
      int limit = recordsOffset + header.recordsLength();
      Run run = addOrders(header, queue, limit, newCount);
      appendRun(queue, run, progress, fragmentNumber);
    } else if (reason == RefusalReason.RATE_LIMITED) {
      // See FragmentWriter.addRateLimitRefusals.
      addRefusals(
          queue,
          newCount,
          reason,
          header.baseStampNs(),
          header.boundNs(),
          progress,
          fragmentNumber);
    } else {
      addRefusals(queue, newCount, reason, 0, 0, progress, fragmentNumber);
    }
    return true;
  }

  /** Refuses the orders below {@code endSequence} that are not queued. */
  public void refuseMissingOrders(
      int gatewayId,
      long endSequence,
      RefusalReason reason,
      FragmentProgress progress,
      long fragmentNumber) {
    GatewayQueue queue = queues[gatewayId];
    long count = endSequence - queue.getNextInputSequence();
    if (count > 0) {
      addRefusals(
          queue, Math.clamp(count, 0, Integer.MAX_VALUE), reason, 0, 0, progress, fragmentNumber);
    }
  }

  private void addRefusals(
      GatewayQueue queue,
      int count,
      RefusalReason reason,
      long maxOrdersPerSecond,
      int firmGatewayCount,
      FragmentProgress progress,
      long fragmentNumber) {
    boolean isOverloaded = runs.getCount() > MAX_DISTINCT_RUN_COUNT;
    if (!queue.tryExtendRefusals(
        count, reason, maxOrdersPerSecond, firmGatewayCount, progress, isOverloaded)) {
      Run run = runs.addRun(queue.getGatewayId(), reason, count);
      run.maxOrdersPerSecond = maxOrdersPerSecond;
      run.firmGatewayCount = firmGatewayCount;
      listQueue(queue);
      appendRun(queue, run, progress, fragmentNumber);
    }
  }

  private static void appendRun(
      GatewayQueue queue, Run run, FragmentProgress progress, long fragmentNumber) {
    run.fragment = progress.addRun(fragmentNumber);
    queue.addRun(run);
  }

  /**
   * Writes the next batch at {@code offset}, unless it would be empty. {@link #writeStamps} and
   * {@link #writeOutcomes} must follow.
   *
   * @param buffer wraps a whole byte array
   * @param closedThroughNs no source will send an order whose time is below it
   * @return the batch's length, or 0
   */
  public int writeBatch(
      MutableDirectBuffer buffer,
      int offset,
      long closedThroughNs,
      long batchNumber,
      long firstSequence) {
    takeOrders(times.selectKeys(closedThroughNs - model.getMaxEarlyShiftNs()));
    int resultCount = takeResults();
    recordCount = orderCount + resultCount;
    sessionEndCount = endedGatewayIds.size();
    results.labelResults(batch, firstSequence + orderCount, batchNumber);
    long baseTimeNs = times.getBaseTimeNs();
    boolean hasRecords = recordCount + sessionEndCount > 0;
    int eventsLength =
        eventSource.writeEvents(
            events, getMinCorrectedTimeNs(), hasRecords, orderCount > 0 || hasOrders());
    if (!hasRecords && eventsLength == 0) {
      return 0;
    }
    batch.setEvents(events, 0, eventsLength);
    // An idle market would otherwise log a model with each time event.
    byte[] carriedModel = hasRecords || modelVersion == 0 ? unpublishedModel : NO_MODEL;
    if (carriedModel.length > 0) {
      modelVersion = batchNumber;
      unpublishedModel = NO_MODEL;
    }
    long tieSeed = times.drawTieSeed();
    boolean hasMarks = assembler.hasMarks();
    if (hasMarks) {
      batch.reserveMarks();
    }
    batch.startBatch(
        buffer,
        offset,
        batchNumber,
        firstSequence,
        modelVersion,
        carriedModel,
        baseTimeNs,
        tieSeed,
        orderCount,
        resultCount + sessionEndCount);
    assembler.writeOrderHeaders(batch, model, baseTimeNs, tieSeed);
    if (hasMarks) {
      assembler.writeMarks(batch, runs.getRecords());
    }
    results.writeHeaders(batch, assembler, orderCount, baseTimeNs);
    while (!endedGatewayIds.isEmpty()) {
      batch.addSessionEnd(endedGatewayIds.pollInt());
    }
    assembler.copyPayloads(runs.getBytes(), buffer.byteArray(), batch, recordCount);
    return batch.getLength();
  }

  /** Returns the last batch's private results as a {@link ResultList}. */
  public DirectBuffer getPrivateResults() {
    return labeler.getPrivateResults();
  }

  public int getOrderCount() {
    return orderCount;
  }

  public int getRecordCount() {
    return recordCount + sessionEndCount;
  }

  /** Writes the last batch's stamps, and returns the offset after them. */
  public int writeStamps(MutableDirectBuffer buffer, int offset) {
    return assembler.writeStampOffsets(buffer, offset, batch, orderCount);
  }

  /**
   * Writes all outcomes that are due, which updates the {@link FragmentProgress} of their runs.
   *
   * @return the offset after the last outcome block
   */
  public int writeOutcomes(MutableDirectBuffer buffer, int offset) {
    int limit = offset;
    int refusalLimit = limit + MAX_TRAILING_REFUSAL_BYTES + recordCount * Short.BYTES;
    int queueCount = listedCount;
    listedCount = 0;
    for (int i = 0; i < queueCount; i++) {
      GatewayQueue queue = queues[listedGatewayIds[i]];
      limit = queue.writeOutcomes(buffer, limit, refusalLimit);
      queue.isListed = false;
      if (queue.hasDueRefusals()) {
        listQueue(queue);
      }
    }
    runs.removeFinishedRuns();
    return limit;
  }

  private void listQueue(GatewayQueue queue) {
    if (!queue.isListed) {
      queue.isListed = true;
      listedGatewayIds[listedCount++] = queue.getGatewayId();
    }
  }

  private void takeOrders(RunSelection selection) {
    orderCount = selection.getOrderCount();
    assembler.takeOrders(selection, runs, times);
    times.removeSelection();
    for (int i = 0; i < assembler.getGroupCount(); i++) {
      int gatewayId = assembler.getGroupGatewayId(i);
      queues[gatewayId].addTakenRecords(assembler.getOrderCount(gatewayId));
      listQueue(queues[gatewayId]);
    }
  }

  private int takeResults() {
    int resultCount = results.takeResults(endedGatewayIds.size());
    for (int index = 0; index < resultCount; index++) {
      GatewayQueue queue = queues[results.getGatewayId(index)];
      queue.queuedResultCount--;
      queue.addTakenRecords(1);
      listQueue(queue);
    }
    return resultCount;
  }

  /** Queues the scanned results, divided into runs at those that are refused. */
  private void addResults(
      RunHeaderDecoder header, int limit, FragmentProgress progress, long fragmentNumber) {
    DirectBuffer buffer = header.buffer();
    GatewayQueue queue = queues[header.gatewayId()];
    for (int offset = scanner.getFirstNewOffset(); offset < limit; ) {
      int firstOffset = offset;
      int count = 0;
      boolean isRefused = labeler.hasUnknownRecipient(buffer, offset);
      do {
        offset += OrderRecord.getRecordLength(buffer, offset);
        count++;
      } while (offset < limit && labeler.hasUnknownRecipient(buffer, offset) == isRefused);
      if (isRefused) {
        addRefusals(queue, count, RefusalReason.UNKNOWN_RECIPIENT, 0, 0, progress, fragmentNumber);
      } else {
        Run run = runs.addRun(queue.getGatewayId(), null, count);
        runs.addRecords(run, 0, buffer, firstOffset, offset - firstOffset);
        results.addRun(run);
        queue.queuedResultCount += count;
        appendRun(queue, run, progress, fragmentNumber);
      }
    }
  }

  /**
   * Copies the {@code count} scanned orders, which end at {@code limit}, and assigns their times.
   */
  private Run addOrders(RunHeaderDecoder header, GatewayQueue queue, int limit, int count) {
    Run run = runs.addRun(queue.getGatewayId(), null, count);
    int offset = scanner.getFirstNewOffset();
    runs.addRecords(run, count * OrderIndex.ENTRY_LENGTH, header.buffer(), offset, limit - offset);
    run.baseStampNs = header.baseStampNs();
    timeAssigner.assignTimes(run, queue, run.baseStampNs - header.correctionNs(), header.boundNs());
    times.addRun(run);
    return run;
  }
}
