package org.bilbrook.server.replica;

import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.server.node.admin.ConfigurationStore.Document;
import org.bilbrook.server.replica.merge.OrderMerger;
import org.bilbrook.server.replica.outcome.OutcomeIndex;
import org.bilbrook.server.replica.session.LeaderSessions;
import org.bilbrook.server.replica.state.ClockHistories;
import org.bilbrook.server.replica.state.ControlWriter;
import org.bilbrook.server.replica.state.LeadershipIdentity;
import org.bilbrook.server.replica.state.ReplicatedState;
import org.bilbrook.server.replica.state.SegmentContext;
import org.jspecify.annotations.Nullable;

/** Encodes a leadership's log entries: the batch, the outcomes and the control records. */
final class EntryWriter {

  private final MutableDirectBuffer entry;
  private final ControlWriter control;
  private final OrderMerger merger;
  private final LeaderSessions sessions;
  private final ReplicatedState state;
  private final LeadershipIdentity identity;
  private final BatchView batch = new BatchView();
  private @Nullable SegmentContext writtenContext;
  private long historyHash;
  private long nextBatchNumber;
  private long nextSequence;

  /** The length of the entries since the last {@link OutcomeIndex} record. */
  private long unindexedLength;

  private int indexRecordLength;
  private boolean hasFinishedEntry;
  private long previousUtcOffsetNs;
  private long utcVariationNs;
  private int batchLength;
  private int outcomesOffset;
  private int controlOffset;
  private int limit;

  EntryWriter(
      MutableDirectBuffer entry,
      ReplicatedState state,
      LeadershipIdentity identity,
      OrderMerger merger,
      LeaderSessions sessions) {
    this.entry = entry;
    this.state = state;
    this.identity = identity;
    this.merger = merger;
    this.sessions = sessions;
    control = new ControlWriter(entry);
    nextBatchNumber = state.getNextBatchNumber();
    nextSequence = state.getNextSequence();
    historyHash = state.getHistoryHash();
  }

  /** Returns the length of the current entry's batch, or 0. */
  int getBatchLength() {
    return batchLength;
  }

  /** Returns the time of the first order of the current entry's batch, which must have one. */
  long getFirstOrderTimeNs() {
    return batch.getCorrectedTimeNs(0);
  }

  /** Returns the number of the last batch in a finished entry. */
  long getLastBatchNumber() {
    return nextBatchNumber - 1;
  }

  /** Returns the history hash through the last batch. */
  long getHistoryHash() {
    return historyHash;
  }

  void startEntry() {
    batchLength = 0;
    outcomesOffset = EntryView.HEADER_LENGTH;
    controlOffset = outcomesOffset;
  }

  /** Writes the orders that {@code closedThroughNs} decides, and all outcomes that are due. */
  void writeOrders(long closedThroughNs) {
    sessions.publishEnds(merger);
    batchLength =
        merger.writeBatch(entry, outcomesOffset, closedThroughNs, nextBatchNumber, nextSequence);
    if (batchLength > 0) {
      BatchWriter.writeHistoryFields(
          entry, EntryView.HEADER_LENGTH, identity.publicEpoch(), historyHash);
      historyHash = batch.wrap(entry, EntryView.HEADER_LENGTH, batchLength).computeHash();
    }
    outcomesOffset = merger.writeStamps(entry, outcomesOffset + batchLength);
    controlOffset = merger.writeOutcomes(entry, outcomesOffset);
  }

  /** Writes the last section, and returns whether the entry has any content. */
  boolean writeControlRecords(
      HaltSwitch halt,
      ClockHistories histories,
      @Nullable Document document,
      TopologyLog topology) {
    control.startAt(controlOffset);
    if (!hasFinishedEntry) {
      control.writeLeadership(identity);
    }
    if (batchLength > 0) {
      control.writePrivateResults(merger.getPrivateResults());
    }
    merger.writeConfirmations(control);
    sessions.writeChanges(control);
    halt.writeChanges(control, merger.hasOrders());
    if (document != null) {
      control.writeConfiguration(document);
    }
    topology.writeChanges(control);
    SegmentContext context = state.getUnloggedContext();
    if (context != null && !context.equals(writtenContext) && control.tryWriteContext(context)) {
      writtenContext = context;
      // Retention can leave only this segment, which must then show which outcomes have expired.
      unindexedLength = Integer.MAX_VALUE;
    }
    histories.writeChanges(control);
    if (unindexedLength >= OutcomeIndex.computeIntervalLength(indexRecordLength)) {
      indexRecordLength = control.tryWriteOutcomeIndex(merger::getNextOutcomeSequence);
      unindexedLength = indexRecordLength > 0 ? 0 : unindexedLength;
    }
    limit = control.getLimit();
    return limit > EntryView.HEADER_LENGTH;
  }

  /** Writes the header, and returns the entry's length. */
  int finishEntry(long marketTimeNs, EventWriter events) {
    long utcOffsetNs = events.selectUtcOffsetNs(marketTimeNs);
    if (events.selectUtcOffsetNs(merger.getMinCorrectedTimeNs()) > utcOffsetNs) {
      utcOffsetNs = events.selectUtcOffsetNs(findMinTimeNs(marketTimeNs));
    }
    EntryView.writeHeader(
        entry,
        nextBatchNumber,
        nextSequence,
        merger.getHorizonNs(),
        batchLength,
        controlOffset - outcomesOffset,
        limit - controlOffset);
    utcVariationNs += hasFinishedEntry ? Math.abs(utcOffsetNs - previousUtcOffsetNs) : 0;
    previousUtcOffsetNs = utcOffsetNs;
    hasFinishedEntry = true;
    unindexedLength += limit;
    EntryView.writeTimes(entry, marketTimeNs, utcOffsetNs, utcVariationNs);
    if (batchLength > 0) {
      nextBatchNumber++;
      nextSequence += merger.getRecordCount();
    }
    return limit;
  }

  /** Returns the earliest time of the current entry, which is written at {@code marketTimeNs}. */
  private long findMinTimeNs(long marketTimeNs) {
    long minTimeNs = marketTimeNs;
    for (int index = 0; batchLength > 0 && index < batch.getOrderCount(); index++) {
      minTimeNs = Math.min(minTimeNs, batch.getCorrectedTimeNs(index));
    }
    return minTimeNs;
  }
}
