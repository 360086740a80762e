package org.bilbrook.server.log.storage;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/**
 * Stores this replica's own snapshots, off the threads that handle records, and keeps the latest
 * two so that one damaged file does not lose the log.
 */
public final class SnapshotWriter implements Agent {
  private static final int RETAINED_SNAPSHOT_COUNT = 2;

  private final Disk disk;
  private final LogTail tail;
  private final ArrayDeque<Long> storedNumbers = new ArrayDeque<>();
  private volatile @Nullable Snapshot pending;
  private long lastStoredNumber = -1;

  public SnapshotWriter(Disk disk, LogTail tail) {
    this.disk = disk;
    this.tail = tail;
  }

  /** Requests that {@code snapshot} be stored, in place of any earlier one. Thread-safe. */
  public void submit(Snapshot snapshot) {
    pending = snapshot;
  }

  @Override
  public int doWork() {
    Snapshot snapshot = pending;
    long baseNumber = tail.getSnapshot().getSegmentNumber();
    // The segments that a snapshot covers must be complete on disk, including their gaps.
    if (snapshot == null
        || snapshot.getSegmentNumber() <= baseNumber
        || tail.getDurablePosition() <= snapshot.getSegmentNumber() * tail.getSegmentLength()) {
      return 0;
    }
    snapshot.store(disk);
    tail.adoptSnapshot(snapshot);
    if (baseNumber == lastStoredNumber) {
      storedNumbers.add(snapshot.getSegmentNumber());
    } else {
      // After a start or an installed snapshot, the directory has snapshots from other writers.
      storedNumbers.clear();
      Arrays.stream(LogFiles.selectSnapshotNumbers(disk.listNames())).forEach(storedNumbers::add);
    }
    lastStoredNumber = snapshot.getSegmentNumber();
    while (storedNumbers.size() > RETAINED_SNAPSHOT_COUNT) {
      disk.delete(LogFiles.getSnapshotName(storedNumbers.remove()));
    }
    return 1;
  }

  @Override
  public String roleName() {
    return "snapshot-writer";
  }
}
