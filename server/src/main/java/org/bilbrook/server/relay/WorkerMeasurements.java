package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.release.ReleaseSettings;

/**
 * The delays of one worker, from which the leader sets release times, and its counters.
 *
 * <p>Delays exclude the worker's own send windows, which the leader schedules and so knows. If they
 * were included, a late release would overlap the next batch, lengthen its measured delays, and
 * keep every following release late.
 */
final class WorkerMeasurements {
  private static final int ARRIVAL_COUNT = 256;
  private static final int WINDOW_COUNT = 8;
  private static final long DEGRADED_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ReleaseSettings settings;
  private final DelayTail keyDelay;
  private final DelayTail dataDelay;
  private final long[] arrivalIds = new long[ARRIVAL_COUNT];
  private final long[] arrivalTimesNs = new long[ARRIVAL_COUNT];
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

  /** Records a ciphertext's arrival. A duplicate from a second parent is ignored. */
  void recordCiphertextArrival(long ciphertextId, long nowNs) {
    int index = (int) (ciphertextId % ARRIVAL_COUNT);
    if (arrivalIds[index] != ciphertextId) {
      arrivalIds[index] = ciphertextId;
      arrivalTimesNs[index] = nowNs;
    }
  }

  /** Records that both the key and the ciphertext of a batch are in place, or overdue. */
  void recordReadiness(PendingKey key, long nowNs) {
    if (!settings.trustedHold()) {
      addDelay(keyDelay, key.commitTimeNs, key.arrivalTimeNs);
    }
    int index = (int) (key.ciphertextId % ARRIVAL_COUNT);
    if (arrivalIds[index] == key.ciphertextId) {
      addDelay(dataDelay, key.proposeTimeNs, arrivalTimesNs[index]);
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
    // So is that of a window beyond the target, and moving participants would only lengthen it.
    long maxLagNs = Math.max(settings.spreadTargetNs(), 2 * key.sendWindowNs);
    degradedUntilNs = lagNs > maxLagNs ? nowNs + DEGRADED_PERIOD_NS : 0;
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
