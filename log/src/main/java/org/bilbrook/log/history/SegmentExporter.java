package org.bilbrook.log.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LongSummaryStatistics;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.storage.ExportManifest;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentBuffer;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one segment at a time to the export directory. It has its own thread, so that a hung mount
 * delays no repair or backfill.
 */
public final class SegmentExporter implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentExporter.class);

  /** Marks a segment that a gap separates from the start of the export. No command reads it. */
  private static final String DETACHED_SUFFIX = ".detached";

  enum Result {
    EXPORTED,
    /** The local segment fails verification. */
    DAMAGED,
    FAILED
  }

  /**
   * One request.
   *
   * @param lastChecksum that of the segment's last record; empty if the next segment cannot tell
   */
  record Export(long segmentNumber, OptionalInt lastChecksum, CompletableFuture<Result> result) {}

  private final Disk disk;
  private final Supplier<Disk> exportDisk;
  private final String replicaName;
  private final int segmentLength;
  private final SegmentBuffer buffer;
  private volatile @Nullable Export latestExport;

  /** Creates an exporter; {@code exportDisk} opens the directory, which replicas may share. */
  public SegmentExporter(
      Disk disk, Supplier<Disk> exportDisk, String replicaName, int segmentLength) {
    this.disk = disk;
    this.exportDisk = exportDisk;
    this.segmentLength = segmentLength;
    this.replicaName = replicaName;
    buffer = new SegmentBuffer(segmentLength);
  }

  /** Starts an export, after the previous one has its result. Thread-safe. */
  Export startExport(long segmentNumber, OptionalInt lastChecksum) {
    var export = new Export(segmentNumber, lastChecksum, new CompletableFuture<>());
    latestExport = export;
    return export;
  }

  @Override
  public int doWork() {
    Export export = latestExport;
    if (export == null || export.result().isDone()) {
      return 0;
    }
    try {
      export.result().complete(exportSegment(export.segmentNumber(), export.lastChecksum()));
    } catch (UncheckedIOException e) {
      LOGGER.error("History maintenance failed and will be retried: {}", e.getMessage());
      export.result().complete(Result.FAILED);
    }
    return 1;
  }

  @Override
  public String roleName() {
    return "segment-exporter";
  }

  private Result exportSegment(long number, OptionalInt lastChecksum) {
    Disk target = exportDisk.get();
    OptionalInt expected = lastChecksum.isPresent() ? lastChecksum : readLastChecksum(disk, number);
    if (expected.isEmpty()) {
      return Result.DAMAGED;
    }
    // Another cluster may have a replica of this name. After a crash, the temporary file may be a
    // second link to the exported one.
    String temporaryName =
        replicaName + "-" + Integer.toHexString(expected.getAsInt()) + LogFiles.TEMPORARY_SUFFIX;
    target.deleteFile(temporaryName);
    boolean isDetached = isBelowGap(target, number);
    String name = isDetached ? getDetachedName(number) : LogFiles.getSegmentName(number);
    if (!target.hasFile(name)) {
      OptionalInt linkedChecksum = buffer.readPreviousChecksum(target, number + 1, segmentLength);
      if (linkedChecksum.isPresent() && !linkedChecksum.equals(expected)) {
        throw createConflictError(target, LogFiles.getSegmentName(number + 1));
      }
      if (!readLastChecksum(disk, number).equals(expected)) {
        return Result.DAMAGED;
      }
      buffer.writeFile(target, temporaryName);
      publishFile(target, temporaryName, name);
    } else {
      target.syncFile(name); // The operator may have copied it, and retention relies on it.
    }
    if (!readLastChecksum(target, name, number).equals(expected)) {
      // Another replica may have attached the file meanwhile.
      if (!isDetached || !readLastChecksum(target, number).equals(expected)) {
        throw createConflictError(target, name);
      }
    }
    if (!isDetached) {
      ExportManifest.addSegment(target, replicaName, number, expected.getAsInt());
      attachPredecessors(target, number);
    }
    return Result.EXPORTED;
  }

  /**
   * Returns whether a gap would separate segment {@code number} from all of the export, which
   * follows it. Either the operator has removed the segment, or this replica has the only copy.
   */
  private static boolean isBelowGap(Disk target, long number) {
    // The common cases need no listing of the directory.
    if (target.hasFile(LogFiles.getSegmentName(number))
        || (number > 0 && target.hasFile(LogFiles.getSegmentName(number - 1)))) {
      return false;
    }
    LongSummaryStatistics numbers = LogFiles.summarizeSegmentNumbers(target, Long.MAX_VALUE);
    return numbers.getCount() > 0 && numbers.getMin() > number + 1;
  }

  /** Adds to the export the detached segments whose checksums link them to {@code firstNumber}. */
  private void attachPredecessors(Disk target, long firstNumber) {
    for (long number = firstNumber - 1;
        number >= 0 && target.hasFile(getDetachedName(number));
        number--) {
      OptionalInt checksum = readLastChecksum(target, getDetachedName(number), number);
      if (checksum.isEmpty()
          || !checksum.equals(buffer.readPreviousChecksum(target, number + 1, segmentLength))) {
        return;
      }
      publishFile(target, getDetachedName(number), LogFiles.getSegmentName(number));
      ExportManifest.addSegment(target, replicaName, number, checksum.getAsInt());
    }
  }

  private static String getDetachedName(long number) {
    return LogFiles.getSegmentName(number) + DETACHED_SUFFIX;
  }

  private static UncheckedIOException createConflictError(Disk target, String name) {
    String message =
        ("%s in %s is damaged or from another history. Move it away if it is damaged; after a"
                + " restore or forced recovery, or for another cluster, use a new export_directory")
            .formatted(name, target);
    return new UncheckedIOException(message, new IOException(message));
  }

  /** Keeps a file of that name that has appeared during the copy. */
  private static void publishFile(Disk target, String temporaryName, String name) {
    try {
      target.renameIfAbsent(temporaryName, name);
    } catch (UncheckedIOException e) {
      // Mounts of object stores have no hard links. Any other cause recurs in the rename.
      if (!target.hasFile(name)) {
        target.renameFile(temporaryName, name);
      }
    }
    target.deleteFile(temporaryName);
  }

  private OptionalInt readLastChecksum(Disk source, long number) {
    return readLastChecksum(source, LogFiles.getSegmentName(number), number);
  }

  private OptionalInt readLastChecksum(Disk source, String name, long number) {
    return buffer.readFile(source, name, 0, segmentLength)
        ? buffer.findLastChecksum(number)
        : OptionalInt.empty();
  }
}
