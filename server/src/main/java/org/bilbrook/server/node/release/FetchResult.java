package org.bilbrook.server.node.release;

import org.bilbrook.protocol.sbe.feed.Status;

/**
 * How a {@code FetchRequest} ended.
 *
 * @param nextBatchNumber the located batch, or the one after the last that was sent
 * @param reason empty if {@code status} is {@code OK}
 * @param firstSequence the oldest retained sequence number with {@code BEFORE_START}; for a start
 *     with events, the first of a located batch that also holds the previous record; -1 with {@code
 *     UNAVAILABLE} for a damaged log; or else 0
 */
public record FetchResult(Status status, long nextBatchNumber, String reason, long firstSequence) {
  private static final long DAMAGE_SEQUENCE = -1;

  public FetchResult(Status status, long nextBatchNumber, String reason) {
    this(status, nextBatchNumber, reason, 0);
  }

  public static FetchResult createSuccess(long nextBatchNumber) {
    return new FetchResult(Status.OK, nextBatchNumber, "");
  }

  public static FetchResult createFailure(Status status, String reason) {
    return new FetchResult(status, 0, reason);
  }

  public static FetchResult createDamageFailure(String reason) {
    return new FetchResult(Status.UNAVAILABLE, 0, reason, DAMAGE_SEQUENCE);
  }

  /** Returns whether the log is damaged at the position, on each replica that this result is of. */
  public boolean isDamaged() {
    return status == Status.UNAVAILABLE && firstSequence == DAMAGE_SEQUENCE;
  }
}
