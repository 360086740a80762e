package org.bilbrook.server.replica.outcome;

import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.bilbrook.log.LogReader;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.OutcomeBlock;

/**
 * Reads one gateway's outcome blocks in sequence, one log entry for each call.
 *
 * <p>It finds the first block by binary search, and crosses a long gap between two blocks by
 * exponential search. A probe reads forward until a block of the gateway or an {@link OutcomeIndex}
 * record shows on which side the block lies. In a log without such records, probes are longer.
 */
final class OutcomeCursor {
  enum Result {
    /** Further calls can find the next block. */
    IN_PROGRESS,

    /** Retention has deleted the outcomes below {@link #getNextSequence}, which has advanced. */
    EXPIRED,

    /** This replica does not have the next block yet. */
    UNAVAILABLE
  }

  /** A shorter range of the log, in bytes, is read sequentially. */
  private static final int MIN_SEARCH_LENGTH = 256 * 1024;

  /** The least that a {@link LogReader} loads from a new position. */
  private static final int SEEK_LENGTH = 128 * 1024;

  private static final long UNKNOWN_INDEX = Long.MAX_VALUE;

  private final LogReader reader;
  private final int gatewayId;
  private final EntryView entry = new EntryView();
  private final OutcomeBlock block = new OutcomeBlock();
  private long nextSequence;
  private long readLength;

  /** No entry below this index has the outcome of {@link #nextSequence}. */
  private long lowIndex;

  /** The block is expected below this index. It selects probes, and affects no result. */
  private long highIndex;

  /** The distance from {@link #lowIndex} to the next probe while {@link #highIndex} is unknown. */
  private long strideLength;

  private long probeStartIndex;
  private long readIndex;

  OutcomeCursor(LogReader reader, int gatewayId, long firstSequence) {
    this.reader = reader;
    this.gatewayId = gatewayId;
    nextSequence = firstSequence;
    highIndex = reader.getLastIndex() + 1;
    startProbe();
  }

  /** Returns the gateway sequence number that the next block contains. */
  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the bytes that this cursor has read from the log. */
  long getReadLength() {
    return readLength;
  }

  /**
   * Reads one entry, and passes the next blocks in it to {@code consumer}.
   *
   * @param consumer returns false to receive the same block again in the next call
   */
  Result readEntry(Predicate<OutcomeBlock> consumer) {
    if (!reader.readEntry(readIndex)) {
      return isSequential() ? Result.UNAVAILABLE : searchBelowProbe();
    }
    long index = reader.getEntryIndex();
    DirectBuffer buffer = reader.getEntry();
    entry.wrap(buffer, 0, buffer.capacity());
    readLength += buffer.capacity();
    readIndex = index + 1;

    boolean hasEarlierBlock = false;
    boolean hasMatch = false;
    DirectBuffer blocks = entry.getOutcomes();
    int limit = blocks.capacity();
    for (int offset = 0; offset < limit; offset += block.getLength()) {
      if (block.wrap(blocks, offset).checkLength(limit).getGatewayId() != gatewayId) {
        continue;
      }
      if (block.getFirstGatewaySequence() > nextSequence) {
        return handleLaterSequence(block.getFirstGatewaySequence());
      }
      if (block.getNextGatewaySequence() <= nextSequence) {
        hasEarlierBlock = true;
      } else if (consumer.test(block)) {
        hasMatch = true;
        nextSequence = block.getNextGatewaySequence();
      } else {
        return readSequentiallyFrom(index);
      }
    }
    if (hasMatch) {
      return readSequentiallyFrom(readIndex);
    }

    long indexedSequence = OutcomeIndex.findNextSequence(entry, gatewayId);
    if (indexedSequence > nextSequence) {
      return handleLaterSequence(indexedSequence);
    }
    if (hasEarlierBlock || indexedSequence != OutcomeIndex.NO_RECORD) {
      lowIndex = readIndex;
      startProbe();
    } else if (index >= highIndex && !isSequential()) {
      return searchBelowProbe();
    }
    return Result.IN_PROGRESS;
  }

  /** Returns whether the current probe has skipped no readable entry that could have the block. */
  private boolean isSequential() {
    return probeStartIndex <= Math.max(lowIndex, reader.getFirstIndex());
  }

  /** The gateway's first outcome at or after the probe's start is that of {@code laterSequence}. */
  private Result handleLaterSequence(long laterSequence) {
    // This is read before the first index, which a backfill lowers concurrently.
    boolean isBackfilling = reader.isBackfilling();
    if (!isSequential()) {
      return searchBelowProbe();
    }
    if (isBackfilling || lowIndex > reader.getFirstIndex()) {
      readIndex = probeStartIndex;
      return Result.UNAVAILABLE;
    }
    nextSequence = laterSequence;
    readSequentiallyFrom(reader.getEntryIndex());
    return Result.EXPIRED;
  }

  private Result searchBelowProbe() {
    highIndex = probeStartIndex;
    startProbe();
    return Result.IN_PROGRESS;
  }

  private Result readSequentiallyFrom(long index) {
    lowIndex = index;
    probeStartIndex = index;
    readIndex = index;
    highIndex = UNKNOWN_INDEX;
    strideLength = 0;
    return Result.IN_PROGRESS;
  }

  private void startProbe() {
    long startIndex = Math.max(lowIndex, reader.getFirstIndex());
    long skippedLength;
    if (highIndex == UNKNOWN_INDEX) {
      skippedLength = strideLength;
      strideLength = Math.max(MIN_SEARCH_LENGTH, 4 * strideLength);
    } else {
      skippedLength = highIndex - startIndex > MIN_SEARCH_LENGTH ? (highIndex - startIndex) / 2 : 0;
    }
    probeStartIndex = startIndex + skippedLength;
    readLength += probeStartIndex == readIndex ? 0 : SEEK_LENGTH;
    readIndex = probeStartIndex;
  }
}
