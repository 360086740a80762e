package org.bilbrook.server.relay;

import java.util.List;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.time.MarketClock;
import org.jspecify.annotations.Nullable;

/**
 * Sends each key to a worker's live participants at its release time, and advances the release
 * position. A batch that is already late for everyone is skipped here, and goes out as backlog.
 */
final class KeyReleaser {
  /** The thread polls instead of sleeping when a key is due within this time. */
  private static final long POLLING_LEAD_NS = 200_000;

  private final WorkerContext context;
  private final ReleaseSettings settings;
  private final MarketClock marketClock;
  private final Spool spool;
  private final List<ParticipantSession> sessions;
  private final SendCapacity capacity;
  private final DataSender data;
  private final SendPlan plan = new SendPlan();
  private final MeanLag lag = new MeanLag();
  private @Nullable SpoolEntry plannedEntry;
  private long nextBatchNumber = 1;

  /** The first batch whose send window is not known to have ended. */
  private long nextUnreleasedBatchNumber = 1;

  KeyReleaser(
      WorkerContext context,
      Spool spool,
      List<ParticipantSession> sessions,
      SendCapacity capacity) {
    this.context = context;
    this.spool = spool;
    this.sessions = sessions;
    this.capacity = capacity;
    settings = context.node.settings();
    marketClock = context.node.marketClock();
    data = new DataSender(context.node, spool, sessions, capacity);
  }

  Spool getSpool() {
    return spool;
  }

  /** Returns the mean time by which batches overran their send windows since the last call. */
  long takeLagNs() {
    return lag.takeMeanNs();
  }

  /** Returns whether a key is being sent, so that other work should wait. */
  boolean isBusy() {
    return plannedEntry != null && plan.hasStarted();
  }

  int doWork() {
    long nowNs = marketClock.getTimeNs();
    if (plannedEntry == null) {
      SpoolEntry entry = findNextEntry(nowNs);
      if (entry != null) {
        data.finishRound(nextBatchNumber);
        plan.preparePlan(entry.requireKey(), sessions, spool.getReleasedBatchNumber());
        plannedEntry = entry;
        nowNs = marketClock.getTimeNs();
      }
    }
    advanceReleasePosition(nowNs);
    return plannedEntry == null
        ? data.sendNext(nextBatchNumber, Long.MAX_VALUE)
        : sendDueKeys(plannedEntry, nowNs);
  }

  /** Skips the batches that have no key or are overdue, and returns the next if it is complete. */
  private @Nullable SpoolEntry findNextEntry(long nowNs) {
    long leaderBatchNumber = spool.getLeaderBatchNumber();
    long lastBatchNumber = Math.max(leaderBatchNumber, spool.getLastKeyBatchNumber());
    nextBatchNumber = Math.max(nextBatchNumber, lastBatchNumber - Spool.MAX_BATCH_COUNT);
    while (nextBatchNumber <= lastBatchNumber) {
      SpoolEntry entry = spool.getEntry(nextBatchNumber);
      TreeKeyDecoder key = entry == null ? null : entry.key();
      if (entry == null || key == null || key.releaseTimeNs() == 0) {
        nextBatchNumber++;
      } else if (nextBatchNumber <= leaderBatchNumber
          || (marketClock.isSynchronized()
              && nowNs
                  > getWindowEndNs(key) + settings.spreadTargetNs() + marketClock.getBoundNs())) {
        context.missedReleaseCount.incrementAndGet();
        finishBatch(entry, nowNs);
      } else {
        return entry.isComplete() && marketClock.isSynchronized() ? entry : null;
      }
    }
    return null;
  }

  private int sendDueKeys(SpoolEntry entry, long startNs) {
    TreeKeyDecoder key = entry.requireKey();
    boolean isImmediate =
        settings.trustedHold() || entry.batchNumber() <= spool.getLeaderBatchNumber();
    long windowStartNs = key.releaseTimeNs() + context.getClockMarginNs();
    long nowNs = startNs;
    while (plan.hasNext()) {
      long waitNs = windowStartNs + plan.getNextOffsetNs() - nowNs;
      if (waitNs > 0 && !isImmediate) {
        // Plans leave no gap if the path compensation exceeds the batch interval.
        return (plan.hasStarted()
                ? data.sendBacklogWithin(waitNs)
                : data.sendNext(nextBatchNumber, waitNs))
            + (waitNs < POLLING_LEAD_NS ? 1 : 0);
      }
      if (!plan.hasStarted()) {
        context.recorder.startBatch(key.batchNumber(), key.releaseTimeNs());
      }
      nowNs = sendKey(entry, plan.takeNext(), nowNs);
    }
    if (plan.hasStarted()) {
      context.recorder.finishBatch();
    }
    plannedEntry = null;
    finishBatch(entry, nowNs);
    return 1;
  }

  /** Returns the market time after the write. */
  private long sendKey(SpoolEntry entry, ParticipantSession session, long nowNs) {
    if (!session.stream.sendDueBatch(entry, nowNs, session.plannedCompensationNs)) {
      return nowNs;
    }
    session.writer.flush();
    context.recorder.addDelivery(
        session, nowNs - entry.requireKey().releaseTimeNs(), session.writer.wasLastKeyLate());
    long endNs = marketClock.getTimeNs();
    capacity.recordKey(endNs - nowNs);
    return endNs;
  }

  private void finishBatch(SpoolEntry entry, long nowNs) {
    TreeKeyDecoder key = entry.requireKey();
    // The margin counts without participants too, or they would return to a relay that needs one.
    lag.addSample(
        Math.max(
            context.getClockMarginNs(),
            nowNs - ArrivalMeasurements.getDueTimeNs(key) - key.sendWindowNs()));
    context.spread.recordDuration(Math.max(0, nowNs - key.releaseTimeNs()));
    capacity.recordBatch(key.fullLength());
    nextBatchNumber++;
  }

  private void advanceReleasePosition(long nowNs) {
    nextUnreleasedBatchNumber =
        Math.max(nextUnreleasedBatchNumber, nextBatchNumber - Spool.MAX_BATCH_COUNT);
    while (nextUnreleasedBatchNumber < nextBatchNumber && marketClock.isSynchronized()) {
      TreeKeyDecoder key = spool.getKey(nextUnreleasedBatchNumber);
      if (key != null) {
        if (nowNs - marketClock.getBoundNs() < getWindowEndNs(key)) {
          return;
        }
        spool.advanceReleased(nextUnreleasedBatchNumber);
      }
      nextUnreleasedBatchNumber++;
    }
  }

  private static long getWindowEndNs(TreeKeyDecoder key) {
    return key.releaseTimeNs() + key.sendWindowNs();
  }
}
