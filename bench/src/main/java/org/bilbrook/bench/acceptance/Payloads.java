package org.bilbrook.bench.acceptance;

import java.nio.ByteOrder;
import org.agrona.MutableDirectBuffer;

/**
 * Payloads of 24 to 40 bytes that identify their order: the gateway sequence number, followed by
 * bytes that depend on it, the gateway and the seed.
 */
final class Payloads {
  static final int MAX_LENGTH = 40;
  private static final int MIN_LENGTH = 24;

  private Payloads() {}

  /** Fills {@code target} from offset 0, and returns the payload's length. */
  static int writePayload(
      MutableDirectBuffer target, long seed, int gatewayId, long gatewaySequence) {
    long hash = mixBits(mixBits(seed + gatewayId) + gatewaySequence);
    target.putLong(0, gatewaySequence, ByteOrder.LITTLE_ENDIAN);
    for (int offset = Long.BYTES; offset < MAX_LENGTH; offset += Long.BYTES) {
      target.putLong(offset, hash * (offset + 1), ByteOrder.LITTLE_ENDIAN);
    }
    return MIN_LENGTH + Math.floorMod(hash, MAX_LENGTH - MIN_LENGTH + 1);
  }

  /** The SplitMix64 output function, apart from the service's so that it can check the tie rule. */
  static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
