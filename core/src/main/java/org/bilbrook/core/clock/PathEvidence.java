package org.bilbrook.core.clock;

import java.nio.ByteBuffer;

/**
 * What probes say about one gateway's clock offset and path asymmetry together.
 *
 * @param apparentOffsetNs clock minus market time if both directions were equally fast
 * @param noiseNs standard deviation of the apparent offset's error
 * @param halfRoundTripNs half the minimum round trip, which bounds the asymmetry
 * @param offsetLimitNs the reported bound less the jitter's extent, or {@link Probe#NO_BOUND}
 * @param asymmetryNs the part of the apparent offset that is attributed to this path
 */
public record PathEvidence(
    long apparentOffsetNs,
    long noiseNs,
    long halfRoundTripNs,
    long offsetLimitNs,
    long asymmetryNs) {
  /** Evidence of a gateway that has sent too few probes. */
  public static final PathEvidence NONE = new PathEvidence(0, 0, 0, Probe.NO_BOUND, 0);

  static final int ENCODED_LENGTH = 40;

  void encode(ByteBuffer output) {
    output
        .putLong(apparentOffsetNs)
        .putLong(noiseNs)
        .putLong(halfRoundTripNs)
        .putLong(offsetLimitNs)
        .putLong(asymmetryNs);
  }

  static PathEvidence decode(ByteBuffer input) {
    return new PathEvidence(
        input.getLong(), input.getLong(), input.getLong(), input.getLong(), input.getLong());
  }
}
