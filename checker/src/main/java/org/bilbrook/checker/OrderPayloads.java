package org.bilbrook.checker;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Generates and verifies payloads. A payload is the SplitMix64 stream keyed by the gateway and the
 * order's index, so it is incompressible and the checker needs no copy of it.
 */
public final class OrderPayloads {
  private OrderPayloads() {}

  /**
   * Writes the payload at offset 0 of {@code buffer}, whose capacity must be at least {@code
   * length} rounded up to a multiple of 8.
   */
  public static void writePayload(
      int gatewayId, long orderIndex, MutableDirectBuffer buffer, int length) {
    long state = deriveKey(gatewayId, orderIndex);
    for (int index = 0; index < length; index += Long.BYTES) {
      state += SplitMix64.GOLDEN_GAMMA;
      buffer.putLong(index, SplitMix64.mixBits(state));
    }
  }

  /**
   * Returns whether {@code length} bytes at {@code offset} are the start of that order's stream.
   */
  public static boolean matchesPayload(
      int gatewayId, long orderIndex, DirectBuffer buffer, int offset, int length) {
    long state = deriveKey(gatewayId, orderIndex);
    long difference = 0;
    int index = 0;
    for (; index + Long.BYTES <= length; index += Long.BYTES) {
      state += SplitMix64.GOLDEN_GAMMA;
      difference |= buffer.getLong(offset + index) ^ SplitMix64.mixBits(state);
    }
    int tailLength = length - index;
    if (tailLength == 0) {
      return difference == 0;
    }
    long tail = 0;
    if (length >= Long.BYTES) {
      tail = buffer.getLong(offset + length - Long.BYTES) >>> (Long.SIZE - Byte.SIZE * tailLength);
    } else {
      for (int byteIndex = 0; byteIndex < tailLength; byteIndex++) {
        tail |= (buffer.getByte(offset + byteIndex) & 0xFFL) << (Byte.SIZE * byteIndex);
      }
    }
    long expectedTail = SplitMix64.mixBits(state + SplitMix64.GOLDEN_GAMMA);
    return difference == 0 && (tail ^ expectedTail) << (Long.SIZE - Byte.SIZE * tailLength) == 0;
  }

  private static long deriveKey(int gatewayId, long orderIndex) {
    return SplitMix64.mixBits(((long) gatewayId << 48) ^ orderIndex);
  }
}
