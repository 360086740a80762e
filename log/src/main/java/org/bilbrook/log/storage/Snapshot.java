package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The application state at the start of a segment, and the identity of the last record before it.
 * Snapshots lie on segment boundaries so that the history below one consists of whole files.
 */
public final class Snapshot {
  /** The start of every log. */
  public static final Snapshot INITIAL = new Snapshot(0, 0, LastRecord.NONE, new byte[0]);

  /** Ends the name of a stale segment, which the backfill verifies before it uses it. */
  public static final String UNVERIFIED_SUFFIX = ".unverified";

  private static final int FIXED_LENGTH = 8 * Long.BYTES + 2 * Integer.BYTES;
  private static final int MIN_CONFIGURATION_FORMAT_VERSION = 4;

  /**
   * The record that the next one must follow.
   *
   * @param logId the random identifier that all records of a log share
   * @param checksum the header checksum
   * @param configuration the last one up to this record; null if the log has none
   */
  public record LastRecord(
      long logId,
      long term,
      long position,
      long endPosition,
      int checksum,
      @Nullable LoggedConfiguration configuration) {
    static final LastRecord NONE = new LastRecord(0, 0, 0, 0, 0, null);
  }

  private final long segmentNumber;
  private final long firstStaleSegmentNumber;
  private final LastRecord lastRecord;
  private final byte[] state;

  /**
   * Creates a snapshot, which takes ownership of {@code state}.
   *
   * @param firstStaleSegmentNumber local segments from this one up to {@code segmentNumber} may
   *     hold uncommitted records, and must not be served
   */
  public Snapshot(
      long segmentNumber, long firstStaleSegmentNumber, LastRecord lastRecord, byte[] state) {
    this.segmentNumber = segmentNumber;
    this.firstStaleSegmentNumber = firstStaleSegmentNumber;
    this.lastRecord = lastRecord;
    this.state = state;
  }

  /** Returns the snapshot in {@code content}, or null if it fails its checksum. */
  public static @Nullable Snapshot decode(byte[] content) {
    ByteBuffer body = LogFiles.openContent("the snapshot", content);
    if (body == null) {
      return null;
    }
    long segmentNumber = body.getLong();
    long firstStaleSegmentNumber = body.getLong();
    var lastRecord =
        new LastRecord(
            body.getLong(),
            body.getLong(),
            body.getLong(),
            body.getLong(),
            body.getInt(),
            decodeConfiguration(body));
    byte[] state = new byte[body.remaining()];
    body.get(state);
    return new Snapshot(segmentNumber, firstStaleSegmentNumber, lastRecord, state);
  }

  public byte[] encode() {
    byte[] header = encodeHeader();
    byte[] content = Arrays.copyOf(header, header.length + state.length);
    System.arraycopy(state, 0, content, header.length, state.length);
    return content;
  }

  /** Returns all that precedes the state, which can have tens of mebibytes. */
  private byte[] encodeHeader() {
    LoggedConfiguration logged = lastRecord.configuration();
    byte[] configuration =
        logged == null
            ? new byte[0]
            : ConfigurationCodec.encodeConfiguration(logged.configuration());
    return LogFiles.finishContent(
        LogFiles.allocateContent(FIXED_LENGTH + configuration.length)
            .putLong(segmentNumber)
            .putLong(firstStaleSegmentNumber)
            .putLong(lastRecord.logId())
            .putLong(lastRecord.term())
            .putLong(lastRecord.position())
            .putLong(lastRecord.endPosition())
            .putInt(lastRecord.checksum())
            .putLong(logged == null ? 0 : logged.term())
            .putLong(logged == null ? 0 : logged.endPosition())
            .putInt(configuration.length)
            .put(configuration),
        state);
  }

  private static @Nullable LoggedConfiguration decodeConfiguration(ByteBuffer body) {
    int version = LogFiles.getFormatVersion(body);
    if (version < MIN_CONFIGURATION_FORMAT_VERSION) {
      // Versions 2 and 3 name the suspended replicas here. All replicas vote in such a log.
      body.position(body.position() + (version == 1 ? 0 : Integer.BYTES));
      return null;
    }
    long term = body.getLong();
    long endPosition = body.getLong();
    byte[] content = new byte[body.getInt()];
    body.get(content);
    return content.length == 0
        ? null
        : new LoggedConfiguration(
            term, endPosition, ConfigurationCodec.decodeConfiguration(content));
  }

  /** Returns the number of the first segment that the snapshot does not cover. */
  public long getSegmentNumber() {
    return segmentNumber;
  }

  long getFirstStaleSegmentNumber() {
    return firstStaleSegmentNumber;
  }

  public LastRecord getLastRecord() {
    return lastRecord;
  }

  /** Returns the position after the last covered record. */
  public long getEndPosition() {
    return lastRecord.endPosition();
  }

  /** Returns the application state, which the caller must not modify. */
  public byte[] getState() {
    return state;
  }

  Snapshot withFirstStaleSegmentNumber(long number) {
    return new Snapshot(segmentNumber, number, lastRecord, state);
  }

  /** Stores a snapshot of the records in {@code disk}, usually beside the previous one. */
  void storeAsOwn(Disk disk) {
    disk.replaceFile(LogFiles.SNAPSHOT_NAMES.get((int) (segmentNumber % 2)), encodeHeader(), state);
  }

  void storeAsInstalled(Disk disk) {
    synchronized (disk) { // Excludes deleteIfDamaged.
      disk.replaceFile(LogFiles.SNAPSHOT_NAMES.getLast(), encodeHeader(), state);
    }
  }

  static boolean isDamaged(Disk disk, String name) {
    return disk.hasFile(name) && LogFiles.loadBody(disk, name) == null;
  }

  static void deleteIfDamaged(Disk disk, String name) {
    synchronized (disk) {
      if (isDamaged(disk, name)) {
        disk.deleteFile(name);
      }
    }
  }

  /**
   * Removes the stale segments from the log, then clears the mark so that their replacements are
   * kept. The files are only renamed, since a commit may depend on this copy.
   */
  void deleteStaleSegments(Disk disk, Runnable progressListener) {
    if (firstStaleSegmentNumber < segmentNumber) {
      long[] numbers;
      synchronized (disk) { // Waits for a segment that SegmentAllocator is publishing.
        numbers = LogFiles.listSegmentNumbers(disk, firstStaleSegmentNumber, segmentNumber);
      }
      for (long number : numbers) {
        String name = LogFiles.getSegmentName(number);
        if (disk.hasFile(name + UNVERIFIED_SUFFIX)) {
          disk.deleteFile(name); // Allocated again after an interrupted installation.
        } else {
          disk.renameFile(name, name + UNVERIFIED_SUFFIX);
        }
        progressListener.run();
      }
      withFirstStaleSegmentNumber(segmentNumber).storeAsInstalled(disk);
    }
  }
}
