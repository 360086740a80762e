package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.release.ReleaseSettings;

/** The delays of one worker, from which the leader sets release times, and its counters. */
final class WorkerMeasurements {
  private static final int SENT_TIME_COUNT = 256;
  private static final long DEGRADED_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ReleaseSettings settings;
  private final DelayTail keyDelay = new DelayTail();
  private final DelayTail dataDelay = new DelayTail();
  private final long[] sentIds = new long[SENT_TIME_COUNT];
  private final long[] sentTimesNs = new long[SENT_TIME_COUNT];
  private long degradedUntilNs;
  private long deliveryCount;
  private long lateDeliveryCount;
  private long missedReleaseCount;

  WorkerMeasurements(ReleaseSettings settings) {
    this.settings = settings;
  }

  void recordKeyArrival(PendingKey key, long nowNs) {
    if (!settings.trustedHold()) {
      addDelay(keyDelay, nowNs - key.commitTimeNs);
    }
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
    int index = (int) (key.ciphertextId % SENT_TIME_COUNT);
    if (sentIds[index] == key.ciphertextId) {
      addDelay(dataDelay, sentTimesNs[index] - key.proposeTimeNs);
    }
    missedReleaseCount += nowNs > key.releaseTimeNs ? 1 : 0;
  }

  /** Records that the key has gone to every participant. */
  void recordCompletion(PendingKey key, long nowNs) {
    if (settings.trustedHold()) {
      addDelay(keyDelay, nowNs - key.commitTimeNs);
    }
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
  private void addDelay(DelayTail tail, long delayNs) {
    if (delayNs <= settings.getMaxTreeDelayNs()) {
      tail.addSample(delayNs);
    }
  }
}
