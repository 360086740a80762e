package org.bilbrook.log.history;

import java.io.UncheckedIOException;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;
import org.bilbrook.log.RetentionState;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.SegmentBuffer;
import org.bilbrook.log.storage.SegmentReader;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which segments this replica holds, lacks or has found damaged. The public methods are
 * thread-safe; the others belong to the history thread.
 */
public final class History implements SegmentReader.Range {
  private static final Logger LOGGER = LoggerFactory.getLogger(History.class);

  private final Disk disk;
  private final LogTail tail;
  private final SegmentBuffer headerBuffer;
  private final NavigableSet<Long> damagedNumbers = new ConcurrentSkipListSet<>();

  /** The segments on disk that a gap separates from the first complete one. */
  private final NavigableSet<Long> olderNumbers = new TreeSet<>();

  /**
   * The undamaged segments that a snapshot installation set aside, until the backfill tries them.
   */
  private final NavigableSet<Long> unverifiedNumbers = new TreeSet<>();

  /** The tail's base when the directory was listed; an installed snapshot changes the base. */
  private volatile long listedBaseNumber = -1;

  private volatile long firstCompleteNumber;

  /** The start of this replica's copy of the log, once the backfill has ended. */
  private volatile long firstRetainedNumber;

  private volatile boolean isCurrent;
  private long presenceCheckNumber;
  private long unavailableNumber = -1;
  private RetentionState retention = RetentionState.INITIAL;
  private @Nullable SegmentBuffer buffer;

  public History(Disk disk, LogTail tail) {
    this.disk = disk;
    this.tail = tail;
    headerBuffer = new SegmentBuffer(disk.getBlockLength());
    firstRetainedNumber = LogFiles.loadFirstRetainedNumber(disk);
  }

  @Override
  public long getLogId() {
    return tail.getLogId();
  }

  @Override
  public long getFirstPosition() {
    return getFirstCompleteNumber() * tail.getSegmentLength();
  }

  @Override
  public long getLastPosition() {
    return isCurrent ? tail.getLastReadablePosition() : -1;
  }

  @Override
  public boolean isBackfilling() {
    return getFirstCompleteNumber() > firstRetainedNumber;
  }

  @Override
  public void reportDamage(long segmentNumber) {
    if (segmentNumber >= getFirstCompleteNumber() && damagedNumbers.add(segmentNumber)) {
      LOGGER.error(
          "{} in {} is damaged or missing, and will be fetched from another replica",
          LogFiles.getSegmentName(segmentNumber),
          disk);
    }
  }

  /**
   * Sets whether the other replicas have confirmed this log's epoch. Nothing is readable otherwise.
   */
  public void setCurrent(boolean isCurrent) {
    this.isCurrent = isCurrent;
  }

  /** Returns the highest segment that awaits repair, or -1. */
  public long getDamagedSegmentNumber() {
    Long number = damagedNumbers.floor(Long.MAX_VALUE);
    return number == null ? -1 : number;
  }

  /** Returns whether every retained segment is present and none is known to be damaged. */
  public boolean isComplete() {
    return damagedNumbers.isEmpty() && !isBackfilling();
  }

  /** Returns what is missing; empty if the history is complete. */
  public String describeDefect() {
    long damagedNumber = getDamagedSegmentNumber();
    if (damagedNumber >= 0) {
      return "repairing " + LogFiles.getSegmentName(damagedNumber);
    }
    long firstNumber = getFirstCompleteNumber();
    return firstNumber <= firstRetainedNumber
        ? ""
        : "backfilling history from " + LogFiles.getSegmentName(firstNumber - 1) + " downwards";
  }

  /** Lists the directory after a start or an installed snapshot; false until that is durable. */
  boolean refreshListing() {
    long baseNumber = tail.getBaseSegmentNumber();
    if (baseNumber == listedBaseNumber) {
      return true;
    }
    if (tail.isInstallingSnapshot()) {
      return false;
    }
    olderNumbers.clear();
    long firstNumber = LogFiles.findRunStart(disk, baseNumber);
    LogFiles.visitSegmentNumbers(disk, firstNumber, olderNumbers::add);
    unverifiedNumbers.clear();
    for (long number : UnverifiedSegments.listSegmentNumbers(disk)) {
      String name = LogFiles.getSegmentName(number) + Snapshot.UNVERIFIED_SUFFIX;
      if (getBuffer().readFile(disk, name, 0, tail.getSegmentLength())
          && getBuffer().findLastChecksum(number).isPresent()) {
        unverifiedNumbers.add(number);
      }
    }
    extendCompleteRange(firstNumber);
    listedBaseNumber = baseNumber;
    return true;
  }

