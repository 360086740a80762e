package org.bilbrook.log.storage;

import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.Agent;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the snapshots of this replica's own records, off the threads that handle records. */
public final class SnapshotWriter implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotWriter.class);

  private final Disk disk;
  private final LogTail tail;
  private volatile @Nullable Snapshot pending;
  private volatile boolean isScrubRequested;
  private final AtomicLong cycleCount = new AtomicLong();

  public SnapshotWriter(Disk disk, LogTail tail) {
    this.disk = disk;
    this.tail = tail;
  }

  /** Requests that {@code snapshot} be stored, in place of any earlier one. Thread-safe. */
  public synchronized void submitSnapshot(Snapshot snapshot) {
    Snapshot previous = pending;
    if (previous == null || snapshot.getSegmentNumber() > previous.getSegmentNumber()) {
      pending = snapshot;
    }
  }

  /** Requests that damaged or missing snapshot files be replaced. Thread-safe. */
  public void requestScrub() {
    isScrubRequested = true;
  }

  /** Returns a count that is constant while a write blocks this agent. Thread-safe. */
  public long getCycleCount() {
    return cycleCount.get();
  }

  @Override
  public int doWork() {
    cycleCount.incrementAndGet();
    Snapshot latest = tail.getSnapshot();
    if (isScrubRequested && tail.getDurablePosition() >= latest.getEndPosition()) {
      isScrubRequested = false;
      LogFiles.SNAPSHOT_NAMES.forEach(name -> repairFile(name, latest));
      repairMissingFile(latest);
    }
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

  private void repairMissingFile(Snapshot latest) {
    try {
      if (latest.getSegmentNumber() > 0
          && LogFiles.SNAPSHOT_NAMES.stream()
              .map(disk::readAll)
              .map(content -> content == null ? null : Snapshot.decode(content))
              .noneMatch(
                  stored ->
                      stored != null && stored.getSegmentNumber() >= latest.getSegmentNumber())) {
        LOGGER.error("The latest snapshot is missing from {}, and is replaced from memory", disk);
        latest.withFirstStaleSegmentNumber(latest.getSegmentNumber()).storeAsOwn(disk);
      }
    } catch (UncheckedIOException e) {
      LOGGER.error("The snapshots in {} are not scrubbed: {}", disk, e.getMessage());
    }
  }

  /** Stores the {@code latest} snapshot again before it deletes a file that may have held it. */
  private void repairFile(String name, Snapshot latest) {
    try {
      if (Snapshot.isDamaged(disk, name)) {
        LOGGER.error("{} in {} is damaged, and is replaced from memory", name, disk);
        latest.withFirstStaleSegmentNumber(latest.getSegmentNumber()).storeAsOwn(disk);
        Snapshot.deleteIfDamaged(disk, name);
      }
    } catch (UncheckedIOException e) {
      LOGGER.error("{} in {} is not scrubbed: {}", name, disk, e.getMessage());
    }
  }
}
