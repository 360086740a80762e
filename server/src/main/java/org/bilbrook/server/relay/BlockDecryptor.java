package org.bilbrook.server.relay;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates and decrypts parts of a {@link Ciphertext}. A result is valid until the next call.
 */
final class BlockDecryptor {
  private final BatchCipher cipher = new BatchCipher();
  private final ExpandableArrayBuffer input = new ExpandableArrayBuffer();
  private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
  private final UnsafeBuffer plaintext = new UnsafeBuffer();
  private final byte[] key = new byte[BatchCipher.KEY_LENGTH];
  private final byte[] actualDigest = new byte[BatchCipher.DIGEST_LENGTH];
  private final byte[] expectedDigest = new byte[BatchCipher.DIGEST_LENGTH];

  /** Returns null if they were altered. No firm has their key, so the tag authenticates them. */
  @Nullable DirectBuffer decryptPrivateResults(SpoolEntry entry) {
    Ciphertext block = entry.requireCiphertext();
    int length = entry.requireKey().privateLength();
    if (length != block.getPrivateLength()) {
      return null;
    }
    if (length == 0) {
      return ResultList.NO_RECORDS;
    }
    input.putBytes(
        0,
        block.buffer(),
        block.offset() + block.totalLength() - BatchEncryptor.TRAILER_LENGTH - length,
        length);
    return decryptInput(entry, TreeKeyDecoder.privateKeyEncodingOffset(), length);
  }

  /** Returns null if it was altered. */
  @Nullable DirectBuffer decryptResultsBatch(SpoolEntry entry) {
    int length = entry.requireCiphertext().getLength(true);
    return hasExpectedDigest(entry, true, length)
        ? decryptInput(entry, TreeKeyDecoder.resultsKeyEncodingOffset(), length)
        : null;
  }

  /** Returns null if it was altered. */
  @Nullable DirectBuffer decryptFullBatch(SpoolEntry entry) {
    int length = entry.requireCiphertext().getLength(false);
    return hasExpectedDigest(entry, false, length)
        ? decryptInput(entry, TreeKeyDecoder.keyEncodingOffset(), length)
        : null;
  }

  /** Returns whether no part of the block was altered. */
  boolean isAuthentic(SpoolEntry entry) {
    Ciphertext block = entry.requireCiphertext();
    byte[] fullDigest = block.findFullDigest();
    return (fullDigest == null
            ? hasExpectedDigest(entry, false, block.getLength(false))
            : isExpectedDigest(entry, false, fullDigest))
        && hasExpectedDigest(entry, true, block.getLength(true))
        && decryptPrivateResults(entry) != null;
  }

  private boolean hasExpectedDigest(SpoolEntry entry, boolean isResultsOnly, int length) {
    Ciphertext block = entry.requireCiphertext();
    input.putBytes(0, block.buffer(), block.getOffset(isResultsOnly), length);
    cipher.computeDigest(input.byteArray(), length, actualDigest);
    return isExpectedDigest(entry, isResultsOnly, actualDigest);
  }

  private boolean isExpectedDigest(SpoolEntry entry, boolean isResultsOnly, byte[] digest) {
    entry
        .requireKey()
        .buffer()
        .getBytes(
            isResultsOnly
                ? TreeKeyDecoder.resultsDigestEncodingOffset()
                : TreeKeyDecoder.digestEncodingOffset(),
            expectedDigest);
    return Arrays.equals(expectedDigest, digest);
  }

  private @Nullable DirectBuffer decryptInput(SpoolEntry entry, int keyOffset, int length) {
    entry.requireKey().buffer().getBytes(keyOffset, key);
    output.checkLimit(length);
    if (!cipher.decryptBatch(key, input.byteArray(), length, output.byteArray())) {
      return null;
    }
    plaintext.wrap(output.byteArray(), 0, length - BatchCipher.TAG_LENGTH);
    return plaintext;
  }
}
