package org.bilbrook.log.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochClock;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentAllocator;
import org.bilbrook.log.storage.SegmentBuffer;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/** Deletes the oldest segments once they exceed the operator's limits, after exporting them. */
public final class Retention {
  private final LogSettings settings;
  private final EpochClock epochClock;
  private final @Nullable Supplier<Disk> exportDisk;
  private final String temporaryName;

  /**
   * Creates the policy.
   *
   * @param exportDisk opens the export directory, which replicas may share; null for no export
   */
  public Retention(
      LogSettings settings,
      EpochClock epochClock,
      @Nullable Supplier<Disk> exportDisk,
      String replicaName) {
    this.settings = settings;
    this.epochClock = epochClock;
    this.exportDisk = exportDisk;
    temporaryName = replicaName + LogFiles.TEMPORARY_SUFFIX;
  }

  /** Returns the task that removes the oldest segment, or null if it must stay. */
  @Nullable HistoryTask createTask(HistoryContext context) {
    History history = context.history();
    long number = history.getOldestNumber();
    // The last complete segment stays, because the previous snapshot needs it.
    if (number + 1 >= history.getEndNumber() || !isExpired(context, number)) {
      return null;
    }
    Disk target = exportDisk == null ? null : exportDisk.get();
    if (target == null || target.hasFile(LogFiles.getSegmentName(number))) {
      return _ -> {
        if (target != null) {
          checkExportedSegment(context, target, number);
        }
        deleteSegment(context, number);
        return HistoryTask.Progress.DONE;
      };
    }
    OptionalInt lastChecksum = history.findLastChecksum(number);
    if (lastChecksum.isEmpty() || !history.isServable(number)) {
      return null; // It is exported after the repair or backfill.
    }
    return new VerifyTask(
        context,
        number,
        lastChecksum.getAsInt(),
        () -> {
          history.getBuffer().storeSegment(target, temporaryName, number);
          deleteSegment(context, number);
        });
  }

  /** A file of that name may be from another cluster, or from before a restore. */
  private static void checkExportedSegment(HistoryContext context, Disk target, long number) {
    OptionalInt lastChecksum = context.history().findLastChecksum(number);
    SegmentBuffer buffer = context.history().getBuffer();
    boolean isCopy =
        buffer.readSegment(target, number, 0, context.segmentLength())
            && (lastChecksum.isEmpty() || buffer.verifySegment(number, lastChecksum.getAsInt()));
    if (!isCopy) {
      String message =
          "%s in %s is damaged or from another log; move it away, or use a new export_directory"
              .formatted(LogFiles.getSegmentName(number), target);
      throw new UncheckedIOException(message, new IOException(message));
    }
  }

  private boolean isExpired(HistoryContext context, long number) {
    long size = (context.history().getEndNumber() + 1 - number) * context.segmentLength();
    if (settings.retentionBytes() > 0 && size > settings.retentionBytes()) {
      return true;
    }
    return settings.retentionAgeNs() > 0
        && epochClock.time() - context.disk().getModifiedTimeMs(LogFiles.getSegmentName(number))
            > TimeUnit.NANOSECONDS.toMillis(settings.retentionAgeNs());
  }

  private static void deleteSegment(HistoryContext context, long number) {
    context.history().raiseFirstRetainedNumber(number + 1);
    SegmentAllocator.recycleSegment(context.disk(), number);
  }
}