  /** Returns false from a start or an installed snapshot until {@link #refreshListing} succeeds. */
  boolean isListed() {
    return tail.getBaseSegmentNumber() == listedBaseNumber;
  }

  /** Returns the first segment from which none is missing. */
  long getFirstCompleteNumber() {
    long baseNumber = tail.getBaseSegmentNumber();
    return baseNumber == listedBaseNumber ? firstCompleteNumber : baseNumber;
  }

  long getFirstRetainedNumber() {
    return firstRetainedNumber;
  }

  /** Returns the first segment that is not complete and covered by a durable snapshot. */
  long getEndNumber() {
    return tail.getSnapshot().getSegmentNumber();
  }

  /** Returns whether the file of this segment, if present, holds only committed records. */
  boolean isServable(long segmentNumber) {
    return segmentNumber < getEndNumber() && isListed() && !damagedNumbers.contains(segmentNumber);
  }

  /**
   * Returns the next segment to fetch, or -1. The newest comes first, because a segment is verified
   * against its successor.
   */
  long selectSegmentToFetch() {
    Long damagedNumber = damagedNumbers.lower(getEndNumber());
    long missingNumber = firstCompleteNumber > firstRetainedNumber ? firstCompleteNumber - 1 : -1;
    return damagedNumber == null ? missingNumber : Math.max(missingNumber, damagedNumber);
  }

  /** Records whether every peer has answered without an intact copy of the segment. */
  void reportFailedFetch(long segmentNumber, boolean isUnavailable) {
    unavailableNumber = isUnavailable ? segmentNumber : -1;
  }

  /** Ends the backfill at the first segment that {@code state} retains. */
  void applyRetention(RetentionState state) {
    if (state.lostNumber() > retention.lostNumber()) {
      LOGGER.warn(
          "The log records {} as lost on every replica",
          LogFiles.getSegmentName(state.lostNumber()));
      // Only a peer may have read the local copy so far. The failed repair verifies it.
      if (state.lostNumber() >= firstCompleteNumber) {
        damagedNumbers.add(state.lostNumber());
      }
    }
    retention = state;
    long number = Math.min(state.firstRetainedNumber(), firstCompleteNumber);
    if (number > firstRetainedNumber) {
      setFirstRetainedNumber(number);
    }
  }

  /** Returns whether the log no longer requires the segment on any replica. */
  boolean isReleased(long segmentNumber) {
    return segmentNumber < retention.firstRetainedNumber();
  }

  /** Returns the first segment that the log requires on every replica. */
  long getFirstUnreleasedNumber() {
    return retention.firstRetainedNumber();
  }

  /** Records that the backfill has used or rejected the unverified copy of a segment. */
  void removeUnverifiedSegment(long segmentNumber) {
    unverifiedNumbers.remove(segmentNumber);
  }

  /** Returns the last segment that the log records as lost, or -1. */
  long getLostNumber() {
    return retention.lostNumber();
  }

  /** Returns whether the complete segment is on disk, and not known to be damaged. */
  boolean hasIntactSegment(long segmentNumber) {
    return isServable(segmentNumber)
        && (segmentNumber >= firstCompleteNumber || olderNumbers.contains(segmentNumber));
  }

  RetentionReport createReport(long expiredNumber, long expiredAgeNs, long exportedNumber) {
    long firstNumber = retention.firstRetainedNumber();
    long intactNumber =
        Objects.requireNonNullElse(
            olderNumbers.ceiling(firstNumber), Math.max(firstNumber, firstCompleteNumber));
    while (damagedNumbers.contains(intactNumber)) {
      intactNumber++;
    }
    long blockingNumber = unavailableNumber == selectSegmentToFetch() ? unavailableNumber : -1;
    // The backfill can verify no file below a segment that no replica has.
    Long unverifiedNumber = unverifiedNumbers.ceiling(Math.max(firstNumber, blockingNumber));
    if (unverifiedNumber != null && unverifiedNumber < firstCompleteNumber) {
      intactNumber = Math.min(intactNumber, unverifiedNumber);
    }
    return new RetentionReport(
        expiredNumber,
        exportedNumber,
        firstRetainedNumber,
        getOldestNumber(),
        firstCompleteNumber,
        intactNumber,
        Objects.requireNonNullElse(damagedNumbers.ceiling(firstNumber), -1L),
        blockingNumber,
        expiredAgeNs);
  }

  /** Returns the checksum that ends a segment; empty, with the damage reported, if unknown. */
  OptionalInt findLastChecksum(long segmentNumber) {
    Snapshot snapshot = tail.getSnapshot();
    if (segmentNumber + 1 == snapshot.getSegmentNumber()) {
      return OptionalInt.of(snapshot.getLastRecord().checksum());
    }
    OptionalInt checksum =
        headerBuffer.readPreviousChecksum(disk, segmentNumber + 1, tail.getSegmentLength());
    if (checksum.isEmpty()) {
      reportDamage(segmentNumber + 1);
    }
    return checksum;
  }

