package org.bilbrook.audit;

import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.replica.LogDirectory;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.PinnedSegments;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.server.node.admin.Firm;
import org.jspecify.annotations.Nullable;

/** Finds orders and refusals in a log, a backup or an export by UTC time and firm. */
public final class HistorySearch implements AutoCloseable {
  /** A corrected time lies at most this far outside the horizons of its batch. */
  private static final long TIME_MARGIN_NS =
      (long) BoundLimits.MAX_PENALTY_NS + BoundLimits.MAX_SHAPE_MOVEMENT_NS;

  /**
   * Selects the outcomes in {@code [fromUtcNs, toUtcNs)}.
   *
   * @param firmName null for all firms
   */
  public record Query(
      long fromUtcNs, long toUtcNs, @Nullable String firmName, boolean isRefusedOnly) {
    private boolean containsTime(long utcNs) {
      return fromUtcNs <= utcNs && utcNs < toUtcNs;
    }

    private boolean containsFirm(@Nullable Firm firm) {
      return firmName == null || (firm != null && firm.name().equals(firmName));
    }
  }

  /** The times of the entry at {@code index}. Only market time is monotonic along the log. */
  private record EntryTimes(
      long index,
      long term,
      long horizonNs,
      long proposalTimeNs,
      long utcOffsetNs,
      long utcVariationNs) {}

  private final PinnedSegments segments;
  private final LogReader reader;
  private final RegistryHistory registries;
  private final EntryView entry = new EntryView();
  private final ResultCursor privateResults = new ResultCursor();
  private final OutcomeBlock block = new OutcomeBlock();
  private final long[] gatewaySequences = new long[Limits.MAX_BATCH_RECORD_COUNT];
  private final EntryTimes firstEntry;
  private final EntryTimes lastEntry;
  private final long lastCommittedIndex;

