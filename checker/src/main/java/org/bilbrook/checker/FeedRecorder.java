package org.bilbrook.checker;

import org.agrona.DirectBuffer;

/** Records the contents of the feed, once per batch. */
public interface FeedRecorder {
  /**
   * Records the plaintext of a batch as one participant received it. Calls are serialized and in
   * increasing batch number, but come from any participant thread, so an implementation copies the
   * bytes and returns.
   *
   * @param digest the value that this participant passes to {@link DeliveryRecorder#onDelivered}
   */
  void onBatch(DirectBuffer buffer, int offset, int length, long digest);
}
