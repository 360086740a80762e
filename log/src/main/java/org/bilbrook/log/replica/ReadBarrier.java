package org.bilbrook.log.replica;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.MarkerState;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.transport.Disk;

/**
 * What a read of a log directory must include to hold every commit from before {@link #awaitMarker}
 * was called.
 *
 * @param markerPosition {@link MarkerState#NO_POSITION} if no leader has committed a marker
 */
public record ReadBarrier(SourceKind sourceKind, long markerPosition) {
  /** The barrier of a source that does not belong to a replica. */
  public static final ReadBarrier NONE = new ReadBarrier(SourceKind.COPY, MarkerState.NO_POSITION);

  /** What the directory is. */
  public enum SourceKind {
    RUNNING_REPLICA,
    STOPPED_REPLICA,
    /** A backup, an export or a recording. */
    COPY
  }

  /**
   * If a replica runs on {@code directory}, requests a marker, and waits up to {@code timeout}
   * until the files show it committed. The replica must be in another process, since closing a file
   * releases all of the process's POSIX locks on it.
   */
  public static ReadBarrier awaitMarker(Path directory, Duration timeout) throws IOException {
    Path lockPath = directory.resolve(DirectoryLock.FILE_NAME);
    if (Files.exists(lockPath)) {
      try (FileChannel lockFile = FileChannel.open(lockPath)) {
        if (DirectoryLock.REPLICA.isHeld(lockFile)) {
          return awaitStoredMarker(new MarkerClient(lockFile), new FileDisk(directory), timeout);
        }
      }
    }
    return LogDirectory.containsLog(directory) && !Metadata.load(new FileDisk(directory)).isBackup()
        ? new ReadBarrier(SourceKind.STOPPED_REPLICA, MarkerState.NO_POSITION)
        : NONE;
  }

  /**
   * Returns whether a read includes the marker, if one is required.
   *
   * @param lastPosition a position in the last committed record that was read
   */
  public boolean isSatisfiedBy(long lastPosition) {
    return sourceKind != SourceKind.RUNNING_REPLICA
        || (hasMarker() && lastPosition >= markerPosition);
  }

  /** Returns whether a running replica's files show the marker to be committed. */
  public boolean isSatisfiedBy(Disk disk, int segmentLength) {
    try {
      return hasMarker() && isSatisfiedBy(StoredRange.load(disk, segmentLength).getLastPosition());
    } catch (CorruptLogException e) {
      // A lagging replica has a gap after it installs a snapshot. The read reports lasting damage.
      return false;
    }
  }

  public boolean hasMarker() {
    return markerPosition != MarkerState.NO_POSITION;
  }

  private static ReadBarrier awaitStoredMarker(MarkerClient client, FileDisk disk, Duration timeout)
      throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      var barrier = new ReadBarrier(SourceKind.RUNNING_REPLICA, client.pollMarkerPosition());
      if (barrier.isSatisfiedBy(disk, LogFiles.SEGMENT_LENGTH)
          || System.nanoTime() - deadlineNs >= 0) {
        return barrier;
      }
      LockSupport.parkNanos(MarkerServer.POLL_INTERVAL_NS);
    }
  }
}
