package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.storage.Snapshot.LastRecord;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The newest segments of the log, in a ring buffer. It always holds everything after the latest
 * durable snapshot, so replication and delivery never read the disk.
 *
 * <p>A position is a byte offset in the log. A record never crosses a segment boundary; the gap
 * before the boundary is zeros. A <em>boundary</em> is the end position of a record.
 *
 * <p>Thread-safe. The monitor guards the positions, and is never held while a record is copied or
 * checksummed, so a thread that stalls in an append stops neither the writer nor a commit. Threads
 * read the records below the volatile positions without it, each through its own {@link
 * RecordView}.
 */
public final class LogTail {
  /** Capacity in segments. */
  public static final int SEGMENT_COUNT = 4;

  /** Limits the heap that the snapshots before the latest one take. */
  private static final int MAX_EARLIER_SNAPSHOT_BYTES = 32 << 20;

  private static final DirectBuffer EMPTY_PAYLOAD = new UnsafeBuffer(new byte[0]);

  private final int segmentLength;
  private final ByteBuffer ring;
  private final UnsafeBuffer ringBuffer;
  private final RecordView view;

  /** Guards the end of the log, the memory beyond it and {@link #appendView}. Acquired first. */
  private final Object appendLock = new Object();

  private final RecordView appendView;
  private final LongSupplier logIdSource;
  private final TermHistory terms = new TermHistory();

  /** The configuration records in memory, after the last earlier one. */
  private final List<LoggedConfiguration> configurations = new ArrayList<>();

  /** The latest snapshots, oldest first, for followers whose logs end in earlier segments. */
  private final List<Snapshot> recentSnapshots = new ArrayList<>();

  private volatile Snapshot snapshot = Snapshot.INITIAL;

  /** The delivery may be reading the segments from this one on. */
  private volatile long pinnedSegmentNumber = Long.MAX_VALUE;

  private volatile long baseSegmentNumber;
  private volatile long firstPosition;
  private volatile long firstBoundary;
  private volatile long endPosition;
  private volatile long durablePosition;
  private volatile long commitPosition;
  private volatile long lastReadablePosition = -1;
  private volatile long writableTerm;
  private volatile long generation;
  private volatile long logId;
  private volatile @Nullable LoggedConfiguration lastConfiguration;

  private boolean isAppendBlocked;
  private long lastPosition;
  private int lastChecksum;

  /**
   * Creates an empty tail.
   *
   * @param segmentLength a power of two
   * @param logIdSource gives an unpredictable identifier if this replica writes the first record
   */
  public LogTail(int segmentLength, LongSupplier logIdSource) {
    this.segmentLength = segmentLength;
    this.logIdSource = logIdSource;
    ring = BufferUtil.allocateDirectAligned(SEGMENT_COUNT * segmentLength, Disk.BUFFER_ALIGNMENT);
    ringBuffer = new UnsafeBuffer(ring);
    view = new RecordView(ring);
    appendView = new RecordView(ring);
  }

  public RecordView createView() {
    return new RecordView(ring);
  }

  /** Moves {@code target} to the record after {@code boundary}, which must be below the end. */
  public RecordView moveToRecordAfter(long boundary, RecordView target) {
    long position = Math.max(boundary, firstPosition);
    if (target.moveTo(getOffset(position)).isGap()) {
      target.moveTo(getOffset(getSegmentStart(position) + segmentLength));
    }
    return target;
  }

  /** Selects the only term in which {@link #appendEntry} succeeds; 0 for none. */
  public synchronized void setWritableTerm(long term) {
    writableTerm = term;
    isAppendBlocked = false;
  }

  /** Makes {@link #appendEntry} fail without ending the term. */
  public synchronized void setAppendBlocked(boolean isAppendBlocked) {
    this.isAppendBlocked = isAppendBlocked;
  }

  /** Appends an application entry on the leader, and returns false if it cannot be accepted. */
  public boolean appendEntry(long term, DirectBuffer source, int offset, int length) {
    synchronized (appendLock) {
      if (!acceptsEntry(term) || !writeRecord(term, false, false, source, offset, length)) {
        return false;
      }
      synchronized (this) {
        // The term may have ended, or a transfer may have started, during the copy.
        if (!acceptsEntry(term)) {
          return false;
        }
        publishRecord();
        return true;
      }
    }
  }

  /**
   * Appends a record without payload in the writable term, and returns false if there is no space.
   *
   * @param startsSegment whether to leave the rest of the current segment empty
   */
  public boolean appendMarker(boolean startsSegment) {
    return appendRecord(startsSegment, false, EMPTY_PAYLOAD, 0, 0);
  }

