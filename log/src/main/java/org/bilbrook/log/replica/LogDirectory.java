package org.bilbrook.log.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.collections.MutableBoolean;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.storage.FileDisk;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.log.storage.SegmentAllocator;
import org.bilbrook.log.storage.SegmentReader;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.control.ConfigurationRecordDecoder;

/** Operations on a replica's log directory that need no running replica. */
public final class LogDirectory {

  /** A log that commits nothing for this long counts as stopped. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(50);

  private LogDirectory() {}

  /** Returns whether a replica has created or received a log in {@code directory}. */
  public static boolean containsLog(Path directory) {
    return Files.exists(directory.resolve(LogFiles.METADATA_NAME));
  }

  /**
   * Creates the empty log of a new cluster; run once for each replica. A replica that starts on a
   * missing or empty directory instead counts as wiped.
   *
   * @throws IllegalArgumentException if {@code directory} already holds a log
   */
  public static void createLog(Path directory) {
    FileDisk disk = FileDisk.createDirectory(directory);
    if (containsLog(directory) || LogFiles.listSegmentNumbers(disk, 0, Long.MAX_VALUE).length > 0) {
      throw new IllegalArgumentException(
          directory + " already holds a log, so the cluster cannot be created again");
    }
    SegmentAllocator.createFirstSegment(disk, LogFiles.SEGMENT_LENGTH);
    Metadata.CREATED.store(disk);
  }

  /**
   * Returns a thread-safe factory of readers of the entries that are known to be committed. It does
   * not modify the directory, which may be a replica's, a backup or an export directory. Finding
   * the committed end reads the last segment, so several readers should share one factory.
   */
  public static Supplier<LogReader> createReaderFactory(Path directory) {
    StoredRange range = loadRange(directory, StoredRange::hasPartialRecord);
    return () -> openReader(directory, range);
  }

  /**
   * Inspects a directory like {@link #createReaderFactory}. The range has entries in doubt only if
   * no replica is committing them.
   */
  public static StoredRange loadRange(Path directory) {
    return loadRange(directory, range -> range.hasPartialRecord() || range.hasEntriesInDoubt());
  }

  /** Waits while {@code isUnsettled} holds, to tell a running log's end from a stopped one's. */
  private static StoredRange loadRange(Path directory, Predicate<StoredRange> isUnsettled) {
    StoredRange range = scanDirectory(directory);
    long initialPosition = range.getLastPosition();
    long deadlineNs = System.nanoTime() + COMMIT_TIMEOUT.toNanos();
    for (long delayNs = MIN_POLL_INTERVAL.toNanos();
        isUnsettled.test(range) && System.nanoTime() - deadlineNs < 0;
        delayNs *= 2) {
      LockSupport.parkNanos(Math.min(delayNs, deadlineNs - System.nanoTime()));
      range = scanDirectory(directory);
      if (range.getLastPosition() > initialPosition) {
        range = range.withoutUncommittedRecords();
      }
    }
    range.checkComplete();
    return range;
  }

  /** Ignores entries in doubt that change nothing, such as those of an idle or halted market. */
  private static StoredRange scanDirectory(Path directory) {
    StoredRange range = StoredRange.load(new FileDisk(directory), LogFiles.SEGMENT_LENGTH);
    if (range.hasPartialRecord() || !range.hasEntriesInDoubt()) {
      return range;
    }
    try (LogReader reader = openReader(directory, range.withEntriesInDoubt())) {
      for (long index = range.getLastPosition();
          reader.readEntry(index + 1);
          index = reader.getEntryIndex()) {
        if (hasOutcomesOrFirms(
            new EntryView().wrap(reader.getEntry(), 0, reader.getEntry().capacity()))) {
          return range;
        }
      }
    } catch (CorruptLogException e) {
      return range; // A new leader has overwritten them since the scan.
    }
    return range.withoutUncommittedRecords();
  }

  private static boolean hasOutcomesOrFirms(EntryView entry) {
    var hasFirms = new MutableBoolean();
    entry.visitControlRecords(
        (buffer, offset, length) ->
            hasFirms.value |=
                MessageSchema.CONTROL_RECORD.readTemplateId(buffer, offset, length)
                    == ConfigurationRecordDecoder.TEMPLATE_ID);
    return hasFirms.value
        || entry.getNextSequence() > entry.getFirstSequence()
        || entry.getControlOffset() > entry.getOutcomesOffset();
  }

  /** Opens a reader of a {@code range} of {@code directory}. */
  public static LogReader openReader(Path directory, StoredRange range) {
    return new SegmentReader(new FileDisk(directory), LogFiles.SEGMENT_LENGTH, range);
  }

  /** Returns the directory with the segments: {@code source}, or the log of a data directory. */
  public static Path findLogDirectory(Path source) {
    if (!Files.isDirectory(source)) {
      throw new IllegalArgumentException(source + " is not a directory");
    }
    Path nested = source.resolve("log");
    return Files.isDirectory(nested) ? nested : source;
  }

  /** Copies a replica's log, which may be running, to a new directory or an earlier backup. */
  public static LogCopier.Result createBackup(Path directory, Path backupDirectory) {
    return copyLog(directory, backupDirectory);
  }

  /**
   * Copies a backup to a replica's log directory.
   *
   * @throws IllegalArgumentException if {@code directory} already holds a log
   */
  public static LogCopier.Result restoreBackup(Path backupDirectory, Path directory) {
    if (containsLog(directory)) {
      throw new IllegalArgumentException(directory + " already holds a log; move it aside first");
    }
    return copyLog(backupDirectory, directory);
  }

  private static LogCopier.Result copyLog(Path source, Path target) {
    var sourceDisk = new FileDisk(source);
    StoredRange range = loadRange(source);
    FileDisk targetDisk = FileDisk.createDirectory(target);
    FileChannel lock = lockDirectory(target);
    try {
      return new LogCopier(sourceDisk, targetDisk, LogFiles.SEGMENT_LENGTH).copyLog(range);
    } finally {
      CloseHelper.close(lock);
    }
  }

  /**
   * Takes the lock that keeps a second writer out of an existing directory.
   *
   * @throws IllegalArgumentException if a replica is running on it
   */
  static FileChannel lockDirectory(Path directory) {
    try {
      FileChannel channel =
          FileChannel.open(
              directory.resolve(DirectoryLock.FILE_NAME),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE);
      if (DirectoryLock.WRITER.tryAcquireLock(channel) != null) {
        return channel;
      }
      channel.close();
      throw new IllegalArgumentException(directory + " is in use by a running replica");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock " + directory + ": " + e, e);
    }
  }
}
