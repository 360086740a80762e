package org.bilbrook.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Recomputes a whole history from its published data: batch and sequence numbers, the running hash,
 * each model's threshold, and the order within and between batches. Ranges of sequence numbers are
 * verified in parallel, each in memory that does not depend on its length.
 */
public final class OrderVerifier {
  /** A range must be worth the preparation of its first model. */
  private static final long MIN_RANGE_LENGTH = 1_000_000;

  /** The first record that differs from the recomputed order. */
  public record Difference(long batchNumber, long sequence, String reason) {}

  /**
   * The totals up to the first difference.
   *
   * @param skippedBatchCount the oldest batches, whose model retention has deleted
   */
  public record Result(
      long batchCount,
      long orderCount,
      long modelCount,
      long skippedBatchCount,
      Optional<Difference> difference) {
    private static final Result EMPTY = new Result(0, 0, 0, 0, Optional.empty());

    private Result appendRange(Result next) {
      return difference.isPresent()
          ? this
          : new Result(
              batchCount + next.batchCount,
              orderCount + next.orderCount,
              modelCount + next.modelCount,
              skippedBatchCount + next.skippedBatchCount,
              next.difference);
    }
  }

  private OrderVerifier() {}

  /** Verifies a recording file or a log directory on at most {@code threadCount} threads. */
  public static Result verifyHistory(Path source, int threadCount) throws IOException {
    return verifyHistory(source, threadCount, MIN_RANGE_LENGTH);
  }

  /** Like {@link #verifyHistory(Path, int)}, for a source that is already inspected. */
  public static Result verifyHistory(HistorySource source, int threadCount) throws IOException {
    return verifyHistory(source.getCommittedCursors(), threadCount, MIN_RANGE_LENGTH);
  }

  static Result verifyHistory(Path source, int threadCount, long minRangeLength)
      throws IOException {
    return verifyHistory(BatchCursor.createFactory(source), threadCount, minRangeLength);
  }

  private static Result verifyHistory(
      BatchCursor.Factory cursors, int threadCount, long minRangeLength) throws IOException {
    if (threadCount < 1) {
      throw new IllegalArgumentException("thread count must be positive: " + threadCount);
    }
    long[] boundaries;
    try (BatchCursor cursor = cursors.openCursor()) {
      if (!cursor.moveToFirst()) {
        return Result.EMPTY;
      }
      boundaries = findBoundaries(cursor, threadCount, minRangeLength);
    }
    return LongStream.range(0, boundaries.length + 1L)
        .parallel()
        .mapToObj(index -> verifyRange(cursors, boundaries, (int) index))
        .reduce(Result.EMPTY, Result::appendRange);
  }

  /** Returns sequence numbers that divide the history evenly. Any inside a gap is left out. */
  private static long[] findBoundaries(BatchCursor cursor, int threadCount, long minRangeLength)
      throws IOException {
    long firstSequence = cursor.getBatch().getFirstSequence();
    long length = cursor.moveToLast() ? cursor.getBatch().getNextSequence() - firstSequence : 0;
    int rangeCount = Math.clamp(length / minRangeLength, 1, threadCount);
    LongStream.Builder boundaries = LongStream.builder();
    long previousBatchNumber = -1;
    for (int index = 1; index < rangeCount; index++) {
      long sequence = firstSequence + length / rangeCount * index;
      if (cursor.moveToSequence(sequence)
          && cursor.getBatch().getBatchNumber() > previousBatchNumber) {
        previousBatchNumber = cursor.getBatch().getBatchNumber();
        boundaries.add(sequence);
      }
    }
    return boundaries.build().toArray();
  }

  private static Result verifyRange(BatchCursor.Factory cursors, long[] boundaries, int index) {
    try (BatchCursor cursor = cursors.openCursor()) {
      if (!(index == 0 ? cursor.moveToFirst() : cursor.moveToSequence(boundaries[index - 1]))) {
        throw new IOException("the history lost batches while it was being verified");
      }
      long lastSequence = index < boundaries.length ? boundaries[index] : Long.MAX_VALUE;
      return new RangeVerifier(cursor).verifyThrough(lastSequence, index > 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
