package org.bilbrook.core.clock;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/**
 * What a new session could not learn again about a gateway's clock from its own probes. The leader
 * stores it in the log, so every version of the encoding must stay readable.
 *
 * @param backdatingExcessNs 0 unless the gateway is flagged for backdating
 * @param backdatingMinShiftNs a lower bound of that backdating
 * @param outlierNs the size of the recurring outliers among the readings, or 0
 * @param readingsPerOutlier the mean number of readings from one such outlier to the next
 */
public record ClockHistory(
    boolean isRefuted,
    boolean isNoisy,
    int backdatingExcessNs,
    int backdatingMinShiftNs,
    int outlierNs,
    int readingsPerOutlier,
    KnownError knownError) {
  /** The history of a clock without a fault. */
  public static final ClockHistory NONE = createForStatus(ClockStatus.HEALTHY, 0);

  public static final int ENCODED_LENGTH = 42;

  private static final byte VERSION = 2;
  private static final int VERSION_1_LENGTH = 46;
  private static final int REFUTED_BIT = 1;
  private static final int NOISY_BIT = 2;
  private static final double MIN_MATERIAL_CHANGE_NS = 10_000;

  static ClockHistory createForStatus(ClockStatus status, int backdatingExcessNs) {
    return new ClockHistory(
        status == ClockStatus.BOUND_REFUTED,
        status == ClockStatus.HIGH_DEVIATION,
        backdatingExcessNs,
        backdatingExcessNs / 2,
        0,
        0,
        KnownError.NONE);
  }

  /**
   * Returns whether a session that resumes from {@code other} would treat the clock differently.
   */
  public boolean differsMateriallyFrom(ClockHistory other) {
    // A fit finds a small error again, and the wander of a good clock must not fill the log.
    boolean hasShift =
        Math.max(Math.abs(knownError.shiftNs()), Math.abs(other.knownError.shiftNs()))
            > ErrorModel.TYPICAL_ERROR_NS;
    return isRefuted != other.isRefuted
        || isNoisy != other.isNoisy
        || isMaterialChange(backdatingExcessNs, other.backdatingExcessNs)
        || isMaterialChange(backdatingMinShiftNs, other.backdatingMinShiftNs)
        || isMaterialChange(outlierNs, other.outlierNs)
        || (hasShift
            && (isMaterialChange(knownError.shiftNs(), other.knownError.shiftNs())
                || isMaterialChange(knownError.baselineNs(), other.knownError.baselineNs())
                || isMaterialChange(
                    knownError.halfRoundTripNs(), other.knownError.halfRoundTripNs())));
  }

  /** Returns {@link #ENCODED_LENGTH} bytes. */
  public byte[] encode() {
    return ByteBuffer.allocate(ENCODED_LENGTH)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(VERSION)
        .put((byte) ((isRefuted ? REFUTED_BIT : 0) | (isNoisy ? NOISY_BIT : 0)))
        .putInt(backdatingExcessNs)
        .putInt(backdatingMinShiftNs)
        .putInt(outlierNs)
        .putInt(readingsPerOutlier)
        .putDouble(knownError.shiftNs())
        .putDouble(knownError.baselineNs())
        .putDouble(knownError.halfRoundTripNs())
        .array();
  }

  /** Decodes the result of {@link #encode()}; throws FormatException for other input. */
  public static ClockHistory decode(DirectBuffer buffer, int offset, int length) {
    boolean isVersion1 = length > 0 && buffer.getByte(offset) == 1;
    ByteBuffer input =
        Encodings.readVersioned(
            "clock history",
            buffer,
            offset,
            length,
            isVersion1 ? VERSION_1_LENGTH : ENCODED_LENGTH,
            isVersion1 ? 1 : VERSION);
    int flags = input.get();
    // Version 1 has the time of the last refutation here.
    input.position(input.position() + (isVersion1 ? Long.BYTES : 0));
    int excessNs = input.getInt();
    return new ClockHistory(
        (flags & REFUTED_BIT) != 0,
        (flags & NOISY_BIT) != 0,
        excessNs,
        isVersion1 ? excessNs / 2 : input.getInt(),
        input.getInt(),
        input.getInt(),
        new KnownError(input.getDouble(), input.getDouble(), input.getDouble()));
  }

  private static boolean isMaterialChange(double firstNs, double secondNs) {
    return Math.abs(firstNs - secondNs) >= MIN_MATERIAL_CHANGE_NS;
  }
}
