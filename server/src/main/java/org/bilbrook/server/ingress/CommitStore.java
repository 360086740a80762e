package org.bilbrook.server.ingress;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.bilbrook.log.storage.CommitCheckpoint;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last commit that the workers of an ingress have seen across its restarts. The ingress
 * does not depend on its disk: only {@link #syncDisk} uses it, and may fail or hang.
 */
public final class CommitStore {
  static final long SYNC_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A copy of the replicas' disks can precede a restore or a forced recovery. */
  private static final int MAX_EPOCH_COUNT = 16;

  private final AtomicReference<CommitCheckpoint> latest =
      new AtomicReference<>(CommitCheckpoint.NONE);
  private volatile List<CommitCheckpoint> earlierCommits = List.of();

  /** In the order in which the epochs began. */
  private volatile List<CommitCheckpoint> stored = List.of();

  private @Nullable Disk disk;
  private boolean isFailing;

  /**
   * Returns the last commit of {@code epoch} before the last start or change of epoch. Thread-safe.
   */
  CommitCheckpoint findEarlierCommit(long epoch) {
    return findCommit(earlierCommits, epoch);
  }

  /** Returns whether a commit of a later epoch than {@code epoch} is stored. Thread-safe. */
  boolean hasEpochEnded(long epoch) {
    List<CommitCheckpoint> commits = stored;
    return findCommit(commits, epoch).index() > 0 && commits.getLast().epoch() != epoch;
  }

  /** Thread-safe. */
  void recordCommit(CommitCheckpoint commit) {
    latest.accumulateAndGet(
        commit, (previous, next) -> next.supersedesCheckpoint(previous) ? next : previous);
  }

  /** Loads the earlier processes' commits if that is still due, and stores the latest one. */
  void syncDisk(Supplier<Disk> diskFactory) {
    try {
      if (disk == null) {
        Disk opened = diskFactory.get();
        stored = CommitCheckpoint.loadCheckpoints(opened);
        if (earlierCommits.isEmpty()) {
          earlierCommits = stored;
        }
        disk = opened;
      }
      CommitCheckpoint commit = Objects.requireNonNull(latest.get());
      if (commit.supersedesCheckpoint(findCommit(stored, commit.epoch()))) {
        storeCommit(disk, commit);
        isFailing = false;
      }
    } catch (RuntimeException e) {
      if (!isFailing) {
        IngressMonitor.LOG.warn(
            "Cannot keep the last commit in data_directory, so a rollback of every replica may go"
                + " unnoticed: {}",
            e.toString());
      }
      isFailing = true;
      disk = null;
    }
  }

  private void storeCommit(Disk target, CommitCheckpoint commit) {
    List<CommitCheckpoint> commits = new ArrayList<>(stored);
    int index = commits.indexOf(findCommit(commits, commit.epoch()));
    if (index >= 0) {
      commits.set(index, commit);
    } else {
      earlierCommits = stored;
      commits.add(commit);
    }
    if (commits.size() > MAX_EPOCH_COUNT) {
      commits.removeFirst();
    }
    CommitCheckpoint.storeCheckpoints(target, commits);
    stored = commits;
  }

  private static CommitCheckpoint findCommit(List<CommitCheckpoint> commits, long epoch) {
    for (int index = 0; index < commits.size(); index++) {
      if (commits.get(index).epoch() == epoch) {
        return commits.get(index);
      }
    }
    return CommitCheckpoint.NONE;
  }
}