  /** Opens a replica's data directory, a backup or an export directory, and modifies nothing. */
  public HistorySearch(Path source) {
    Path directory = LogDirectory.findLogDirectory(source);
    StoredRange range = LogDirectory.loadRange(directory);
    lastCommittedIndex = range.getLastPosition();
    segments = new PinnedSegments(new FileDisk(directory), range.withEntriesInDoubt());
    reader = segments.openReader();
    registries = new RegistryHistory(directory, segments.openReader());
    try {
      EntryTimes first = readTimes(reader.getFirstIndex());
      if (first == null) {
        throw new IllegalArgumentException(source + " holds no committed entry");
      }
      firstEntry = first;
      lastEntry = findLastEntry(reader.getLastIndex());
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns the position of the last record that the source shows to be committed. */
  public long getLastCommittedIndex() {
    return lastCommittedIndex;
  }

  /** Returns the sequence number after the last committed entry, or 0 without one. */
  public long readNextSequence() {
    return firstEntry.index <= lastCommittedIndex
            && readEntry(findLastEntry(lastCommittedIndex).index)
        ? entry.getNextSequence()
        : 0;
  }

  /** Returns whether the log had earlier segments than the source holds. */
  public boolean lacksStart() {
    return firstEntry.index >= LogFiles.SEGMENT_LENGTH;
  }

  public long getFirstUtcNs() {
    return firstEntry.proposalTimeNs + firstEntry.utcOffsetNs;
  }

  public long getLastUtcNs() {
    return lastEntry.proposalTimeNs + lastEntry.utcOffsetNs;
  }

  /** Returns the time from which no outcome is in an entry before the source's first. */
  public long getCompleteFromUtcNs() {
    return getFirstUtcNs() + TIME_MARGIN_NS;
  }

  /** Returns the time before which no outcome is in an entry after the source's last. */
  public long getCompleteToUtcNs() {
    return lastEntry.horizonNs + lastEntry.utcOffsetNs - TIME_MARGIN_NS;
  }

  /** Returns the firms at the end of the history, each at the index of its id. */
  public List<Firm> readFirms() {
    return readFirmsAt(lastCommittedIndex);
  }

  private List<Firm> readFirmsAt(long index) {
    registries.moveTo(Math.min(index, lastEntry.index));
    return registries.getRegistry().getFirms();
  }

  /**
   * Passes the selected outcomes to {@code consumer}, in log order.
   *
   * @param inDoubtConsumer receives instead those that the source does not show to be committed;
   *     see {@link StoredRange#hasEntriesInDoubt}
   */
  public void findOutcomes(
      Query query, Consumer<LoggedOutcome> consumer, Consumer<LoggedOutcome> inDoubtConsumer) {
    if (query.firmName != null
        && readFirmsAt(lastEntry.index).stream().noneMatch(query::containsFirm)) {
      throw new IllegalArgumentException(
          registries.getRegistry().isLoaded()
              ? "the history has no firm '" + query.firmName + "'"
              : "cannot select firm '"
                  + query.firmName
                  + "': the source holds no firm registry, which version 0.1.0 logged only when it"
                  + " changed. Omit --firm, and select the rows by the firm's gateway_ids in"
                  + " 'bilbrook firm list --json'");
    }
    var start =
        new EntryTimes(
            firstEntry.index - 1,
            firstEntry.term,
            0,
            0,
            firstEntry.utcOffsetNs,
            firstEntry.utcVariationNs);
    searchRange(
        start,
        lastEntry,
        query,
        outcome ->
            (reader.getEntryIndex() <= lastCommittedIndex ? consumer : inDoubtConsumer)
                .accept(outcome));
  }

  @Override
  public void close() {
    reader.close();
    registries.close();
    segments.close();
  }

  /** Bisects the entries after {@code low} through {@code high}. */
  private void searchRange(
      EntryTimes low, EntryTimes high, Query query, Consumer<LoggedOutcome> consumer) {
    if (!canContainMatch(low, high, query)) {
      return;
    }
    EntryTimes middle =
        high.index - low.index > Limits.MAX_ENTRY_LENGTH
            ? readTimes((low.index + high.index) / 2)
            : null;
    if (middle != null && middle.index < high.index) {
      searchRange(low, middle, query, consumer);
      searchRange(middle, high, query, consumer);
      return;
    }
    for (long index = low.index; index < high.index && readEntry(index + 1); ) {
      registries.followEntry(index, reader.getEntryIndex(), entry);
      index = reader.getEntryIndex();
      visitOutcomeBlocks(query, consumer);
      if (entry.hasBatch() && !query.isRefusedOnly) {
        visitRecords(query, consumer);
      }
    }
  }

  private static boolean canContainMatch(EntryTimes low, EntryTimes high, Query query) {
    if (low.term != high.term || high.utcVariationNs == EntryView.UNKNOWN_VARIATION) {
      return true;
    }
    // An offset beyond those at both ends adds its excess to the variation twice.
    long excessNs =
        (high.utcVariationNs - low.utcVariationNs - Math.abs(high.utcOffsetNs - low.utcOffsetNs))
            / 2;
    long minUtcNs = low.horizonNs + Math.min(low.utcOffsetNs, high.utcOffsetNs) - excessNs;
    long maxUtcNs = high.proposalTimeNs + Math.max(low.utcOffsetNs, high.utcOffsetNs) + excessNs;
    return minUtcNs - TIME_MARGIN_NS < query.toUtcNs
        && maxUtcNs + TIME_MARGIN_NS >= query.fromUtcNs;
  }

  /** Reports the refusals, and notes the gateway sequence number of each record of the batch. */
  private void visitOutcomeBlocks(Query query, Consumer<LoggedOutcome> consumer) {
    long utcNs = entry.getProposalTimeNs() + entry.getUtcOffsetNs();
    DirectBuffer blocks = entry.getOutcomes();
    for (int offset = 0; offset < blocks.capacity(); offset += block.getLength()) {
      block.wrap(blocks, offset).checkLength(blocks.capacity());
      Firm firm = registries.findOwner(block.getGatewayId());
      int count = query.containsFirm(firm) ? block.getCount() : 0;
      for (int index = 0; index < count; index++) {
        long gatewaySequence = block.getFirstGatewaySequence() + index;
        if (!block.isRefusal()) {
          gatewaySequences[(int) (block.getSequence(index) - entry.getFirstSequence())] =
              gatewaySequence;
        } else if (query.containsTime(utcNs)) {
          consumer.accept(
              new LoggedOutcome.Refusal(
                  utcNs,
                  firm,
                  block.getGatewayId(),
                  gatewaySequence,
                  block.getRefusalReason(),
                  block.getMaxOrdersPerSecond(),
                  block.getFirmGatewayCount()));
        }
      }
    }
  }

  private void visitRecords(Query query, Consumer<LoggedOutcome> consumer) {
    BatchView batch = entry.getBatch();
    int payloadOffset = batch.getFirstPayloadOffset();
    boolean hasPrivateResult = privateResults.wrap(entry.getPrivateResults()).next();
    for (int index = 0; index < batch.getRecordCount(); index++) {
      boolean isPrivate =
          hasPrivateResult && privateResults.getSequence() == batch.getFirstSequence() + index;
      boolean isResult = index >= batch.getOrderCount();
      long utcNs =
          entry.getUtcOffsetNs()
              + (isResult ? entry.getProposalTimeNs() : batch.getCorrectedTimeNs(index));
      Firm firm = registries.findOwner(batch.getGatewayId(index));
      if (query.containsTime(utcNs) && query.containsFirm(firm)) {
        byte[] payload = new byte[batch.getPayloadLength(index)];
        batch.getBuffer().getBytes(payloadOffset, payload);
        consumer.accept(
            new LoggedOutcome.Sequenced(
                utcNs,
                firm,
                batch.getGatewayId(index),
                batch.isSessionEnd(index) ? 0 : gatewaySequences[index],
                batch.getFirstSequence() + index,
                batch.getBatchNumber(),
                getKind(batch, index),
                isResult || !entry.hasStamp(index)
                    ? OptionalLong.empty()
                    : OptionalLong.of(entry.getStampNs(index)),
                batch.getDeclaredBoundNs(index),
                isPrivate ? privateResults.copyPayload() : payload));
      }
      hasPrivateResult = isPrivate ? privateResults.next() : hasPrivateResult;
      payloadOffset += batch.getPayloadLength(index);
    }
  }

  private static LoggedOutcome.Kind getKind(BatchView batch, int index) {
    if (index < batch.getOrderCount()) {
      return LoggedOutcome.Kind.ORDER;
    }
    return batch.isSessionEnd(index) ? LoggedOutcome.Kind.SESSION_END : LoggedOutcome.Kind.RESULT;
  }

  private EntryTimes findLastEntry(long maxIndex) {
    EntryTimes last = firstEntry;
    for (long high = maxIndex; last.index < high; ) {
      long middle = (last.index + high + 1) >>> 1;
      EntryTimes found = readTimes(middle);
      if (found == null || found.index > maxIndex) {
        high = middle - 1;
      } else {
        last = found;
      }
    }
    return last;
  }

  private @Nullable EntryTimes readTimes(long index) {
    return readEntry(index)
        ? new EntryTimes(
            reader.getEntryIndex(),
            reader.getEntryTerm(),
            entry.getHorizonNs(),
            entry.getProposalTimeNs(),
            entry.getUtcOffsetNs(),
            entry.getUtcVariationNs())
        : null;
  }

  private boolean readEntry(long index) {
    return LogCursor.readEntry(reader, index, entry);
  }
}
