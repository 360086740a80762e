package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.release.ReleaseSettings;

/**
 * The delays of one worker, from which the leader sets release times, and its counters.
 *
 * <p>Delays exclude the worker's own send windows, which the leader schedules and so knows. If they
 * were included, a late release would overlap the next batch, lengthen its measured delays, and
 * keep every following release late.
 */
final class WorkerMeasurements {
  private static final int SENT_TIME_COUNT = 256;
  private static final int WINDOW_COUNT = 8;
  private static final long DEGRADED_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ReleaseSettings settings;
  private final DelayTail keyDelay;
  private final DelayTail dataDelay;
  private final long[] sentIds = new long[SENT_TIME_COUNT];
  private final long[] sentTimesNs = new long[SENT_TIME_COUNT];
  private final long[] windowStartsNs = new long[WINDOW_COUNT];
  private final long[] windowEndsNs = new long[WINDOW_COUNT];
  private int windowIndex;
  private long degradedUntilNs;
  private long deliveryCount;
  private long lateDeliveryCount;
  private long missedReleaseCount;

  WorkerMeasurements(ReleaseSettings settings) {
    this.settings = settings;
    keyDelay = new DelayTail(settings.spreadTargetNs() / 10);
    dataDelay = new DelayTail(settings.spreadTargetNs() / 10);
  }

  /** Records that the ciphertexts in {@code (previousId, lastId]} have gone to every subscriber. */
  void recordCiphertextsSent(long previousId, long lastId, long nowNs) {
    for (long id = Math.max(previousId, lastId - SENT_TIME_COUNT) + 1; id <= lastId; id++) {
      sentIds[(int) (id % SENT_TIME_COUNT)] = id;
      sentTimesNs[(int) (id % SENT_TIME_COUNT)] = nowNs;
    }
  }

  /** Records that both the key and the ciphertext of a batch are in place, or overdue. */
  void recordReadiness(PendingKey key, long nowNs) {
    if (!settings.trustedHold()) {
      addDelay(keyDelay, key.commitTimeNs, key.arrivalTimeNs);
    }
    int index = (int) (key.ciphertextId % SENT_TIME_COUNT);
    if (sentIds[index] == key.ciphertextId) {
      addDelay(dataDelay, key.proposeTimeNs, sentTimesNs[index]);
    }
    missedReleaseCount += nowNs > key.releaseTimeNs ? 1 : 0;
  }

  /** Records that the key has gone to every participant, in the time since {@code startNs}. */
  void recordCompletion(PendingKey key, long startNs, long nowNs) {
    if (settings.trustedHold()) {
      addDelay(keyDelay, key.commitTimeNs, nowNs);
    }
    windowIndex = (windowIndex + 1) % WINDOW_COUNT;
    windowStartsNs[windowIndex] = startNs;
    windowEndsNs[windowIndex] = nowNs;
    // Lateness that the leader's slow commit caused is the same on every relay.
    long lagNs = nowNs - Math.max(key.releaseTimeNs, key.commitTimeNs);
    degradedUntilNs = lagNs > settings.spreadTargetNs() ? nowNs + DEGRADED_PERIOD_NS : 0;
  }

  void countDelivery(boolean isLate) {
    deliveryCount++;
    lateDeliveryCount += isLate ? 1 : 0;
  }

  /** Returns whether this worker's own delay made the latest batch late. */
  boolean isDegraded(long nowNs) {
    return nowNs < degradedUntilNs;
  }

  long computeKeyDelayNs() {
    return keyDelay.computeTailNs();
  }

  long computeDataDelayNs() {
    return dataDelay.computeTailNs();
  }

  long getDeliveryCount() {
    return deliveryCount;
  }

  long getLateDeliveryCount() {
    return lateDeliveryCount;
  }

  long getMissedReleaseCount() {
    return missedReleaseCount;
  }

  /**
   * A delay for which the leader would never wait, such as a pause, says nothing about the next.
   */
  private void addDelay(DelayTail tail, long startNs, long endNs) {
    long delayNs = endNs - startNs;
    for (int i = 0; i < WINDOW_COUNT; i++) {
      delayNs -=
          Math.max(0, Math.min(endNs, windowEndsNs[i]) - Math.max(startNs, windowStartsNs[i]));
    }
    if (delayNs <= settings.getMaxTreeDelayNs()) {
      tail.addSample(delayNs);
    }
  }
}
