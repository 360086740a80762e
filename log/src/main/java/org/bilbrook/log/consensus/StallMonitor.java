package org.bilbrook.log.consensus;

import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogWriter;

/**
 * Watches the progress of the replica's writer, snapshots and application from the consensus
 * thread.
 */
final class StallMonitor {
  private final Consensus.Storage storage;
  private final long timeoutNs;
  private final StallDetector diskStall = new StallDetector();
  private final StallDetector diskIdleTime = new StallDetector();
  private final StallDetector snapshotStall = new StallDetector();
  private final StallDetector applicationStall = new StallDetector();

  StallMonitor(Consensus.Storage storage, long timeoutNs) {
    this.storage = storage;
    this.timeoutNs = timeoutNs;
  }

  void updateProgress(long nowNs) {
    LogWriter writer = storage.writer();
    LogTail tail = storage.tail();
    boolean hasPendingWrites = writer.hasPendingWrites();
    diskStall.updateProgress(nowNs, hasPendingWrites, writer.getWriteCount());
    diskIdleTime.updateProgress(nowNs, !hasPendingWrites, writer.getWriteCount());
    if (diskIdleTime.getStallNs() >= timeoutNs && writer.getDurableMetadata().isIntact()) {
      writer.requestProbe();
      storage.writerWakeup().run();
    }
    // A slow snapshot matters once the next one is due too, because the tail then fills. A snapshot
    // from the leader empties the tail, but does not end the stall.
    long snapshotNumber = tail.getSnapshot().getSegmentNumber();
    long coveredPosition =
        Math.min(storage.delivery().getDeliveredPosition(), tail.getDurablePosition());
    boolean isSnapshotOverdue =
        coveredPosition > (snapshotNumber + 2) * tail.getSegmentLength()
            || snapshotStall.getStallNs() > 0;
    snapshotStall.updateProgress(
        nowNs, isSnapshotOverdue, storage.snapshotWriter().getCycleCount());
    long pollCount = storage.delivery().getPollCount();
    applicationStall.updateProgress(nowNs, pollCount > 0, pollCount);
  }

  long getTimeoutNs() {
    return timeoutNs;
  }

  /**
   * Returns whether the application has started, and nothing has stalled for {@code durationNs}.
   */
  boolean hasProgressWithin(long durationNs) {
    return storage.delivery().getPollCount() > 0
        && Math.max(diskStall.getStallNs(), applicationStall.getStallNs()) < durationNs
        && !isSnapshotStalled();
  }

  boolean isDiskStalled() {
    return diskStall.getStallNs() >= timeoutNs;
  }

  boolean isSnapshotStalled() {
    return snapshotStall.getStallNs() >= timeoutNs;
  }

  boolean isApplicationStalled() {
    return applicationStall.getStallNs() >= timeoutNs;
  }

  /** Returns what has stalled; empty if nothing has. */
  String describeStall() {
    if (isDiskStalled() || isSnapshotStalled()) {
      return "a write to the disk has not completed within disk_timeout";
    }
    return isApplicationStalled() ? "the sequencer has not run within disk_timeout" : "";
  }
}
