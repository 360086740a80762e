package org.bilbrook.core.clock;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/**
 * The faults of a gateway's clock that a new session could not find again from its own probes. The
 * leader stores it in the log, so every version of the encoding must stay readable.
 *
 * @param refutationTimeNs the market time of the last reading outside a refuted report, or 0 if the
 *     report is trusted
 * @param backdatingExcessNs 0 unless the gateway is flagged for backdating
 * @param outlierNs the size of the recurring outliers among the readings, or 0
 * @param readingsPerOutlier the mean number of readings from one such outlier to the next
 */
public record ClockHistory(
    boolean isRefuted,
    boolean isNoisy,
    long refutationTimeNs,
    int backdatingExcessNs,
    int outlierNs,
    int readingsPerOutlier,
    KnownError knownError) {
  /** The history of a clock without a fault. */
  public static final ClockHistory NONE = createForStatus(ClockStatus.HEALTHY, 0);

  public static final int ENCODED_LENGTH = 46;

  private static final byte VERSION = 1;
  private static final int REFUTED_BIT = 1;
  private static final int NOISY_BIT = 2;
  private static final double MIN_MATERIAL_CHANGE_NS = 10_000;

  static ClockHistory createForStatus(ClockStatus status, int backdatingExcessNs) {
    return new ClockHistory(
        status == ClockStatus.BOUND_REFUTED,
        status == ClockStatus.HIGH_DEVIATION,
        0,
        backdatingExcessNs,
        0,
        0,
        KnownError.NONE);
  }

  /**
   * Returns whether a session that resumes from {@code other} would treat the clock differently.
   */
  public boolean differsMateriallyFrom(ClockHistory other) {
    return isRefuted != other.isRefuted
        || isNoisy != other.isNoisy
        || (!isRefuted && refutationTimeNs != other.refutationTimeNs)
        || isMaterialChange(backdatingExcessNs, other.backdatingExcessNs)
        || isMaterialChange(outlierNs, other.outlierNs)
        || isMaterialChange(knownError.errorNs(), other.knownError.errorNs())
        || isMaterialChange(knownError.asymmetryNs(), other.knownError.asymmetryNs())
        || isMaterialChange(knownError.halfRoundTripNs(), other.knownError.halfRoundTripNs());
  }

  /** Returns {@link #ENCODED_LENGTH} bytes. */
  public byte[] encode() {
    return ByteBuffer.allocate(ENCODED_LENGTH)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(VERSION)
        .put((byte) ((isRefuted ? REFUTED_BIT : 0) | (isNoisy ? NOISY_BIT : 0)))
        .putLong(refutationTimeNs)
        .putInt(backdatingExcessNs)
        .putInt(outlierNs)
        .putInt(readingsPerOutlier)
        .putDouble(knownError.errorNs())
        .putDouble(knownError.asymmetryNs())
        .putDouble(knownError.halfRoundTripNs())
        .array();
  }

  /** Decodes the result of {@link #encode()}; throws FormatException for other input. */
  public static ClockHistory decode(DirectBuffer buffer, int offset, int length) {
    ByteBuffer input =
        Encodings.readVersioned("clock history", buffer, offset, length, ENCODED_LENGTH, VERSION);
    int flags = input.get();
    return new ClockHistory(
        (flags & REFUTED_BIT) != 0,
        (flags & NOISY_BIT) != 0,
        input.getLong(),
        input.getInt(),
        input.getInt(),
        input.getInt(),
        new KnownError(input.getDouble(), input.getDouble(), input.getDouble()));
  }

  private static boolean isMaterialChange(double firstNs, double secondNs) {
    return Math.abs(firstNs - secondNs) >= MIN_MATERIAL_CHANGE_NS;
  }
}
