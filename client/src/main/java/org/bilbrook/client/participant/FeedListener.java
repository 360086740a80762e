package org.bilbrook.client.participant;

/**
 * Receives the feed on the client's thread. A slow callback makes later batches late. Any {@link
 * Throwable} from {@link #onBatch} or {@link #onStateChanged} ends the feed with {@link
 * FeedException.Reason#LISTENER_FAILED}.
 */
@FunctionalInterface
public interface FeedListener {
  /**
   * Delivers the next batch: every batch exactly once, in order, without a gap.
   *
   * @param delivery reused; it and its buffer are valid only during this call
   */
  void onBatch(Delivery delivery);

  /** Reports a change of state, with its cause in words. */
  default void onStateChanged(FeedState state, String reason) {}

  /** Reports the error that has ended the feed. The state is {@link FeedState#CLOSED}. */
  default void onError(FeedException error) {}
}
