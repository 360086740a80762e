package org.bilbrook.client.feed;

import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable copy of one encrypted batch. Identifiers increase, across leaders too. */
public final class Ciphertext {
  private byte[] bytes = new byte[0];
  private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
  private long id;
  private int length;

  /** Prepares for {@code newLength} bytes, and returns the array to which to write them. */
  public byte[] reset(long newId, int newLength) {
    if (bytes.length < newLength) {
      bytes = new byte[BitUtil.findNextPositivePowerOfTwo(newLength)];
      buffer.wrap(bytes);
    }
    id = newId;
    length = newLength;
    return bytes;
  }

  public long getId() {
    return id;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getLength() {
    return length;
  }
}