  /** Like {@link #appendMarker}, for a record that holds {@code configuration}. */
  public boolean appendConfiguration(Configuration configuration) {
    byte[] content = ConfigurationCodec.encodeConfiguration(configuration);
    return appendRecord(false, true, new UnsafeBuffer(content), 0, content.length);
  }

  /**
   * Appends a record that a leader created.
   *
   * @throws CorruptLogException if it is damaged or does not follow the last record
   */
  public void appendReplicated(DirectBuffer source, int offset) {
    synchronized (appendLock) {
      long position = RecordView.peekPosition(source, offset);
      int length = RecordView.peekLength(source, offset);
      if ((position == endPosition || position == getSegmentStart(endPosition) + segmentLength)
          && position >= firstPosition
          && length >= RecordView.HEADER_LENGTH
          && position + length <= Math.min(getLimit(), getSegmentStart(position) + segmentLength)) {
        clearGap(position);
        ringBuffer.putBytes(getOffset(position), source, offset, length);
        if (acceptRecordAt(position)) {
          return;
        }
      }
      throw new CorruptLogException(
          "the record at position " + position + " does not follow " + getVersion());
    }
  }

  /** Makes the bytes that are already at {@code position} the last record, if they are valid. */
  boolean acceptRecordAt(long position) {
    synchronized (appendLock) {
      appendView.moveTo(getOffset(position));
      if (appendView.isValidSuccessor(position, endPosition, lastChecksum)) {
        publishRecord();
        return true;
      }
      return false;
    }
  }

  /** Removes the uncommitted records after {@code boundary}. */
  public void truncate(long boundary) {
    synchronized (appendLock) {
      synchronized (this) {
        if (boundary < commitPosition) {
          throw new IllegalStateException(
              "truncation at " + boundary + " would remove records committed to " + commitPosition);
        }
        if (boundary < endPosition) {
          moveToRecordAfter(boundary, view);
          lastPosition = view.getPreviousPosition();
          lastChecksum = view.getPreviousChecksum();
          configurations.removeIf(it -> it.endPosition() > boundary);
          lastConfiguration = getConfigurationAt(boundary);
          terms.truncate(boundary);
          generation = generation + 1;
          durablePosition = Math.min(durablePosition, boundary);
          endPosition = boundary;
        }
      }
    }
  }

  /** Replaces all records with a leader's snapshot, which the writer then makes durable. */
  public void installSnapshot(Snapshot received) {
    synchronized (appendLock) {
      synchronized (this) {
        long trustedPosition = Math.min(durablePosition, commitPosition);
        long firstStaleSegmentNumber =
            trustedPosition < snapshot.getEndPosition()
                ? snapshot.getFirstStaleSegmentNumber()
                : Math.max(snapshot.getSegmentNumber(), trustedPosition / segmentLength);
        reset(received.withFirstStaleSegmentNumber(firstStaleSegmentNumber));
      }
    }
  }

  synchronized void reset(Snapshot base) {
    baseSegmentNumber = base.getSegmentNumber();
    LastRecord last = base.getLastRecord();
    generation = generation + 1;
    snapshot = base;
    logId = last.logId();
    lastPosition = last.position();
    lastChecksum = last.checksum();
    lastConfiguration = last.configuration();
    configurations.clear();
    if (last.configuration() != null) {
      configurations.add(last.configuration());
    }
    terms.reset(last.term());
    durablePosition = Math.min(durablePosition, commitPosition);
    firstPosition = base.getSegmentNumber() * segmentLength;
    firstBoundary = last.endPosition();
    endPosition = last.endPosition();
    commitPosition = last.endPosition();
  }

  /** Records that a snapshot of this replica's own records is on disk. */
  synchronized void adoptSnapshot(Snapshot durableSnapshot) {
    if (durableSnapshot.getSegmentNumber() > snapshot.getSegmentNumber()) {
      snapshot = durableSnapshot;
      recentSnapshots.add(durableSnapshot);
      while (recentSnapshots.size() > SEGMENT_COUNT + 1
          || countEarlierSnapshotBytes() > MAX_EARLIER_SNAPSHOT_BYTES) {
        recentSnapshots.removeFirst();
      }
    }
  }

  private long countEarlierSnapshotBytes() {
    return recentSnapshots.reversed().stream().skip(1).mapToLong(it -> it.getState().length).sum();
  }

