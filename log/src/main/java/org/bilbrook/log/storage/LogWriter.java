package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.transport.Disk;
import org.bilbrook.transport.DurationHistogram;
import org.jspecify.annotations.Nullable;

/**
 * Makes the disk follow the {@link LogTail} and the requested {@link Metadata}, with blocking
 * writes. Records that arrive during one write share the next.
 *
 * <p>Truncation writes nothing: the old records are overwritten as the log grows again, and until
 * then they either fail to follow their predecessor or form the log as it was before. A failed
 * write is never retried, because the state of the file is unknown; the exception ends the replica.
 */
public final class LogWriter implements Agent {
  static final int MAX_WRITE_LENGTH = 1 << 20;

  private final Disk disk;
  private final LogTail tail;
  private final Runnable progressListener;
  private final RecordView view;
  private final ByteBuffer block;
  private final UnsafeBuffer blockBuffer;

  private final AtomicLong writeCount = new AtomicLong();
  private final DurationHistogram syncDurations = new DurationHistogram();

  private volatile Metadata requestedMetadata;
  private volatile Metadata durableMetadata;
  private volatile boolean isProbeRequested;
  private Disk.@Nullable File file;
  private long fileSegmentNumber = -1;

  /** Creates a writer that calls {@code progressListener} whenever more has become durable. */
  public LogWriter(Disk disk, LogTail tail, Metadata metadata, Runnable progressListener) {
    this.disk = disk;
    this.tail = tail;
    this.progressListener = progressListener;
    requestedMetadata = metadata;
    durableMetadata = metadata;
    view = tail.createView();
    block =
        BufferUtil.allocateDirectAligned(
            Math.min(MAX_WRITE_LENGTH, tail.getSegmentLength()), Disk.BUFFER_ALIGNMENT);
    blockBuffer = new UnsafeBuffer(block);
  }

  /** Requests that {@code metadata} be stored. Thread-safe. */
  public void requestMetadata(Metadata metadata) {
    requestedMetadata = metadata;
  }

  /** Requests a write that changes nothing, to test the disk of an idle log. Thread-safe. */
  public void requestProbe() {
    isProbeRequested = true;
  }

  public Metadata getDurableMetadata() {
    return durableMetadata;
  }

  /** Returns whether anything is waiting to be written. Thread-safe. */
  public boolean hasPendingWrites() {
    return tail.getDurablePosition() < tail.getEndPosition()
        || isProbeRequested
        || !requestedMetadata.equals(durableMetadata);
  }

  /** Returns the number of completed writes, by which another thread detects a hung disk. */
  public long getWriteCount() {
    return writeCount.get();
  }

  /** Returns the durations of the synchronous writes of records. */
  public DurationHistogram getSyncDurations() {
    return syncDurations;
  }

  @Override
  public int doWork() {
    if (!hasPendingWrites()) {
      return 0;
    }
    long generation;
    long startBoundary;
    long endBoundary;
    Snapshot snapshot;
    synchronized (tail) {
      generation = tail.getGeneration();
      snapshot = tail.getSnapshot();
      startBoundary = tail.getDurablePosition();
      endBoundary = selectEndBoundary(startBoundary, snapshot);
    }
    // Read after the records were selected, so that a term is durable before its records are.
    Metadata metadata = requestedMetadata;
    if (isProbeRequested || !metadata.equals(durableMetadata)) {
      metadata.store(disk);
      durableMetadata = metadata;
      isProbeRequested = false;
      countWrite();
    } else if (startBoundary < snapshot.getEndPosition()) {
      installSnapshot(snapshot);
      tail.advanceDurable(generation, snapshot.getEndPosition());
    } else if (startBoundary < endBoundary) {
      long snapshotPosition = snapshot.getSegmentNumber() * tail.getSegmentLength();
      writeRange(generation, Math.max(startBoundary, snapshotPosition), endBoundary);
      tail.advanceDurable(generation, endBoundary);
    }
    progressListener.run();
    return 1;
  }

  @Override
  public String roleName() {
    return "log-writer";
  }

  @Override
  public void onClose() {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  /** Bounds one step, so that a long backlog is confirmed gradually. */
  private long selectEndBoundary(long startBoundary, Snapshot snapshot) {
    long endPosition = tail.getEndPosition();
    if (endPosition - startBoundary <= block.capacity()
        || startBoundary < snapshot.getEndPosition()) {
      return endPosition;
    }
    long boundary = tail.moveToRecordAfter(startBoundary, view).getEndPosition();
    long limit = startBoundary + block.capacity() - disk.getBlockLength();
    while (boundary < endPosition
        && tail.moveToRecordAfter(boundary, view).getEndPosition() <= limit) {
      boundary = view.getEndPosition();
    }
    return boundary;
  }

  /**
   * Stores the snapshot first: the stale segments hold confirmed records until it replaces them.
   */
  private void installSnapshot(Snapshot snapshot) {
    openSegment(snapshot.getSegmentNumber());
    snapshot.storeAsInstalled(disk);
    countWrite();
    snapshot.deleteStaleSegments(disk, this::countWrite);
  }

  /** Writes whole blocks; the durable part of the first block is rewritten with the same bytes. */
  private void writeRange(long generation, long startPosition, long endPosition) {
    int segmentLength = tail.getSegmentLength();
    long position = startPosition & -disk.getBlockLength();
    while (position < endPosition) {
      int fileOffset = (int) (position % segmentLength);
      int maxLength = Math.min(block.capacity(), segmentLength - fileOffset);
      int length = (int) Math.min(maxLength, endPosition - position);
      int alignedLength = BitUtil.align(length, disk.getBlockLength());
      tail.copyBytes(position, blockBuffer, length);
      blockBuffer.setMemory(length, alignedLength - length, (byte) 0);
      synchronized (tail) {
        if (tail.getGeneration() != generation) {
          return; // The ring may have been overwritten during the copy.
        }
      }
      long startNs = System.nanoTime();
      openSegment(position / segmentLength).write(fileOffset, block.clear().limit(alignedLength));
      syncDurations.recordDuration(System.nanoTime() - startNs);
      countWrite();
      position += length;
    }
  }

  private Disk.File openSegment(long segmentNumber) {
    if (file == null || segmentNumber != fileSegmentNumber) {
      onClose();
      SegmentLengths.createIfAbsent(disk, segmentNumber, tail.getSegmentLength());
      file = disk.openForWriting(LogFiles.getSegmentName(segmentNumber));
      fileSegmentNumber = segmentNumber;
    }
    return file;
  }

  private void countWrite() {
    writeCount.incrementAndGet();
  }
}
