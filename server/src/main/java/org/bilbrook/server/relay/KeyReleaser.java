package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.VerifiedClock;
import org.jspecify.annotations.Nullable;

/**
 * Sends each key to a worker's live participants at its release time, and advances the release
 * position. A batch that is already late for everyone is skipped here, and goes out as backlog. The
 * plans of several batches overlap if a path compensation exceeds the batch interval.
 */
final class KeyReleaser {
  /** The thread polls instead of sleeping when a key is due within this time. */
  static final long POLLING_LEAD_NS = 200_000;

  private final WorkerContext context;
  private final ReleaseSettings settings;
  private final MarketClock marketClock;
  private final VerifiedClock verifiedClock;
  private final Spool spool;
  private final List<ParticipantSession> sessions;
  private final SendCapacity capacity;
  private final DataSender data;
  private final List<SendPlan> plans = new ArrayList<>();
  private final List<SendPlan> sparePlans = new ArrayList<>();
  private final MeanLag lag = new MeanLag();

  /** The first batch that is neither planned nor skipped. */
  private long nextBatchNumber = 1;

  /** The first batch whose send window is not known to have ended. */
  private long nextUnreleasedBatchNumber = 1;

  /** The part of market time that may be a jump of this host's clock, and makes no key due. */
  private long unverifiedNs;

