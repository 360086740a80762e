package org.bilbrook.server.node.release;

import org.bilbrook.protocol.feed.FeedCodec;

/**
 * The last released batch.
 *
 * @param hash its running hash in the leader's replicated state, or {@link #UNKNOWN_HASH}
 */
public record ReleasePosition(long batchNumber, long hash) {
  /** Also the running hash of every batch of format version 1. */
  public static final long UNKNOWN_HASH = 0;

  public static final ReleasePosition UNKNOWN =
      new ReleasePosition(FeedCodec.UNKNOWN_BATCH_NUMBER, UNKNOWN_HASH);
}
