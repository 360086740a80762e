package org.bilbrook.core.clock;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * One reading of a remote clock, bracketed by causality: it was taken at least {@code heldNs} after
 * the service sent {@code echoNs}, and before the service received the probe. Mutable and reused.
 *
 * <p>The encoding is embedded in versioned messages: five little-endian 64-bit integers (reading,
 * monotonic reading, echo, held time, reported bound), the 32-bit step count, and the 64-bit raw
 * monotonic time.
 */
public final class Probe {
  public static final int ENCODED_LENGTH = 52;

  /** Value of {@code echoNs} before the sender has received a service timestamp. */
  public static final long NO_ECHO = Long.MIN_VALUE;

  /** Value of {@code reportedBoundNs} for a clock that reports no error bound. */
  public static final long NO_BOUND = -1;

  /** Value of {@code rawMonotonicNs} for a sender that cannot read an unslewed clock. */
  public static final long NO_RAW_TIME = Long.MIN_VALUE;

  /** A host's raw clock and market time differ in rate by less than 2,000 ppm. */
  private static final int RATE_ERROR_DIVISOR = 500;

  private long readingNs;
  private long monotonicNs;
  private long echoNs = NO_ECHO;
  private long heldNs;
  private long reportedBoundNs = NO_BOUND;
  private int stepCount;
  private long rawMonotonicNs = NO_RAW_TIME;

  /** Sets a probe without raw time and returns it. The getters describe the parameters. */
  public Probe set(
      long readingNs,
      long monotonicNs,
      long echoNs,
      long heldNs,
      long reportedBoundNs,
      int stepCount) {
    this.readingNs = readingNs;
    this.monotonicNs = monotonicNs;
    this.echoNs = echoNs;
    this.heldNs = heldNs;
    this.reportedBoundNs = reportedBoundNs;
    this.stepCount = stepCount;
    return setRawMonotonicNs(NO_RAW_TIME);
  }

  public Probe setRawMonotonicNs(long rawMonotonicNs) {
    this.rawMonotonicNs = rawMonotonicNs;
    return this;
  }

  /** Writes {@link #ENCODED_LENGTH} bytes at {@code offset}. */
  public void encode(MutableDirectBuffer buffer, int offset) {
    buffer.putLong(offset, readingNs, LITTLE_ENDIAN);
    buffer.putLong(offset + 8, monotonicNs, LITTLE_ENDIAN);
    buffer.putLong(offset + 16, echoNs, LITTLE_ENDIAN);
    buffer.putLong(offset + 24, heldNs, LITTLE_ENDIAN);
    buffer.putLong(offset + 32, reportedBoundNs, LITTLE_ENDIAN);
    buffer.putInt(offset + 40, stepCount, LITTLE_ENDIAN);
    buffer.putLong(offset + 44, rawMonotonicNs, LITTLE_ENDIAN);
  }

  /** Reads {@link #ENCODED_LENGTH} bytes at {@code offset} and returns this probe. */
  public Probe decode(DirectBuffer buffer, int offset) {
    return set(
            buffer.getLong(offset, LITTLE_ENDIAN),
            buffer.getLong(offset + 8, LITTLE_ENDIAN),
            buffer.getLong(offset + 16, LITTLE_ENDIAN),
            buffer.getLong(offset + 24, LITTLE_ENDIAN),
            buffer.getLong(offset + 32, LITTLE_ENDIAN),
            buffer.getInt(offset + 40, LITTLE_ENDIAN))
        .setRawMonotonicNs(buffer.getLong(offset + 44, LITTLE_ENDIAN));
  }

  /**
   * Returns the latest market time at which this probe can have arrived. If {@code queueDelayNs}
   * would make the round trip negative, the kernel's clock is not this process's, and it is
   * ignored.
   *
   * @param readTimeNs the market time of the socket read
   * @param queueDelayNs the probe's time in the socket buffer, on the host's raw clock
   */
  public long computeArrivalTimeNs(long readTimeNs, long queueDelayNs) {
    long arrivalTimeNs = readTimeNs - queueDelayNs + queueDelayNs / RATE_ERROR_DIVISOR;
    return echoNs != NO_ECHO && arrivalTimeNs - echoNs >= heldNs ? arrivalTimeNs : readTimeNs;
  }

  /** Returns the reading of the clock that stamps orders, in epoch nanoseconds. */
  public long getReadingNs() {
    return readingNs;
  }

  /** Returns the sender's monotonic time at the reading. Its origin is arbitrary. */
  public long getMonotonicNs() {
    return monotonicNs;
  }

  /** Returns the sender's unslewed monotonic time at the reading, or {@link #NO_RAW_TIME}. */
  public long getRawMonotonicNs() {
    return rawMonotonicNs;
  }

  /** Returns the last service timestamp that the sender received, or {@link #NO_ECHO}. */
  public long getEchoNs() {
    return echoNs;
  }

  /**
   * Returns at most the time from the receipt of the echo to the reading: on the raw clock if the
   * probe has raw time, and otherwise on the monotonic clock.
   */
  public long getHeldNs() {
    return heldNs;
  }

  /** Returns the largest bound reported since the previous probe, or {@link #NO_BOUND}. */
  public long getReportedBoundNs() {
    return reportedBoundNs;
  }

  public void setReportedBoundNs(long reportedBoundNs) {
    this.reportedBoundNs = reportedBoundNs;
  }

  /** Returns a counter that changes whenever the clock is stepped. */
  public int getStepCount() {
    return stepCount;
  }
}
