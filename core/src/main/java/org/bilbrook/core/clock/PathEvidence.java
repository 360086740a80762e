package org.bilbrook.core.clock;

import java.nio.ByteBuffer;

/**
 * What probes say about one gateway's clock and path together.
 *
 * @param baselineId identifies the baseline in a {@link MarketFit}, or is {@link #NO_BASELINE}
 * @param marketOffsetNs the market offset in force at the worker
 * @param maxWindowNs the worker's max_window
 * @param minOffsetNs the lowest current offset from market time that causality allows
 * @param maxOffsetNs the highest one
 * @param reportedBoundNs the current report, or infinity
 * @param baselineNs the long-run offset if both directions were equally fast, net of {@code
 *     commonOffsetNs}
 * @param baselineNoiseNs standard deviation of the baseline's error
 * @param halfRoundTripNs half the long-run round trip without queueing.
 * @param errorLimitNs the report at the baseline less the jitter's extent, or infinity
 * @param commonOffsetNs the slew that the gateways of the worker share
 * @param marketBoundNs the error bound of the worker's market time
 * @param shiftNs the clock's shift since the baseline
 * @param errorNs the error that is being corrected
 */
public record PathEvidence(
    int workerId,
    int firmId,
    long baselineId,
    long marketOffsetNs,
    long maxWindowNs,
    double minOffsetNs,
    double maxOffsetNs,
    double reportedBoundNs,
    double baselineNs,
    double baselineNoiseNs,
    double halfRoundTripNs,
    double errorLimitNs,
    double commonOffsetNs,
    double marketBoundNs,
    double shiftNs,
    double errorNs) {
  static final long NO_BASELINE = 0;
  static final int ENCODED_LENGTH = 120;

  /** Evidence of a gateway that has sent no probe. Its interval of offsets is empty. */
  public static final PathEvidence NONE =
      new PathEvidence(0, 0, NO_BASELINE, 0, 0, 1, -1, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  void encode(ByteBuffer output) {
    output
        .putInt(workerId)
        .putInt(firmId)
        .putLong(baselineId)
        .putLong(marketOffsetNs)
        .putLong(maxWindowNs)
        .putDouble(minOffsetNs)
        .putDouble(maxOffsetNs)
        .putDouble(reportedBoundNs)
        .putDouble(baselineNs)
        .putDouble(baselineNoiseNs)
        .putDouble(halfRoundTripNs)
        .putDouble(errorLimitNs)
        .putDouble(commonOffsetNs)
        .putDouble(marketBoundNs)
        .putDouble(shiftNs)
        .putDouble(errorNs);
  }

  static PathEvidence decode(ByteBuffer input) {
    return new PathEvidence(
        input.getInt(),
        input.getInt(),
        input.getLong(),
        input.getLong(),
        input.getLong(),
        input.getDouble(),
        input.getDouble(),
        input.getDouble(),
        input.getDouble(),
        input.getDouble(),
        input.getDouble(),
        input.getDouble(),
        input.getDouble(),
        input.getDouble(),
        input.getDouble(),
        input.getDouble());
  }
}
