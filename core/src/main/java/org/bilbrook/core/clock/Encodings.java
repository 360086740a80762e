package org.bilbrook.core.clock;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;

/** Validation shared by this package's fixed-length, little-endian formats. */
final class Encodings {
  private Encodings() {}

  /** Checks the length and the leading version byte, and returns a copy of the remaining bytes. */
  static ByteBuffer readVersioned(
      String formatName,
      DirectBuffer buffer,
      int offset,
      int length,
      int expectedLength,
      byte expectedVersion) {
    if (length > 0 && buffer.getByte(offset) != expectedVersion) {
      throw new FormatException(
          formatName + " has version " + buffer.getByte(offset) + ", expected " + expectedVersion);
    }
    if (length != expectedLength) {
      throw new FormatException(
          formatName + " has length " + length + ", expected " + expectedLength);
    }
    byte[] bytes = new byte[length - 1];
    buffer.getBytes(offset + 1, bytes);
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
