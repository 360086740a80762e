package org.bilbrook.server.replica.outcome;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A first-in, first-out queue of bytes whose content is contiguous. A position counts the bytes
 * ever appended, so it stays valid when the content moves. The owner bounds the size.
 */
public final class PositionedByteQueue {
  private static final int MIN_CAPACITY = 256;

  /** Compacting at this multiple of the content keeps both copying and the pages in use low. */
  private static final int COMPACTION_FACTOR = 4;

  /** A compact queue keeps only this share of its content free, plus a fixed length. */
  private static final int COMPACT_SPARE_DIVISOR = 8;

  private static final int COMPACT_SPARE_LENGTH = 1024;

  private final boolean isCompact;
  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[MIN_CAPACITY]);
  private long basePosition;
  private long headPosition;
  private long tailPosition;

  public PositionedByteQueue() {
    this(false);
  }

  /** With {@code isCompact} it grows to 1.27 times its content, not 2.5, and copies more often. */
  PositionedByteQueue(boolean isCompact) {
    this.isCompact = isCompact;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  byte[] getArray() {
    return buffer.byteArray();
  }

  /** Returns the offset in {@link #getBuffer} of {@code position}, until the next append. */
  public int getOffset(long position) {
    return (int) (position - basePosition);
  }

  long getHeadPosition() {
    return headPosition;
  }

  public long getTailPosition() {
    return tailPosition;
  }

  public int getLength() {
    return (int) (tailPosition - headPosition);
  }

  void appendLong(long value) {
    ensureSpace(Long.BYTES);
    buffer.putLong(getOffset(tailPosition), value);
    tailPosition += Long.BYTES;
  }

  void putLong(long position, long value) {
    buffer.putLong(getOffset(position), value);
  }

  void appendBytes(byte[] source, int offset, int length) {
    ensureSpace(length);
    System.arraycopy(source, offset, getArray(), getOffset(tailPosition), length);
    tailPosition += length;
  }

  public void appendBytes(DirectBuffer source, int offset, int length) {
    ensureSpace(length);
    buffer.putBytes(getOffset(tailPosition), source, offset, length);
    tailPosition += length;
  }

  /** Appends {@code length} undefined bytes, and returns their offset in {@link #getBuffer}. */
  public int claimBytes(int length) {
    ensureSpace(length);
    tailPosition += length;
    return getOffset(tailPosition) - length;
  }

  /** Removes the bytes before {@code position}. */
  public void removeBefore(long position) {
    headPosition = position;
    if (getOffset(headPosition) > (long) COMPACTION_FACTOR * getLength()) {
      moveContent(buffer.byteArray());
    }
  }

  /** Frees the buffer's excess once the content needs less than half of it. */
  void shrinkBuffer() {
    int capacity = Math.max(MIN_CAPACITY, computeGrownCapacity(getLength()));
    if (buffer.capacity() > 2L * capacity + COMPACT_SPARE_LENGTH) {
      moveContent(new byte[capacity]);
    }
  }

  private void ensureSpace(int length) {
    if (getOffset(tailPosition) + length > buffer.capacity()) {
      int contentLength = getLength() + length;
      moveContent(
          contentLength + computeSpareLength(contentLength) <= buffer.capacity()
              ? buffer.byteArray()
              : new byte[computeGrownCapacity(contentLength)]);
    }
  }

  private int computeSpareLength(int contentLength) {
    return isCompact
        ? Math.min(contentLength, contentLength / COMPACT_SPARE_DIVISOR + COMPACT_SPARE_LENGTH)
        : contentLength;
  }

  private int computeGrownCapacity(int contentLength) {
    int capacity = contentLength + computeSpareLength(contentLength);
    return capacity + capacity / (isCompact ? COMPACT_SPARE_DIVISOR : 4);
  }

  private void moveContent(byte[] target) {
    System.arraycopy(buffer.byteArray(), getOffset(headPosition), target, 0, getLength());
    buffer.wrap(target);
    basePosition = headPosition;
  }
}