  /** Returns the latest adopted snapshot whose segment starts below {@code boundary}, or null. */
  public synchronized @Nullable Snapshot findSnapshotBefore(long boundary) {
    for (int index = recentSnapshots.size() - 1; index >= 0; index--) {
      if (recentSnapshots.get(index).getSegmentNumber() * segmentLength < boundary) {
        return recentSnapshots.get(index);
      }
    }
    return null;
  }

  /** Returns the latest snapshot, whose successors stay in memory until {@link #unpinSnapshot}. */
  Snapshot pinSnapshot() {
    pinnedSegmentNumber = 0; // A release that misses this write has read no later snapshot.
    Snapshot pinned = snapshot;
    pinnedSegmentNumber = pinned.getSegmentNumber();
    return pinned;
  }

  void unpinSnapshot() {
    pinnedSegmentNumber = Long.MAX_VALUE;
  }

  /**
   * Frees the oldest segment once the last free one is in use and a snapshot covers it. Called on
   * the thread that replicates, which is the only one that reads below the pinned snapshot.
   */
  public void releaseSegments() {
    while (firstPosition < snapshot.getSegmentNumber() * segmentLength
        && firstPosition / segmentLength < pinnedSegmentNumber
        && endPosition > getLimit() - segmentLength) {
      synchronized (this) {
        long nextPosition = firstPosition + segmentLength;
        firstBoundary = view.moveTo(getOffset(nextPosition)).getPreviousEndPosition();
        while (configurations.size() > 1 && configurations.get(1).endPosition() <= firstBoundary) {
          configurations.removeFirst();
        }
        firstPosition = nextPosition;
        terms.discardBefore(firstBoundary);
      }
    }
  }

  /** Raises the commit position to {@code boundary}, if that is higher. */
  public synchronized void advanceCommit(long boundary) {
    if (boundary > commitPosition) {
      commitPosition = boundary;
      updateLastReadablePosition();
    }
  }

  /** Raises the durable position, unless records were removed since {@code writeGeneration}. */
  synchronized void advanceDurable(long writeGeneration, long boundary) {
    if (writeGeneration == generation) {
      durablePosition = boundary;
      updateLastReadablePosition();
    }
  }

  /**
   * Returns the end of the longest prefix shared with a log that has the ascending {@code
   * otherTermEnds}.
   */
  public synchronized long findCommonBoundary(List<LogVersion> otherTermEnds) {
    List<LogVersion> ownTermEnds = listTermEnds();
    int ownIndex = ownTermEnds.size() - 1;
    int otherIndex = otherTermEnds.size() - 1;
    while (ownIndex >= 0 && otherIndex >= 0) {
      LogVersion own = ownTermEnds.get(ownIndex);
      LogVersion other = otherTermEnds.get(otherIndex);
      if (own.lastTerm() == other.lastTerm()) {
        return Math.min(own.endPosition(), other.endPosition());
      }
      if (own.lastTerm() > other.lastTerm()) {
        ownIndex--;
      } else {
        otherIndex--;
      }
    }
    return 0;
  }

  /** Returns the end of each term from the first boundary on, ascending. */
  public synchronized List<LogVersion> listTermEnds() {
    return terms.listTermEnds(endPosition);
  }

  public synchronized LogVersion getVersion() {
    return new LogVersion(terms.getLastTerm(), endPosition);
  }

  /**
   * Returns whether the writer has yet to store a snapshot, and to set the stale segments aside.
   */
  public synchronized boolean isInstallingSnapshot() {
    return durablePosition < firstBoundary;
  }

  /** Returns the version of the log that is on disk; empty while a snapshot is being installed. */
  public synchronized LogVersion getDurableVersion() {
    return isInstallingSnapshot() ? LogVersion.EMPTY : getVersionAt(durablePosition);
  }

  /** Returns the version of the log up to {@code boundary}, which must be in memory. */
  public synchronized LogVersion getVersionAt(long boundary) {
    return new LogVersion(terms.getTermEndingAt(boundary), boundary);
  }

  /** Returns the term of the last record that is known to be committed. */
  public synchronized long getCommittedTerm() {
    return terms.getTermEndingAt(commitPosition);
  }

  /** Returns the last configuration record, or null if the log has none. */
  public @Nullable LoggedConfiguration getLastConfiguration() {
    return lastConfiguration;
  }

  /** Returns the last configuration record up to {@code boundary}, which must be in memory. */
  public synchronized @Nullable LoggedConfiguration getConfigurationAt(long boundary) {
    for (int index = configurations.size() - 1; index >= 0; index--) {
      if (configurations.get(index).endPosition() <= boundary) {
        return configurations.get(index);
      }
    }
    return null;
  }

