package org.bilbrook.tools.load;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.bilbrook.protocol.BatchCipher;

/**
 * SHA-256 for the simulated participants of one thread, computed once for each ciphertext however
 * far apart they are in the feed. A ciphertext is recognized by its authentication tag and its
 * CRC32C, which detects corruption but not forgery. See journal/peak-regression.md.
 */
final class CachingSha256 extends MessageDigest {
  private static final int SLOT_COUNT = 1 << 17;
  private static final int TAG_LENGTH = BatchCipher.TAG_LENGTH;
  private static final int SLOT_LENGTH = TAG_LENGTH + BatchCipher.DIGEST_LENGTH;

  private final MessageDigest sha256 = BatchCipher.createSha256();
  private final CRC32C crc = new CRC32C();
  private final long[] checksums = new long[SLOT_COUNT];
  private final byte[] slots = new byte[SLOT_COUNT * SLOT_LENGTH];
  private int slotOffset;

  CachingSha256() {
    super("SHA-256");
    Arrays.fill(checksums, -1);
  }

  /** Takes a whole ciphertext. */
  @Override
  protected void engineUpdate(byte[] input, int offset, int length) {
    crc.reset();
    crc.update(input, offset, length);
    int index = (int) (crc.getValue() % SLOT_COUNT);
    slotOffset = index * SLOT_LENGTH;
    int tagLength = Math.min(length, TAG_LENGTH);
    int tagOffset = offset + length - tagLength;
    if (checksums[index] != crc.getValue()
        || !Arrays.equals(
            input, tagOffset, offset + length, slots, slotOffset, slotOffset + tagLength)) {
      checksums[index] = crc.getValue();
      System.arraycopy(input, tagOffset, slots, slotOffset, tagLength);
      sha256.update(input, offset, length);
      System.arraycopy(
          sha256.digest(), 0, slots, slotOffset + TAG_LENGTH, BatchCipher.DIGEST_LENGTH);
    }
  }

  @Override
  protected void engineUpdate(byte input) {
    throw new UnsupportedOperationException("a ciphertext must be passed in one call");
  }

  @Override
  protected byte[] engineDigest() {
    return Arrays.copyOfRange(slots, slotOffset + TAG_LENGTH, slotOffset + SLOT_LENGTH);
  }

  @Override
  protected void engineReset() {}
}
