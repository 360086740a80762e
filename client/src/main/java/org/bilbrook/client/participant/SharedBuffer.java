package org.bilbrook.client.participant;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchCipher;

/** A copy of one ciphertext that is immutable while it has a reference. */
final class SharedBuffer {
  private byte[] bytes = new byte[0];
  private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
  private final byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];
  private long id;
  private int length;
  private boolean hasDigest;

  /** Maintained by the {@link SharedBufferPool}. */
  int referenceCount;

  void copyFrom(long newId, DirectBuffer source, int offset, int newLength) {
    if (bytes.length < newLength) {
      bytes = new byte[BitUtil.findNextPositivePowerOfTwo(newLength)];
      buffer.wrap(bytes);
    }
    id = newId;
    length = newLength;
    hasDigest = false;
    source.getBytes(offset, bytes, 0, newLength);
  }

  /** Compares every byte. Returns false if {@code source} wraps only a raw address. */
  boolean hasContent(DirectBuffer source, int offset, int sourceLength) {
    int start = source.wrapAdjustment() + offset;
    byte[] array = source.byteArray();
    if (array != null) {
      return Arrays.equals(bytes, 0, length, array, start, start + sourceLength);
    }
    ByteBuffer direct = source.byteBuffer();
    return direct != null
        && ByteBuffer.wrap(bytes, 0, length)
            .equals(direct.duplicate().limit(start + sourceLength).position(start));
  }

  /** Returns the digest of the content, which only the first call computes. */
  byte[] computeDigest(BatchCipher cipher) {
    if (!hasDigest) {
      cipher.computeDigest(bytes, length, digest);
      hasDigest = true;
    }
    return digest;
  }

  /** Returns the batch number. */
  long getId() {
    return id;
  }

  byte[] getBytes() {
    return bytes;
  }

  DirectBuffer getBuffer() {
    return buffer;
  }

  int getLength() {
    return length;
  }
}
