package org.bilbrook.server.relay;

import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.jspecify.annotations.Nullable;

/**
 * What a relay has of one batch. Immutable; if both parts are present, they belong together.
 *
 * @param key wraps a buffer of its own, and is never wrapped again
 */
record SpoolEntry(long batchNumber, @Nullable TreeKeyDecoder key, @Nullable Ciphertext ciphertext) {
  /** The heap memory of an entry beside its ciphertext. */
  static final int OVERHEAD_BYTES = 512;

  /**
   * Points {@code decoder} at the last message of {@code codec}, whose last fields may be absent.
   */
  static TreeKeyDecoder wrapKey(FeedCodec codec, TreeKeyDecoder decoder) {
    return codec.wrapDecoder(decoder, TreeKeyDecoder.unverifiedNsEncodingOffset());
  }

  /** Returns an immutable copy of a result of {@link #wrapKey}, in which an absent field is 0. */
  static TreeKeyDecoder copyKey(TreeKeyDecoder key) {
    var buffer = new UnsafeBuffer(new byte[TreeKeyDecoder.BLOCK_LENGTH]);
    buffer.putBytes(
        0, key.buffer(), key.offset(), Math.min(key.limit() - key.offset(), buffer.capacity()));
    return new TreeKeyDecoder().wrap(buffer, 0, buffer.capacity(), TreeKeyDecoder.SCHEMA_VERSION);
  }

  /** Returns the heap memory of an entry of old history, which has its own ciphertext. */
  long getHeapBytes() {
    return (long) requireCiphertext().totalLength() + OVERHEAD_BYTES;
  }

  boolean isComplete() {
    return key != null && ciphertext != null;
  }

  TreeKeyDecoder requireKey() {
    return Objects.requireNonNull(key);
  }

  Ciphertext requireCiphertext() {
    return Objects.requireNonNull(ciphertext);
  }
}
