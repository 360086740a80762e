package org.bilbrook.tools.peer;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.bilbrook.checker.report.Report;

/**
 * Times each order from its scheduled time until every receiving thread has completed its message.
 * One thread adds the messages, and another records them.
 */
final class LatencyRecorder {
  /** The scheduled time, the gateway and the payload's length, as long as the service's record. */
  static final int ORDER_HEADER_LENGTH = 12;

  private static final int PAYLOAD_LENGTH_OFFSET = 10;
  private static final long MISSING_NS = TimeUnit.HOURS.toNanos(1);
  private static final int TYPE_ID = 1;

  private final Histogram latenciesNs = new Histogram(MISSING_NS, 3);
  private final RingBuffer messages = createRing(128 << 20);
  private final List<RingBuffer> completionTimes;
  private final NanoClock clock;
  private volatile long originNs;
  private int completedThreadCount;
  private long completionTimeNs = Long.MIN_VALUE;

  LatencyRecorder(int threadCount, NanoClock clock) {
    this.clock = clock;
    completionTimes = Stream.generate(() -> createRing(16 << 20)).limit(threadCount).toList();
    originNs = clock.nanoTime() + TimeUnit.DAYS.toNanos(365);
  }

  static void writeOrderHeader(
      MutableDirectBuffer buffer, int offset, long scheduledNs, int gatewayId, int payloadLength) {
    buffer.putLong(offset, scheduledNs);
    buffer.putShort(offset + Long.BYTES, (short) gatewayId);
    buffer.putShort(offset + PAYLOAD_LENGTH_OFFSET, (short) payloadLength);
  }

  void startWarmUp(long warmupNs) {
    originNs = clock.nanoTime() + warmupNs;
  }

  /** Returns the time since the end of the warm-up. No order is due before {@link #startWarmUp}. */
  long getScenarioTimeNs() {
    return clock.nanoTime() - originNs;
  }

  void addMessage(DirectBuffer orders, int offset, int length) {
    while (!messages.write(TYPE_ID, orders, offset, length)) {
      Thread.onSpinWait();
    }
  }

  void completeNextMessage(int threadIndex) {
    long timeNs = getScenarioTimeNs();
    RingBuffer ring = completionTimes.get(threadIndex);
    int index;
    while ((index = ring.tryClaim(TYPE_ID, Long.BYTES)) < 0) {
      Thread.onSpinWait();
    }
    ring.buffer().putLong(index, timeNs);
    ring.commit(index);
  }

  /** Records the next message if all threads have completed it, and returns the work count. */
  int recordNextMessage() {
    for (; completedThreadCount < completionTimes.size(); completedThreadCount++) {
      if (completionTimes
              .get(completedThreadCount)
              .read(
                  (_, buffer, offset, _) ->
                      completionTimeNs = Math.max(completionTimeNs, buffer.getLong(offset)),
                  1)
          == 0) {
        return 0;
      }
    }
    return messages.read(
        (_, buffer, offset, length) -> recordOrders(buffer, offset, offset + length), 1);
  }

  long getRecordedCount() {
    return latenciesNs.getTotalCount();
  }

  /** Counts those of {@code scheduledCount} orders that were not recorded as infinitely slow. */
  TrialResult createResult(double ordersPerSecond, long scheduledCount) {
    long missingCount = scheduledCount - getRecordedCount();
    latenciesNs.recordValueWithCount(MISSING_NS, missingCount);
    return new TrialResult(
        ordersPerSecond,
        getPercentileUs(50),
        getPercentileUs(99),
        getPercentileUs(99.9),
        0,
        missingCount == 0 ? TrialResult.Outcome.COMPLETE : TrialResult.Outcome.INCOMPLETE);
  }

  private void recordOrders(DirectBuffer buffer, int firstOffset, int limit) {
    for (int offset = firstOffset;
        offset < limit;
        offset += ORDER_HEADER_LENGTH + buffer.getShort(offset + PAYLOAD_LENGTH_OFFSET)) {
      long scheduledNs = buffer.getLong(offset);
      if (scheduledNs >= 0) {
        latenciesNs.recordValue(completionTimeNs - scheduledNs);
      }
    }
    completedThreadCount = 0;
  }

  private double getPercentileUs(double percentile) {
    long latencyNs = latenciesNs.getValueAtPercentile(percentile);
    return latencyNs >= MISSING_NS ? Report.INFINITE_US : latencyNs / 1e3;
  }

  private static RingBuffer createRing(int capacity) {
    return new OneToOneRingBuffer(
        new UnsafeBuffer(
            ByteBuffer.allocateDirect(capacity + RingBufferDescriptor.TRAILER_LENGTH)));
  }
}
