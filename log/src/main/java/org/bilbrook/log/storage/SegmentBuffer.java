package org.bilbrook.log.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/** Memory for one complete segment, to verify it or to copy it. */
public final class SegmentBuffer {
  private final ByteBuffer content;
  private final UnsafeBuffer buffer;
  private final RecordView view;

  public SegmentBuffer(int segmentLength) {
    content = BufferUtil.allocateDirectAligned(segmentLength, Disk.BUFFER_ALIGNMENT);
    buffer = new UnsafeBuffer(content);
    view = new RecordView(content);
  }

  /**
   * Returns the checksum of the last record before a segment, from that segment's first header;
   * empty if the header is missing or damaged. A buffer of one block suffices.
   */
  public OptionalInt readPreviousChecksum(Disk disk, long segmentNumber, int segmentLength) {
    return readSegment(disk, segmentNumber, 0, disk.getBlockLength())
            && view.moveTo(0).hasValidHeader(segmentNumber * segmentLength)
        ? OptionalInt.of(view.getPreviousChecksum())
        : OptionalInt.empty();
  }

  /** Returns the checksum of the last record before the verified segment in the buffer. */
  public int getPreviousChecksum() {
    return view.moveTo(0).getPreviousChecksum();
  }

  /** Reads a range of a segment to the same offset here; false if it is missing or unreadable. */
  public boolean readSegment(Disk disk, long segmentNumber, int offset, int length) {
    return readFile(disk, LogFiles.getSegmentName(segmentNumber), offset, length);
  }

  /** Like {@link #readSegment}, for the file {@code name}. */
  public boolean readFile(Disk disk, String name, int offset, int length) {
    try {
      return loadFile(disk, name, offset, length);
    } catch (UncheckedIOException e) {
      return false;
    }
  }

  /** Like {@link #readSegment}, but throws the error of an unreadable file. */
  boolean loadSegment(Disk disk, long segmentNumber, int offset, int length) {
    return loadFile(disk, LogFiles.getSegmentName(segmentNumber), offset, length);
  }

  private boolean loadFile(Disk disk, String name, int offset, int length) {
    try (Disk.File file = disk.openForReading(name)) {
      if (file != null) {
        file.read(offset, content.slice(offset, length));
      }
      return file != null;
    }
  }

  /** Fills the buffer with zeros from {@code offset} on. */
  void clearFrom(int offset) {
    buffer.setMemory(offset, content.capacity() - offset, (byte) 0);
  }

  /** Writes a range of this buffer to the same offset of {@code file}. */
  public void writeRange(Disk.File file, int offset, int length) {
    file.write(offset, content.slice(offset, length));
  }

  /** Writes the whole buffer as a segment, atomically, by way of {@code temporaryName}. */
  public void storeSegment(Disk disk, String temporaryName, long segmentNumber) {
    writeFile(disk, temporaryName);
    disk.renameFile(temporaryName, LogFiles.getSegmentName(segmentNumber));
  }

  public void writeFile(Disk disk, String name) {
    try (Disk.File file = disk.openForWriting(name)) {
      writeRange(file, 0, content.capacity());
    }
  }

  public void putBytes(int offset, DirectBuffer source, int sourceOffset, int length) {
    buffer.putBytes(offset, source, sourceOffset, length);
  }

  /** Returns whether the buffer holds the complete segment that ends in {@code lastChecksum}. */
  public boolean verifySegment(long segmentNumber, int lastChecksum) {
    return findLastChecksum(segmentNumber).equals(OptionalInt.of(lastChecksum));
  }

  /** Returns the checksum of the buffer's last record; empty if any record is damaged. */
  public OptionalInt findLastChecksum(long segmentNumber) {
    RecordView last = findLastRecord(segmentNumber);
    return last == null ? OptionalInt.empty() : OptionalInt.of(last.getChecksum());
  }

  /** Returns the buffer's one view, at {@code offset}. */
  RecordView moveToRecord(int offset) {
    return view.moveTo(offset);
  }

  /** Returns null unless the buffer is an unbroken chain of undamaged records, and then zeros. */
  @Nullable RecordView findLastRecord(long segmentNumber) {
    long startPosition = segmentNumber * content.capacity();
    int offset = 0;
    int lastOffset = 0;
    int checksum = 0;
    while (offset < content.capacity() && !view.moveTo(offset).isGap()) {
      if ((offset > 0 && !view.isSuccessorOf(startPosition + offset, checksum))
          || !view.isValidRecord(startPosition + offset)) {
        return null;
      }
      checksum = view.getChecksum();
      lastOffset = offset;
      offset += view.getLength();
    }
    return offset > 0 && LogLoader.isZero(buffer, offset) ? view.moveTo(lastOffset) : null;
  }
}
