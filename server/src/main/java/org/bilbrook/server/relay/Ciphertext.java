package org.bilbrook.server.relay;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.concurrent.atomic.AtomicReference;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.jspecify.annotations.Nullable;

/**
 * The encrypted batch, followed by its encrypted results and private results; see {@link
 * BatchEncryptor}.
 *
 * @param id distinguishes the proposals of one batch number; 0 if it was read from a log
 * @param arrivalTimeNs market time at which the relay had all of it
 * @param fullDigest of the full batch in {@code buffer}, as a {@link CiphertextTagger} computed it
 */
record Ciphertext(
    long id,
    DirectBuffer buffer,
    int offset,
    int fullLength,
    int totalLength,
    long arrivalTimeNs,
    AtomicReference<byte @Nullable []> fullDigest) {
  Ciphertext(
      long id,
      DirectBuffer buffer,
      int offset,
      int fullLength,
      int totalLength,
      long arrivalTimeNs) {
    this(id, buffer, offset, fullLength, totalLength, arrivalTimeNs, new AtomicReference<>());
  }

  /** Returns null until a worker has finished the digest. */
  byte @Nullable [] findFullDigest() {
    byte[] digest = fullDigest.get();
    return digest == null || digest.length == 0 ? null : digest;
  }

  /** Compares identities: a ciphertext that is fetched again has the same id, but other bytes. */
  @SuppressWarnings("ReferenceEquality")
  boolean isSameAs(@Nullable Ciphertext other) {
    return this == other;
  }

  int getOffset(boolean isResultsOnly) {
    return isResultsOnly ? offset + fullLength : offset;
  }

  int getLength(boolean isResultsOnly) {
    return isResultsOnly ? getResultsLength() - getPrivateLength() : fullLength;
  }

  /** Returns the length that the trailer states, which the key has yet to confirm. */
  int getPrivateLength() {
    int maxLength = getResultsLength();
    return maxLength == 0
        ? 0
        : Math.clamp(buffer.getInt(offset + fullLength + maxLength, LITTLE_ENDIAN), 0, maxLength);
  }

  private int getResultsLength() {
    return Math.max(0, totalLength - fullLength - BatchEncryptor.TRAILER_LENGTH);
  }

  /** Returns a copy at {@code targetOffset} of {@code target}. */
  Ciphertext copyTo(MutableDirectBuffer target, int targetOffset) {
    target.putBytes(targetOffset, buffer, offset, totalLength);
    return new Ciphertext(id, target, targetOffset, fullLength, totalLength, arrivalTimeNs);
  }
}
