package org.bilbrook.server.relay;

import java.util.List;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.release.CiphertextFanout;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.SendCost;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.feed.FeedCodec;
import org.bilbrook.transport.feed.PooledQueue;

/**
 * Holds committed keys until their release time and sends them, and fills the time in between with
 * ciphertext. It also maintains the worker's released watermark.
 */
final class KeyReleaser {
  /** The thread polls instead of sleeping when a key is due within this time. */
  private static final long POLLING_LEAD_NS = 200_000;

  /** Bounds the queue while the clock is not synchronized; participants replay what is dropped. */
  private static final int MAX_PENDING_KEY_COUNT = 16_384;

  private final ReleaseSettings settings;
  private final MarketClock marketClock;
  private final CiphertextFanout fanout;
  private final List<ParticipantSession> sessions;
  private final ReleasedWatermark nodeWatermark;
  private final WorkerMeasurements measurements;
  private final DeliveryRecorder recorder;
  private final PooledQueue<PendingKey> keys = new PooledQueue<>(PendingKey::new);
  private final SendPlan plan = new SendPlan();
  private final SendCost sendCost = new SendCost();

  private boolean isPlanned;
  private long leaderBatchNumber = FeedCodec.UNKNOWN_BATCH_NUMBER;
  private long releasedBatchNumber = FeedCodec.UNKNOWN_BATCH_NUMBER;
  private long windowStartNs;
  private long sentBatchNumber = FeedCodec.UNKNOWN_BATCH_NUMBER;
  private long sentWindowEndNs;

  KeyReleaser(
      TreeNode node,
      CiphertextFanout fanout,
      List<ParticipantSession> sessions,
      ReleasedWatermark nodeWatermark,
      WorkerMeasurements measurements,
      DeliveryRecorder recorder) {
    this.settings = node.settings();
    this.marketClock = node.marketClock();
    this.fanout = fanout;
    this.sessions = sessions;
    this.nodeWatermark = nodeWatermark;
    this.measurements = measurements;
    this.recorder = recorder;
  }

  void addKey(TreeKeyDecoder message) {
    if (keys.getSize() < MAX_PENDING_KEY_COUNT) {
      keys.addLast().copyFrom(message, marketClock.getTimeNs());
    }
  }

  /** Records the watermark that came down the tree, behind all keys that it covers. */
  void setLeaderWatermark(long batchNumber) {
    leaderBatchNumber = Math.max(leaderBatchNumber, batchNumber);
    advanceWatermark(batchNumber);
  }

  /** Returns the watermark for child relays. */
  long getReleasedBatchNumber() {
    return releasedBatchNumber;
  }

  /** Returns the watermark for participants, who replay whatever it covers without a key. */
  long getSettledBatchNumber() {
    PendingKey first = keys.peekFirst();
    return first == null
        ? releasedBatchNumber
        : Math.min(releasedBatchNumber, first.batchNumber - 1);
  }

  long getSendCostNs() {
    return sendCost.getMeanNs();
  }

  /** Returns whether keys are being sent or about to be, so that other work should wait. */
  boolean isBusy() {
    return isPlanned && plan.hasStarted();
  }

  /** Sends all overdue batches before it returns, so that their keys can share one write. */
  int doWork() {
    int workCount = 0;
    int keyCount;
    do {
      keyCount = keys.getSize();
      workCount += sendNext();
    } while (keys.getSize() < keyCount && !keys.isEmpty());
    return workCount;
  }

  private int sendNext() {
    PendingKey key = keys.peekFirst();
    if (key == null && sentBatchNumber <= releasedBatchNumber) {
      return fanout.sendNext();
    }
    long nowNs = marketClock.getTimeNs();
    if (sentBatchNumber > releasedBatchNumber
        && marketClock.isSynchronized()
        && nowNs - marketClock.getBoundNs() >= sentWindowEndNs) {
      advanceWatermark(sentBatchNumber);
    }
    if (key == null) {
      return fanout.sendNext();
    }
    if (!isPlanned) {
      if (!isReady(key, nowNs)) {
        return sendCiphertext(key, nowNs);
      }
      measurements.recordReadiness(key, nowNs);
      plan.preparePlan(key, sessions);
      isPlanned = true;
    }
    return sendDueKeys(key, nowNs);
  }

  /**
   * A key waits for its ciphertext to be sent, or the order of the ciphertexts would decide who is
   * first, and overdue keys would starve the ciphertexts that they unlock. It waits only briefly
   * for a ciphertext that has not arrived. Without a synchronized clock it waits for the leader's
   * watermark.
   */
  private boolean isReady(PendingKey key, long nowNs) {
    if (!marketClock.isSynchronized()) {
      return key.batchNumber <= leaderBatchNumber;
    }
    return fanout.getLastSentId() >= key.ciphertextId
        || (fanout.getLastQueuedId() < key.ciphertextId
            && nowNs > key.releaseTimeNs + settings.spreadTargetNs());
  }

  /** Finishes the round of a due key at once: a starved thread has too few duty cycles for it. */
  private int sendCiphertext(PendingKey key, long nowNs) {
    int workCount = fanout.sendNext();
    while (nowNs >= key.releaseTimeNs && isCiphertextUnsent(key) && fanout.sendNext() > 0) {
      workCount++;
    }
    return workCount;
  }

  private boolean isCiphertextUnsent(PendingKey key) {
    return fanout.getLastSentId() < key.ciphertextId
        && fanout.getLastQueuedId() >= key.ciphertextId;
  }

  private int sendDueKeys(PendingKey key, long startNs) {
    boolean isImmediate = settings.trustedHold() || key.batchNumber <= leaderBatchNumber;
    long nowNs = startNs;
    while (plan.hasNext()) {
      long waitNs = key.releaseTimeNs + plan.getNextOffsetNs() - nowNs;
      if (waitNs > 0 && !isImmediate) {
        boolean hasTimeForData = !plan.hasStarted() && fanout.hasTimeToSend(waitNs);
        return (hasTimeForData ? fanout.sendNext() : 0) + (waitNs < POLLING_LEAD_NS ? 1 : 0);
      }
      if (!plan.hasStarted()) {
        recorder.startBatch(key);
        windowStartNs = nowNs;
      }
      nowNs = sendKey(key, plan.takeNext(), nowNs);
    }
    if (plan.hasStarted()) {
      recorder.finishBatch();
    }
    measurements.recordCompletion(key, plan.hasStarted() ? windowStartNs : nowNs, nowNs);
    sentBatchNumber = key.batchNumber;
    sentWindowEndNs = key.releaseTimeNs + key.sendWindowNs;
    keys.removeFirst();
    isPlanned = false;
    return 1;
  }

  /** Returns the market time after the write. */
  private long sendKey(PendingKey key, ParticipantSession session, long nowNs) {
    boolean isLate = session.queueKey(key, nowNs, measurements.isDegraded(nowNs));
    recorder.addDelivery(session, nowNs - key.releaseTimeNs, isLate);
    measurements.countDelivery(isLate);
    // In a backlog, the keys of all overdue batches share one write.
    PendingKey last = keys.peekLast();
    if (isLate && last != null && last.batchNumber != key.batchNumber) {
      return nowNs;
    }
    session.flushKeys();
    long endNs = marketClock.getTimeNs();
    sendCost.addSample(endNs - nowNs);
    return endNs;
  }

  private void advanceWatermark(long batchNumber) {
    releasedBatchNumber = Math.max(releasedBatchNumber, batchNumber);
    nodeWatermark.advanceTo(batchNumber);
  }
}
