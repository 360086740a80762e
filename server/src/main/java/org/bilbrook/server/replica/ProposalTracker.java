package org.bilbrook.server.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.server.replica.metrics.StageTimer;
import org.bilbrook.server.replica.metrics.StageTimer.Stage;

/**
 * Follows a leadership's entries from proposal through commit to release, times those stages, and
 * runs the actions that wait for an entry's release.
 */
final class ProposalTracker {
  private static final int MAX_UNRELEASED_ENTRY_COUNT = 4096;
  private static final int MEDIAN_STEP_DIVISOR = 64;

  /** A proposed entry, with the batch that must be released before its actions run. */
  private static final class Proposal {
    final long gateBatchNumber;
    final long historyHash;
    final boolean hasBatch;
    final List<Runnable> releaseActions;
    long stageStartNs;

    Proposal(
        long gateBatchNumber, long historyHash, boolean hasBatch, List<Runnable> releaseActions) {
      this.gateBatchNumber = gateBatchNumber;
      this.historyHash = historyHash;
      this.hasBatch = hasBatch;
      this.releaseActions = releaseActions;
    }
  }

  private final StageTimer stages;
  private final NanoClock clock;
  private final CommitDelayMeter commitDelays;
  private final int maxUncommittedCount;
  private final ArrayDeque<Proposal> uncommitted = new ArrayDeque<>();
  private final ArrayDeque<Proposal> unreleased = new ArrayDeque<>();
  private List<Runnable> releaseActions = new ArrayList<>();
  private long commitIndex;
  private long usualCommitNs;

  ProposalTracker(StageTimer stages, NanoClock clock, int maxUncommittedCount) {
    this.stages = stages;
    this.clock = clock;
    commitDelays = new CommitDelayMeter(clock.nanoTime());
    this.maxUncommittedCount = maxUncommittedCount;
  }

  /** Runs {@code action} once the next proposal is committed and released. */
  void addReleaseAction(Runnable action) {
    releaseActions.add(action);
  }

  boolean hasReleaseActions() {
    return !releaseActions.isEmpty();
  }

  boolean hasUncommittedEntries() {
    return !uncommitted.isEmpty();
  }

  boolean hasCapacity() {
    return uncommitted.size() < maxUncommittedCount
        && unreleased.size() < MAX_UNRELEASED_ENTRY_COUNT;
  }

  /** Returns a running median of the time that a batch takes to commit. */
  long getUsualCommitNs() {
    return usualCommitNs;
  }

  /** Returns the longest time from a slot's closure to its commit without a queue. */
  long computeCommitDelayNs() {
    return commitDelays.computeDelayNs(usualCommitNs);
  }

  /** Records that the leader has polled the log for commits. */
  void recordLogPoll(long nowNs) {
    commitDelays.recordPoll(nowNs);
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Adds an entry that is released with {@code gateBatchNumber}: its own batch or the last one. */
  void addProposal(long gateBatchNumber, long historyHash, boolean hasBatch) {
    uncommitted.add(new Proposal(gateBatchNumber, historyHash, hasBatch, releaseActions));
    releaseActions = new ArrayList<>();
  }

  /**
   * Returns the oldest uncommitted entry's history hash, if that is through {@code batchNumber}.
   */
  OptionalLong findOldestHash(long batchNumber) {
    Proposal oldest = uncommitted.element();
    return oldest.gateBatchNumber == batchNumber
        ? OptionalLong.of(oldest.historyHash)
        : OptionalLong.empty();
  }

  /** Records the stages that the last proposal's batch has passed. */
  void recordMerge(long windowNs, long mergeStartNs) {
    stages.recordDuration(Stage.WINDOW, windowNs);
    uncommitted.getLast().stageStartNs = mergeStartNs;
    finishStage(uncommitted.getLast(), Stage.MERGE);
  }

  /** Follows the commit of the oldest uncommitted entry. */
  void onEntryCommitted(long index) {
    commitIndex = index;
    unreleased.add(finishStage(uncommitted.remove(), Stage.COMMIT));
  }

  /** Runs the actions of the entries that are now released, and returns the entries' count. */
  int releaseEntries(long releasedBatchNumber) {
    int entryCount = 0;
    while (!unreleased.isEmpty() && unreleased.element().gateBatchNumber <= releasedBatchNumber) {
      finishStage(unreleased.remove(), Stage.RELEASE).releaseActions.forEach(Runnable::run);
      entryCount++;
    }
    return entryCount;
  }

  private Proposal finishStage(Proposal proposal, Stage stage) {
    if (proposal.hasBatch) {
      long nowNs = clock.nanoTime();
      stages.recordDuration(stage, nowNs - proposal.stageStartNs);
      if (stage == Stage.COMMIT) {
        long durationNs = nowNs - proposal.stageStartNs;
        commitDelays.recordCommit(durationNs, nowNs);
        long stepNs = usualCommitNs == 0 ? durationNs : usualCommitNs / MEDIAN_STEP_DIVISOR + 1;
        usualCommitNs += Math.clamp(durationNs - usualCommitNs, -stepNs, stepNs);
      }
      proposal.stageStartNs = nowNs;
    }
    return proposal;
  }
}
