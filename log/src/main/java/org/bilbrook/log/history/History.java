package org.bilbrook.log.history;

import java.io.UncheckedIOException;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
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

  /** The segments that were on disk below the first complete one when the directory was listed. */
  private final NavigableSet<Long> olderNumbers = new TreeSet<>();

  /** The tail's base when the directory was listed; an installed snapshot changes the base. */
  private volatile long listedBaseNumber = -1;

  private volatile long firstCompleteNumber;
  private volatile long firstRetainedNumber;
  private volatile boolean isCurrent;
  private long presenceCheckNumber;
  private long unavailableNumber = -1;
  private long maxPeerFirstRetainedNumber;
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
    if (tail.getDurablePosition() < tail.getFirstBoundary()) {
      return false;
    }
    olderNumbers.clear();
    long firstNumber =
        Math.max(
            LogFiles.findRunStart(disk, baseNumber), Math.min(firstRetainedNumber, baseNumber));
    LogFiles.visitSegmentNumbers(disk, firstNumber, olderNumbers::add);
    // A crash may have come between raising the first retained number and deleting the file.
    NavigableSet<Long> expiredNumbers = olderNumbers.headSet(firstRetainedNumber, false);
    expiredNumbers.forEach(number -> disk.deleteFile(LogFiles.getSegmentName(number)));
    expiredNumbers.clear();
    firstCompleteNumber = firstNumber;
    listedBaseNumber = baseNumber;
    return true;
  }

  boolean isCurrent() {
    return isCurrent;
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

  /** Records that no peer has an intact copy of the segment, and one has exported all below it. */
  void reportUnavailable(long segmentNumber) {
    unavailableNumber = segmentNumber;
  }

  /** Records that a peer has deleted, and so exported, every segment below this one. */
  void reportPeerFirstRetainedNumber(long segmentNumber) {
    maxPeerFirstRetainedNumber = Math.max(maxPeerFirstRetainedNumber, segmentNumber);
  }

  /** Returns whether a peer has reported a first retained number above {@code segmentNumber}. */
  boolean isDeletedOnPeer(long segmentNumber) {
    return segmentNumber < maxPeerFirstRetainedNumber;
  }

  /** Returns whether the backfill may still fetch a segment below the oldest one on disk. */
  boolean canBackfillAdvance() {
    // A snapshot that interrupts a backfill leaves the fetched segments between two gaps.
    if (!olderNumbers.isEmpty()) {
      return olderNumbers.first() > Math.max(firstRetainedNumber, maxPeerFirstRetainedNumber);
    }
    return isBackfilling() && unavailableNumber != firstCompleteNumber - 1;
  }

  /** Returns whether a segment in {@code [firstNumber, endNumber)} awaits repair. */
  boolean hasDamage(long firstNumber, long endNumber) {
    Long damagedNumber = damagedNumbers.ceiling(firstNumber);
    return damagedNumber != null && damagedNumber < endNumber;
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

  /** Discards the oldest segment, which is damaged, and keeps its file for the operator. */
  void abandonOldestSegment() {
    long number = getOldestNumber();
    rejectSegment(number, "is damaged, has expired and cannot be repaired");
    raiseFirstRetainedNumber(number + 1);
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
    damagedNumbers.remove(segmentNumber);
    if (segmentNumber == firstCompleteNumber - 1) {
      extendCompleteRange(segmentNumber);
    }
  }

  /** Durably discards all segments below {@code segmentNumber}; the caller removes the files. */
  void raiseFirstRetainedNumber(long segmentNumber) {
    LogFiles.storeFirstRetainedNumber(disk, segmentNumber);
    firstRetainedNumber = segmentNumber;
    firstCompleteNumber = Math.max(firstCompleteNumber, segmentNumber);
    damagedNumbers.headSet(segmentNumber).clear();
    olderNumbers.headSet(segmentNumber).clear();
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
  }
}