  private long lastCommitTimeNs;
  private long keyWaitNs;
  private boolean isBusy;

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
    verifiedClock = new VerifiedClock(marketClock);
    data = new DataSender(context, spool, sessions, capacity);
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
    return isBusy;
  }

  /** Returns the time from the last {@link #doWork} until a planned or an overdue key is due. */
  long getWaitNs() {
    return Math.min(keyWaitNs, data.getBacklogWaitNs());
  }

  /** Records the keys that unfinished plans have sent. The releaser must not run afterwards. */
  void recordUnfinishedPlans() {
    plans.forEach(plan -> plan.finishPlan(context.recorder));
  }

  int doWork() {
    TreeKeyDecoder lastKey = spool.getKey(spool.getLastKeyBatchNumber());
    // The leader may share this host's clock, so only its verified time rules out a jump.
    lastCommitTimeNs = lastKey == null ? 0 : lastKey.commitTimeNs() - lastKey.unverifiedNs();
    long nowNs = readTimeNs();
    isBusy = false;
    keyWaitNs = Long.MAX_VALUE;
    if (!plans.isEmpty()
        && !plans.getFirst().hasStarted()
        && isOverdue(plans.getFirst().getKey(), nowNs)) {
      context.missedReleaseCount.incrementAndGet();
      finishFirstPlan(nowNs);
      return 1;
    }
    SpoolEntry entry = plans.isEmpty() ? findNextEntry(nowNs) : findOverlappingEntry();
    for (; entry != null; entry = findOverlappingEntry()) {
      data.finishRound(nextBatchNumber++);
      SendPlan plan = sparePlans.isEmpty() ? new SendPlan() : sparePlans.removeLast();
      context.results.prepareBatch(entry);
      plan.preparePlan(entry, sessions, spool.getReleasedBatchNumber());
      plans.add(plan);
      nowNs = readTimeNs();
    }
    advanceReleasePosition(nowNs);
    return plans.isEmpty() ? data.sendNext(nextBatchNumber, Long.MAX_VALUE) : sendDueKeys(nowNs);
  }

  /** Returns market time, and updates {@link #unverifiedNs}. */
  private long readTimeNs() {
    long nowNs = marketClock.getTimeNs();
    unverifiedNs = verifiedClock.updateOmittedNs(nowNs, lastCommitTimeNs);
    return nowNs;
  }

  /** Returns the next batch if its first key can be due before the next planned key. */
  private @Nullable SpoolEntry findOverlappingEntry() {
    SpoolEntry entry = spool.getCompleteEntry(nextBatchNumber);
    if (entry == null || !marketClock.isSynchronized()) {
      return null;
    }
    TreeKeyDecoder key = entry.requireKey();
    long earliestTimeNs = getEarliestTimeNs(key);
    // A key takes a session's earlier batches with it, which must not precede their own limit.
    return earliestTimeNs >= getEarliestTimeNs(plans.getLast().getKey())
            && plans.getFirst().hasNext()
            && earliestTimeNs < getNextSendTimeNs(plans.getFirst())
        ? entry
        : null;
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
      } else if (nextBatchNumber <= leaderBatchNumber || isOverdue(key, nowNs)) {
        context.missedReleaseCount.incrementAndGet();
        finishBatch(key, nowNs);
        nextBatchNumber++;
      } else {
        return entry.isComplete() && marketClock.isSynchronized() ? entry : null;
      }
    }
    return null;
  }

  private boolean isOverdue(TreeKeyDecoder key, long nowNs) {
    return marketClock.isSynchronized()
        && nowNs > getWindowEndNs(key) + settings.spreadTargetNs() + marketClock.getBoundNs();
  }

  /** Sends the due keys of all plans in the order of their times. */
  private int sendDueKeys(long startNs) {
    long nowNs = startNs;
    int workCount = 0;
    while (!plans.isEmpty()) {
      SendPlan first = plans.getFirst();
      if (!first.hasNext()) {
        finishFirstPlan(nowNs);
        workCount++;
        continue;
      }
      long batchNumber = first.getKey().batchNumber();
      boolean isImmediate = settings.trustedHold() || batchNumber <= spool.getLeaderBatchNumber();
      SendPlan plan = isImmediate ? first : selectEarliestPlan();
      long waitNs = plan.getKey().releaseTimeNs() + getNextOffsetNs(plan) - (nowNs - unverifiedNs);
      if (waitNs > 0 && !isImmediate) {
        // Overlapping plans may never all end, so other work runs after each one.
        isBusy = first.hasStarted() && workCount == 0;
        keyWaitNs = waitNs;
        return workCount + data.sendNext(batchNumber, waitNs) + (waitNs < POLLING_LEAD_NS ? 1 : 0);
      }
      if (plan.sendNextKey(nowNs)) {
        long endNs = readTimeNs();
        capacity.recordKey(endNs - nowNs);
        nowNs = endNs;
      }
    }
    return workCount;
  }

  private SendPlan selectEarliestPlan() {
    SendPlan earliest = plans.getFirst();
    for (int index = 1; index < plans.size(); index++) {
      SendPlan plan = plans.get(index);
      if (plan.hasNext() && getNextSendTimeNs(plan) < getNextSendTimeNs(earliest)) {
        earliest = plan;
      }
    }
    return earliest;
  }

  private long getNextSendTimeNs(SendPlan plan) {
    return plan.getKey().releaseTimeNs() + getNextOffsetNs(plan);
  }

  private long getNextOffsetNs(SendPlan plan) {
    // The late mark relies on this limit, also before the leader learns of a larger compensation.
    long minOffsetNs = marketClock.getBoundNs() - plan.getKey().maxLeadNs();
    return Math.max(minOffsetNs, context.getClockMarginNs() + plan.getNextOffsetNs());
  }

  private void finishFirstPlan(long nowNs) {
    SendPlan plan = plans.removeFirst();
    plan.finishPlan(context.recorder);
    finishBatch(plan.getKey(), nowNs);
    sparePlans.add(plan);
  }

  private void finishBatch(TreeKeyDecoder key, long nowNs) {
    // The margin counts without participants too, or they would return to a relay that needs one.
    lag.addSample(
        Math.max(
            context.getClockMarginNs(),
            nowNs - ArrivalMeasurements.getDueTimeNs(key) - key.sendWindowNs()));
    context.spread.recordDuration(Math.max(0, nowNs - key.releaseTimeNs()));
    capacity.recordBatch(key.fullLength());
  }

  private void advanceReleasePosition(long nowNs) {
    nextUnreleasedBatchNumber =
        Math.max(nextUnreleasedBatchNumber, nextBatchNumber - Spool.MAX_BATCH_COUNT);
    long endBatchNumber =
        plans.isEmpty() ? nextBatchNumber : plans.getFirst().getKey().batchNumber();
    while (nextUnreleasedBatchNumber < endBatchNumber && marketClock.isSynchronized()) {
      TreeKeyDecoder key = spool.getKey(nextUnreleasedBatchNumber);
      if (key != null) {
        if (nowNs - unverifiedNs - marketClock.getBoundNs() < getWindowEndNs(key)) {
          return;
        }
        if (!isOverdue(key, nowNs)) {
          spool.overdueWindows.recordRelease(key, context.node.getMonotonicTimeNs());
        }
        spool.advanceReleased(nextUnreleasedBatchNumber, key.hash());
      }
      nextUnreleasedBatchNumber++;
    }
  }

  private static long getEarliestTimeNs(TreeKeyDecoder key) {
    return key.releaseTimeNs() - key.maxLeadNs();
  }

  private static long getWindowEndNs(TreeKeyDecoder key) {
    return key.releaseTimeNs() + key.sendWindowNs();
  }
}
