package org.bilbrook.tools.acceptance;

import java.nio.ByteOrder;
import org.agrona.MutableDirectBuffer;

/**
 * Payloads that identify their order: the gateway sequence number, followed by bytes that depend on
 * it, the gateway's client and the seed. One in 256 has up to 1,024 bytes, and the others 24 to 40.
 */
final class Payloads {
  static final int MAX_LENGTH = 1024;
  private static final int MAX_SHORT_LENGTH = 40;
  private static final int MIN_LENGTH = 24;

  private Payloads() {}

  /** Fills {@code target} from offset 0, and returns the payload's length. */
  static int writePayload(
      MutableDirectBuffer target,
      long seed,
      int gatewayId,
      int instanceIndex,
      long gatewaySequence) {
    long hash = mixBits(mixBits(seed + gatewayId + ((long) instanceIndex << 32)) + gatewaySequence);
    int maxLength = hash >>> 56 == 0 ? MAX_LENGTH : MAX_SHORT_LENGTH;
    int length = MIN_LENGTH + Math.floorMod(hash, maxLength - MIN_LENGTH + 1);
    target.putLong(0, gatewaySequence, ByteOrder.LITTLE_ENDIAN);
    for (int offset = Long.BYTES; offset < length; offset += Long.BYTES) {
      target.putLong(offset, hash * (offset + 1), ByteOrder.LITTLE_ENDIAN);
    }
    return length;
  }

  /** The SplitMix64 output function, apart from the service's so that it can check the tie rule. */
  static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
