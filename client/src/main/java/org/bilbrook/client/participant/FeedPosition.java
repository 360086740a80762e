package org.bilbrook.client.participant;

/**
 * A point between two batches of one history. Save it with the application's state, and pass it to
 * {@link ParticipantSettings#withStartPosition} to resume.
 *
 * @param nextBatchNumber the first batch after this point
 * @param nextSequence the first sequence number after this point
 * @param epoch the epoch of the session that delivered the last batch
 * @param hash the running hash of the history before this point
 */
public record FeedPosition(long nextBatchNumber, long nextSequence, long epoch, long hash) {
  /** Validates the fields. */
  public FeedPosition {
    if (nextBatchNumber < 1 || nextSequence < 1) {
      throw new IllegalArgumentException(
          "nextBatchNumber %d and nextSequence %d must be at least 1"
              .formatted(nextBatchNumber, nextSequence));
    }
  }
}