  /** Returns the snapshot that the records in memory continue. */
  public Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns the segment number of the last snapshot that was loaded or installed. */
  public long getBaseSegmentNumber() {
    return baseSegmentNumber;
  }

  /** Returns the lowest boundary whose successor is still in memory. */
  public long getFirstBoundary() {
    return firstBoundary;
  }

  public long getEndPosition() {
    return endPosition;
  }

  /** Returns the position beyond which no record can be appended until a segment is released. */
  public long getLimit() {
    return firstPosition + ring.capacity();
  }

  public long getDurablePosition() {
    return durablePosition;
  }

  public long getCommitPosition() {
    return commitPosition;
  }

  /** Returns the position of the last record that is both committed and on disk, or -1. */
  public long getLastReadablePosition() {
    return lastReadablePosition;
  }

  public long getWritableTerm() {
    return writableTerm;
  }

  public long getLogId() {
    return logId;
  }

  public int getSegmentLength() {
    return segmentLength;
  }

  /** Returns a count that increases whenever records are removed. */
  long getGeneration() {
    return generation;
  }

  /** Returns the memory of the segment that starts at {@code position}. */
  ByteBuffer sliceSegment(long position) {
    return ring.slice(getOffset(position), segmentLength);
  }

  void copyBytes(long position, UnsafeBuffer target, int length) {
    target.putBytes(0, ringBuffer, getOffset(position), length);
  }

  private synchronized boolean acceptsEntry(long term) {
    return term == writableTerm
        && term == terms.getLastTerm()
        && !isAppendBlocked
        && endPosition - commitPosition < segmentLength / 2;
  }

  /** Called on the thread that sets the writable term. */
  private boolean appendRecord(
      boolean startsSegment, boolean isConfiguration, DirectBuffer source, int offset, int length) {
    synchronized (appendLock) {
      if (!writeRecord(writableTerm, startsSegment, isConfiguration, source, offset, length)) {
        return false;
      }
      publishRecord();
      return true;
    }
  }

  /** Writes a record beyond the end, at {@link #appendView}; false if there is no space. */
  private boolean writeRecord(
      long term,
      boolean startsSegment,
      boolean isConfiguration,
      DirectBuffer source,
      int offset,
      int length) {
    int recordLength = RecordView.getRecordLength(length);
    long position = Math.max(endPosition, firstPosition);
    long segmentStart = getSegmentStart(position);
    if (position + recordLength > segmentStart + segmentLength
        || (startsSegment && position > segmentStart)) {
      position = segmentStart + segmentLength;
    }
    // An entry leaves space for markers, without which a new leader could commit nothing.
    long limit = getLimit() - (length > 0 && !isConfiguration ? segmentLength / 8 : 0);
    if (position + recordLength > limit) {
      return false;
    }
    clearGap(position);
    appendView.moveTo(getOffset(position)).putPayload(source, offset, length);
    appendView.putPrevious(
        lastChecksum, (int) (position - lastPosition), (int) (position - endPosition));
    if (isConfiguration) {
      appendView.markAsConfiguration();
    }
    appendView.finishHeader(
        position == 0 ? logIdSource.getAsLong() : logId, position, term, commitPosition);
    return true;
  }

  private void clearGap(long nextPosition) {
    if (endPosition >= firstPosition) {
      ringBuffer.setMemory(getOffset(endPosition), (int) (nextPosition - endPosition), (byte) 0);
    }
  }

  private synchronized void publishRecord() {
    if (appendView.isConfiguration()) {
      configurations.add(appendView.readConfiguration());
      lastConfiguration = configurations.getLast();
    }
    terms.addRecord(appendView.getTerm(), endPosition);
    logId = appendView.getLogId();
    lastPosition = appendView.getPosition();
    lastChecksum = appendView.getChecksum();
    endPosition = appendView.getEndPosition();
  }

  private void updateLastReadablePosition() {
    long boundary = Math.min(commitPosition, durablePosition);
    if (boundary > 0 && boundary >= firstBoundary) {
      lastReadablePosition =
          boundary == endPosition
              ? lastPosition
              : moveToRecordAfter(boundary, view).getPreviousPosition();
    }
  }

  private long getSegmentStart(long position) {
    return position & -segmentLength;
  }

  private int getOffset(long position) {
    return (int) (position & (ring.capacity() - 1));
  }
}
