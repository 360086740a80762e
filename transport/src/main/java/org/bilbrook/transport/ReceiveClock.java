package org.bilbrook.transport;

import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;

/**
 * Gives each socket read of one network a receive time, and remembers when the data of the last
 * read arrived in the kernel.
 */
public final class ReceiveClock {
  /** Value of {@code timestampNs} for data that the kernel has not stamped. */
  public static final long NO_TIMESTAMP = Long.MIN_VALUE;

  private final NanoClock clock;
  private final TimestampConverter converter;
  private boolean isTimestamping;
  private long lastReceiveTimeNs;
  private long timestampNs = NO_TIMESTAMP;

  /** {@code realTimeClock} is the clock of the kernel's timestamps. */
  public ReceiveClock(NanoClock clock, EpochNanoClock realTimeClock) {
    this.clock = clock;
    converter = new TimestampConverter(realTimeClock::nanoTime, clock);
  }

  /** Makes the readers that are created later request timestamps. */
  public void enableTimestamps() {
    isTimestamping = true;
    converter.sampleClocks();
  }

  public boolean isTimestamping() {
    return isTimestamping;
  }

  /** Returns the receive time of the read that has just ended. */
  public long recordRead() {
    timestampNs = NO_TIMESTAMP;
    lastReceiveTimeNs = isTimestamping ? converter.sampleClocks() : clock.nanoTime();
    return lastReceiveTimeNs;
  }

  /** Sets the kernel's timestamp of the part of the last read that is delivered next. */
  public void setTimestampNs(long timestampNs) {
    this.timestampNs = timestampNs;
  }

  /** Implements {@link Network#getArrivalTimeNs}. */
  public long getArrivalTimeNs(long receiveTimeNs) {
    return timestampNs == NO_TIMESTAMP || receiveTimeNs != lastReceiveTimeNs
        ? receiveTimeNs
        : converter.convertTimestamp(timestampNs, receiveTimeNs);
  }
}
