package org.bilbrook.core.clock;

import java.nio.ByteBuffer;

/**
 * What probes say about one gateway's clock offset and path asymmetry together.
 *
 * @param apparentOffsetNs clock minus market time if both directions were equally fast
 * @param halfRoundTripNs half the minimum round trip, which bounds the asymmetry
 * @param offsetLimitNs the reported bound less the jitter's extent, or {@link Probe#NO_BOUND}
 */
public record PathEvidence(long apparentOffsetNs, long halfRoundTripNs, long offsetLimitNs) {
  /** Evidence of a gateway that has sent no probe. */
  public static final PathEvidence NONE = new PathEvidence(0, 0, Probe.NO_BOUND);

  static final int ENCODED_LENGTH = 24;

  void encode(ByteBuffer output) {
    output.putLong(apparentOffsetNs).putLong(halfRoundTripNs).putLong(offsetLimitNs);
  }

  static PathEvidence decode(ByteBuffer input) {
    return new PathEvidence(input.getLong(), input.getLong(), input.getLong());
  }
}
