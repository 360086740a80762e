package org.bilbrook.server.ingress;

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

  private final AtomicReference<CommitCheckpoint> latest =
      new AtomicReference<>(CommitCheckpoint.NONE);
  private volatile CommitCheckpoint loaded = CommitCheckpoint.NONE;
  private CommitCheckpoint stored = CommitCheckpoint.NONE;
  private @Nullable Disk disk;
  private boolean isFailing;

  /** Returns the commit that an earlier process stored, once it is loaded. Thread-safe. */
  CommitCheckpoint getLoadedCommit() {
    return loaded;
  }

  /** Thread-safe. */
  void recordCommit(CommitCheckpoint commit) {
    latest.accumulateAndGet(
        commit, (previous, next) -> next.supersedesCheckpoint(previous) ? next : previous);
  }

  /** Loads the earlier process's commit if that is still due, and stores the latest one. */
  void syncDisk(Supplier<Disk> diskFactory) {
    try {
      if (disk == null) {
        Disk opened = diskFactory.get();
        CommitCheckpoint commit = CommitCheckpoint.loadCheckpoint(opened);
        stored = commit;
        if (loaded.equals(CommitCheckpoint.NONE)) {
          loaded = commit;
        }
        disk = opened;
      }
      CommitCheckpoint commit = Objects.requireNonNull(latest.get());
      if (commit.supersedesCheckpoint(stored)) {
        commit.storeCheckpoint(disk);
        stored = commit;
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
}
