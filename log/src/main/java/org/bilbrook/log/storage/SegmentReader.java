package org.bilbrook.log.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.transport.Disk;

/**
 * Reads entries from segment files.
 *
 * <p>There is no index file. From an arbitrary position the reader scans to the next header that
 * carries that position and the log's random identifier, which a payload cannot forge because firms
 * never see it. That header's link to its predecessor proves that no record was skipped.
 */
public final class SegmentReader implements LogReader {
  private static final int MIN_READ_LENGTH = 128 << 10;
  private static final int MAX_READ_AHEAD_LENGTH = 1 << 20;

  /** The readable part of a log. All methods are thread-safe. */
  public interface Range {
    long getLogId();

    /** Returns the start of the first segment from which the history is complete. */
    long getFirstPosition();

    /** Returns the position of the last record that is committed and on disk, or -1. */
    long getLastPosition();

    /** Returns whether retained segments below the first position are still missing. */
    boolean isBackfilling();

    void reportDamage(long segmentNumber);
  }

  private final Disk disk;
  private final int segmentLength;
  private final Range range;
  private final Map<String, Disk.File> pinnedFiles;
  private final UnsafeBuffer entry = new UnsafeBuffer(new byte[0]);

  private ByteBuffer window = ByteBuffer.allocate(0);
  private RecordView view = new RecordView(window);
  private long windowPosition;
  private int windowLength;
  private int readAheadLength = MIN_READ_LENGTH;

  /** The range's last position when the window was read; later bytes may have changed since. */
  private long windowLastPosition;

  private long entryPosition = -1;
  private long entryEndPosition = -1;
  private long entryTerm;

  // The last record that was loaded, which its successor must name.
  private long recordEndPosition = -1;
  private int recordChecksum;

  public SegmentReader(Disk disk, int segmentLength, Range range) {
    this(disk, segmentLength, range, Map.of());
  }

  /** Reads the segments in {@code pinnedFiles} through those files, and does not close them. */
  SegmentReader(Disk disk, int segmentLength, Range range, Map<String, Disk.File> pinnedFiles) {
    this.pinnedFiles = pinnedFiles;
    this.disk = disk;
    this.segmentLength = segmentLength;
    this.range = range;
  }

  @Override
  public long getFirstIndex() {
    return range.getFirstPosition();
  }

  @Override
  public long getLastIndex() {
    return range.getLastPosition();
  }

  @Override
  public boolean isBackfilling() {
    return range.isBackfilling();
  }

  @Override
  public boolean readEntry(long index) {
    long lastPosition = range.getLastPosition();
    long position = Math.max(index, range.getFirstPosition());
    if (position > entryPosition && position <= entryEndPosition) {
      position = entryEndPosition;
    }
    while (position <= lastPosition) {
      loadRecord(BitUtil.align(position, RecordView.HEADER_LENGTH), lastPosition);
      position = view.getEndPosition();
      if (view.isEntry()) {
        entryPosition = view.getPosition();
        entryEndPosition = position;
        entryTerm = view.getTerm();
        entry.wrap(view.getBuffer(), view.getPayloadOffset(), view.getPayloadLength());
        return true;
      }
    }
    return false;
  }

  @Override
  public long getEntryIndex() {
    return entryPosition;
  }

  @Override
  public long getEntryTerm() {
    return entryTerm;
  }

  @Override
  public DirectBuffer getEntry() {
    return entry;
  }

  @Override
  public void close() {
    windowLength = 0;
  }

  /** Moves the view to the first record at or after {@code startPosition}, and verifies it. */
  private void loadRecord(long startPosition, long lastPosition) {
    long logId = range.getLogId();
    for (long position = startPosition;
        position <= lastPosition;
        position += RecordView.HEADER_LENGTH) {
      loadWindow(position, RecordView.HEADER_LENGTH);
      if (view.getLogId() == logId && view.hasValidHeader(position)) {
        if (position > 0 && view.getPreviousPosition() >= startPosition) {
          throw reportDamage(view.getPreviousPosition(), "has a damaged record header");
        }
        loadWindow(position, view.getLength());
        if (!view.hasValidPayload()) {
          throw reportDamage(position, "has a damaged entry");
        }
        if (startPosition == recordEndPosition
            && !view.isSuccessorOf(recordEndPosition, recordChecksum)) {
          throw reportDamage(position, "continues another history than the previous record");
        }
        recordEndPosition = view.getEndPosition();
        recordChecksum = view.getChecksum();
        return;
      }
      if (position % segmentLength == 0) {
        throw reportDamage(position, "has a damaged first record header");
      }
    }
    throw reportDamage(lastPosition, "has a damaged record header");
  }

  /** Moves the view to {@code position}, with at least {@code length} bytes loaded. */
  private void loadWindow(long position, int length) {
    long windowEnd = windowPosition + windowLength;
    if (position < windowPosition
        || position + length > windowEnd
        || position > windowLastPosition) {
      boolean isSequential =
          position >= windowPosition && position <= windowEnd && position <= windowLastPosition;
      readAheadLength =
          isSequential ? Math.min(2 * readAheadLength, MAX_READ_AHEAD_LENGTH) : MIN_READ_LENGTH;
      readWindow(position, Math.max(length, readAheadLength));
    }
    view.moveTo((int) (position - windowPosition));
  }

  private void readWindow(long position, int minLength) {
    windowLength = 0;
    windowLastPosition = range.getLastPosition();
    windowPosition = position & -disk.getBlockLength();
    int fileOffset = (int) (windowPosition % segmentLength);
    int length =
        Math.min(
            BitUtil.align((int) (position - windowPosition) + minLength, disk.getBlockLength()),
            segmentLength - fileOffset);
    if (length > window.capacity()) {
      int capacity = BitUtil.findNextPositivePowerOfTwo(length);
      window = BufferUtil.allocateDirectAligned(capacity, Disk.BUFFER_ALIGNMENT);
      view = new RecordView(window);
    }
    String name = LogFiles.getSegmentName(position / segmentLength);
    Disk.File pinnedFile = pinnedFiles.get(name);
    // A file that stayed open could be one that a snapshot installation has deleted, and hold
    // records that never committed. The range of a pinned file does not grow to such records.
    try (Disk.File openedFile = pinnedFile == null ? disk.openForReading(name) : null) {
      Disk.File file = pinnedFile == null ? openedFile : pinnedFile;
      if (file == null) {
        throw reportDamage(position, "is missing");
      }
      file.read(fileOffset, window.clear().limit(length));
    } catch (UncheckedIOException e) {
      throw reportDamage(position, "is unreadable (" + e.getMessage() + ")");
    }
    windowLength = length;
  }

  /** Also drops the window, so that the next call sees a repaired segment. */
  private CorruptLogException reportDamage(long position, String problem) {
    windowLength = 0;
    long segmentNumber = position / segmentLength;
    range.reportDamage(segmentNumber);
    String name = LogFiles.getSegmentName(segmentNumber);
    return new CorruptLogException(
        name + " in " + disk + " " + problem + " at log position " + position,
        (segmentNumber + 1) * segmentLength);
  }
}
