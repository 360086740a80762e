package org.bilbrook.client.participant;

import java.util.Objects;

/**
 * A point between two batches of one history. Save all its fields with the application's state, and
 * pass it to {@link ParticipantSettings#withStartPosition} to resume.
 *
 * @param nextBatchNumber the first batch after this point
 * @param nextSequence the first sequence number after this point
 * @param epoch the epoch of the session that delivered the last batch
 * @param hash the running hash of the history before this point
 * @param topicStarts empty, unless the feed started at snapshots and has not passed all of them.
 *     Then it has the sequence number at which each topic starts, as in {@code Q48=7,Q49=12}
 */
public record FeedPosition(
    long nextBatchNumber, long nextSequence, long epoch, long hash, String topicStarts) {
  /** Validates the fields. */
  public FeedPosition {
    if (nextBatchNumber < 1 || nextSequence < 1) {
      throw new IllegalArgumentException(
          "nextBatchNumber %d and nextSequence %d must be at least 1"
              .formatted(nextBatchNumber, nextSequence));
    }
    // A serialization library passes null for a position that was saved without this field.
    topicStarts = Objects.requireNonNullElse(topicStarts, "");
  }

  /** Creates a position without topic starts. */
  public FeedPosition(long nextBatchNumber, long nextSequence, long epoch, long hash) {
    this(nextBatchNumber, nextSequence, epoch, hash, "");
  }
}