  /**
   * Sets aside an older local segment unless it leads to the fetched one in the buffer. A replica
   * that missed a forced recovery may hold segments that are valid but no longer part of the log.
   */
  void checkPredecessor(long fetchedNumber) {
    long number = fetchedNumber - 1;
    if (!olderNumbers.contains(number)) {
      return;
    }
    int lastChecksum = getBuffer().getPreviousChecksum();
    if (!getBuffer().readSegment(disk, number, 0, tail.getSegmentLength())
        || !getBuffer().verifySegment(number, lastChecksum)) {
      rejectSegment(number, "is not part of the log");
      olderNumbers.remove(number);
    }
  }

  /**
   * Restarts this replica's copy of the log above a released segment that cannot be repaired. Its
   * file and the older segments stay on disk.
   */
  void abandonSegment(long segmentNumber) {
    if (segmentNumber >= firstCompleteNumber) {
      long firstNumber = firstCompleteNumber;
      setFirstRetainedNumber(segmentNumber + 1);
      LongStream.range(firstNumber, segmentNumber).forEach(olderNumbers::add);
      rejectSegment(segmentNumber, "is damaged, is not retained and cannot be repaired");
    }
  }

  /** Schedules the repair of a segment, or sets it aside if it is below a gap. */
  void reportExportDamage(long segmentNumber) {
    if (olderNumbers.contains(segmentNumber)) {
      rejectSegment(segmentNumber, "is damaged");
      olderNumbers.remove(segmentNumber);
    } else {
      reportDamage(segmentNumber);
    }
  }

  /** Reports damage if one more complete segment, in rotation, has lost its file. */
  void checkNextPresence() {
    presenceCheckNumber =
        (presenceCheckNumber > firstCompleteNumber ? presenceCheckNumber : getEndNumber()) - 1;
    if (presenceCheckNumber >= firstCompleteNumber
        && !disk.hasFile(LogFiles.getSegmentName(presenceCheckNumber))) {
      reportDamage(presenceCheckNumber);
    }
  }

  /** Records that a verified copy of the segment is now on disk. */
  void addSegment(long segmentNumber) {
    disk.syncFile(LogFiles.getSegmentName(segmentNumber)); // The operator may have copied it.
    damagedNumbers.remove(segmentNumber);
    if (segmentNumber == firstCompleteNumber - 1) {
      extendCompleteRange(segmentNumber);
    }
  }

  /** Durably discards the oldest segment; the caller removes its file. */
  void removeOldestSegment() {
    long number = getOldestNumber();
    if (number >= firstRetainedNumber) {
      setFirstRetainedNumber(number + 1);
    }
    olderNumbers.remove(number);
  }

  /** Replaces the retention file from memory, in case it is damaged. */
  void rewriteRetentionFile() {
    try {
      LogFiles.storeFirstRetainedNumber(disk, firstRetainedNumber);
    } catch (UncheckedIOException e) {
      LOGGER.error("The retention file in {} is not scrubbed: {}", disk, e.getMessage());
    }
  }

  /** Returns the lowest segment on disk. */
  long getOldestNumber() {
    return olderNumbers.isEmpty() ? firstCompleteNumber : olderNumbers.first();
  }

  /** Returns the buffer that one task at a time uses; allocated when first needed. */
  SegmentBuffer getBuffer() {
    if (buffer == null) {
      buffer = new SegmentBuffer(tail.getSegmentLength());
    }
    return buffer;
  }

  private void rejectSegment(long number, String problem) {
    String name = LogFiles.getSegmentName(number);
    LOGGER.error("{} in {} {}; it is renamed to {}.rejected", name, disk, problem, name);
    if (disk.hasFile(name)) {
      disk.renameFile(name, name + ".rejected");
    }
  }

  private void extendCompleteRange(long segmentNumber) {
    long number = segmentNumber;
    while (olderNumbers.remove(number - 1)) {
      number--;
    }
    firstCompleteNumber = number;
    // A restored file has closed a gap, or a crash has interrupted a deletion.
    if (number < firstRetainedNumber) {
      setFirstRetainedNumber(number);
    }
  }

  private void setFirstRetainedNumber(long segmentNumber) {
    LogFiles.storeFirstRetainedNumber(disk, segmentNumber);
    firstRetainedNumber = segmentNumber;
    firstCompleteNumber = Math.max(firstCompleteNumber, segmentNumber);
    damagedNumbers.headSet(segmentNumber).clear();
  }
}
