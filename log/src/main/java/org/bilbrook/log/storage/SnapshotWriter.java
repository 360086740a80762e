package org.bilbrook.log.storage;

import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.Agent;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/** Stores this replica's own snapshots, off the threads that handle records. */
public final class SnapshotWriter implements Agent {
  private final Disk disk;
  private final LogTail tail;
  private volatile @Nullable Snapshot pending;
  private final AtomicLong cycleCount = new AtomicLong();

  public SnapshotWriter(Disk disk, LogTail tail) {
    this.disk = disk;
    this.tail = tail;
  }

  /** Requests that {@code snapshot} be stored, in place of any earlier one. Thread-safe. */
  public void submitSnapshot(Snapshot snapshot) {
    pending = snapshot;
  }

  /** Returns a count that is constant while a write blocks this agent. Thread-safe. */
  public long getCycleCount() {
    return cycleCount.get();
  }

  @Override
  public int doWork() {
    cycleCount.incrementAndGet();
    Snapshot snapshot = pending;
    long baseNumber = tail.getSnapshot().getSegmentNumber();
    // The segments that a snapshot covers must be complete on disk, including their gaps.
    if (snapshot == null
        || snapshot.getSegmentNumber() <= baseNumber
        || tail.getDurablePosition() <= snapshot.getSegmentNumber() * tail.getSegmentLength()) {
      return 0;
    }
    // A failed write would end the replica, and with it the retention that frees the space.
    if (disk.getFreeBytes() < snapshot.getState().length + 2L * disk.getBlockLength()) {
      return 0;
    }
    snapshot.storeAsOwn(disk);
    tail.adoptSnapshot(snapshot);
    return 1;
  }

  @Override
  public String roleName() {
    return "snapshot-writer";
  }
}
