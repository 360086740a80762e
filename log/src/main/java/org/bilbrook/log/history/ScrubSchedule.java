package org.bilbrook.log.history;

import java.util.concurrent.TimeUnit;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.ScrubCheckpoint;
import org.bilbrook.transport.Disk;

/** Keeps the time and the progress of the daily scrub across restarts. */
final class ScrubSchedule {
  private static final long SCRUB_INTERVAL_NS = TimeUnit.DAYS.toNanos(1);
  private static final long STORE_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  private final Disk disk;
  private long nextScrubNs;
  private long nextStoreNs;
  private boolean isLoaded;

  /** The end of the segments that a scrub before the restart has left, or -1. */
  private long resumedEndNumber = -1;

  private long storedEndNumber = Long.MIN_VALUE;

  ScrubSchedule(Disk disk, long nowNs) {
    this.disk = disk;
    nextScrubNs = nowNs + SCRUB_INTERVAL_NS;
    nextStoreNs = nowNs + STORE_INTERVAL_NS;
  }

  boolean isScrubDue(long nowNs) {
    return resumedEndNumber >= 0 || nowNs - nextScrubNs >= 0;
  }

  /** Returns the end of the segments to verify: {@code endNumber}, unless a scrub is resumed. */
  long startScrub(long nowNs, long endNumber, boolean isRequested) {
    long number =
        isRequested || resumedEndNumber < 0 ? endNumber : Math.min(endNumber, resumedEndNumber);
    // The newer segments follow a resumed scrub, which may have been interrupted long ago.
    nextScrubNs = number == endNumber ? nowNs + SCRUB_INTERVAL_NS : nowNs;
    resumedEndNumber = -1;
    storedEndNumber = Long.MIN_VALUE;
    isLoaded = true;
    return number;
  }

  /** Stores {@link ScrubCheckpoint#endNumber} at intervals, if it has changed. */
  void recordProgress(long nowNs, long endNumber) {
    if (nowNs - nextStoreNs < 0) {
      return;
    }
    nextStoreNs = nowNs + STORE_INTERVAL_NS;
    if (!isLoaded) {
      loadSchedule(nowNs);
    }
    if (endNumber != storedEndNumber && !(endNumber < 0 && isScrubDue(nowNs))) {
      ScrubCheckpoint.storeCheckpoint(disk, endNumber);
      storedEndNumber = endNumber;
    }
  }

  /** Every start stores the metadata, whose modification time thus includes the downtime. */
  private void loadSchedule(long nowNs) {
    ScrubCheckpoint checkpoint = ScrubCheckpoint.loadCheckpoint(disk);
    if (checkpoint != null) {
      long ageMs = disk.getModifiedTimeMs(LogFiles.METADATA_NAME) - checkpoint.modifiedTimeMs();
      nextScrubNs =
          ageMs < 0 ? nowNs : nowNs + SCRUB_INTERVAL_NS - TimeUnit.MILLISECONDS.toNanos(ageMs);
      resumedEndNumber = checkpoint.endNumber();
      storedEndNumber = checkpoint.endNumber();
    }
    isLoaded = true;
  }
}
