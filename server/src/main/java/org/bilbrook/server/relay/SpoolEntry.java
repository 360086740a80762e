package org.bilbrook.server.relay;

import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.jspecify.annotations.Nullable;

/**
 * What a relay has of one batch. Immutable; if both parts are present, they belong together.
 *
 * @param key wraps a buffer of its own, and is never wrapped again
 */
record SpoolEntry(long batchNumber, @Nullable TreeKeyDecoder key, @Nullable Ciphertext ciphertext) {
  /** Returns an immutable copy of {@code key}. */
  static TreeKeyDecoder copyKey(TreeKeyDecoder key) {
    var buffer = new UnsafeBuffer(new byte[TreeKeyDecoder.BLOCK_LENGTH]);
    buffer.putBytes(0, key.buffer(), key.offset(), buffer.capacity());
    return new TreeKeyDecoder().wrap(buffer, 0, buffer.capacity(), TreeKeyDecoder.SCHEMA_VERSION);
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
