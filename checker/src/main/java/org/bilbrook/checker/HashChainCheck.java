package org.bilbrook.checker;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.zip.CRC32;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.BatchView;

/**
 * Checks that the batches form one history: one epoch, and each batch naming the running hash of
 * its predecessor. It reads and hashes the bytes as docs/reference/feed-protocol.md specifies.
 */
final class HashChainCheck {
  private static final int FIRST_CHAINED_FORMAT_VERSION = 2;
  private static final int EPOCH_OFFSET = 56;
  private static final int PREVIOUS_HASH_OFFSET = 64;
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final ViolationLog violations;
  private final CRC32 checksum = new CRC32();
  private long nextBatchNumber = 1;
  private long expectedHash;
  private long expectedEpoch;
  private boolean hasEpoch;

  HashChainCheck(ViolationLog violations) {
    this.violations = violations;
  }

  void checkBatch(BatchView batch) {
    DirectBuffer buffer = batch.getBuffer();
    if (buffer.getInt(batch.getOffset(), LITTLE_ENDIAN) < FIRST_CHAINED_FORMAT_VERSION) {
      return;
    }
    long batchNumber = batch.getBatchNumber();
    long epoch = buffer.getLong(batch.getOffset() + EPOCH_OFFSET, LITTLE_ENDIAN);
    long previousHash = buffer.getLong(batch.getOffset() + PREVIOUS_HASH_OFFSET, LITTLE_ENDIAN);
    if (hasEpoch && epoch != expectedEpoch) {
      violations.addViolation(
          Violation.DIVERGENT,
          "batch %d has epoch %d, expected %d",
          batchNumber,
          epoch,
          expectedEpoch);
    }
    if (batchNumber == nextBatchNumber && previousHash != expectedHash) {
      violations.addDivergence(
          batchNumber - 1,
          "has the hash %x, but its successor names %x".formatted(expectedHash, previousHash));
    }
    hasEpoch = true;
    expectedEpoch = epoch;
    nextBatchNumber = batchNumber + 1;
    expectedHash = previousHash * HASH_MULTIPLIER + BatchDigest.computeChecksum(checksum, batch);
  }
}
