package org.bilbrook.checker;

import org.agrona.concurrent.UnsafeBuffer;

/** 64-byte records with consecutive indexes in {@code [start, end)}, in pages of a shared pool. */
final class RecordQueue {
  static final int RECORD_LENGTH = 64;
  static final int RECORDS_PER_PAGE = RecordPool.PAGE_LENGTH / RECORD_LENGTH;
  private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(RECORDS_PER_PAGE);

  private final RecordPool pool;

  /** A ring that maps the page numbers in {@code [startPage, endPage)} to pages of the pool. */
  private int[] pages = new int[4];

  private long startPage;
  private long endPage;
  private long start;
  private long end;

  RecordQueue(RecordPool pool) {
    this.pool = pool;
  }

  UnsafeBuffer getBuffer(long index) {
    return pool.getBuffer(getPage(index));
  }

  int getOffset(long index) {
    return RecordPool.getOffset(getPage(index))
        + ((int) index & (RECORDS_PER_PAGE - 1)) * RECORD_LENGTH;
  }

  long getLong(long index, int fieldOffset) {
    return getBuffer(index).getLong(getOffset(index) + fieldOffset);
  }

  void putLong(long index, int fieldOffset, long value) {
    getBuffer(index).putLong(getOffset(index) + fieldOffset, value);
  }

  long getStart() {
    return start;
  }

  long getEnd() {
    return end;
  }

  boolean contains(long index) {
    return index >= start && index < end;
  }

  /** Narrows the range, or empties the queue at any index if both ends are equal. */
  void setRange(long newStart, long newEnd) {
    long newStartPage = newStart == newEnd ? endPage : (newStart >> PAGE_SHIFT);
    while (startPage < newStartPage) {
      pool.releasePage(pages[(int) startPage++ & (pages.length - 1)]);
    }
    if (newStart == newEnd) {
      startPage = newStart >> PAGE_SHIFT;
      endPage = startPage;
    }
    start = newStart;
    end = newEnd;
  }

  /** Adds a record with undefined content. */
  void append() {
    if ((end++ >> PAGE_SHIFT) < endPage) {
      return;
    }
    if (endPage - startPage == pages.length) {
      // Each slot maps to the same slot in one of the two halves.
      var grown = new int[2 * pages.length];
      System.arraycopy(pages, 0, grown, 0, pages.length);
      System.arraycopy(pages, 0, grown, pages.length, pages.length);
      pages = grown;
    }
    pages[(int) endPage++ & (pages.length - 1)] = pool.acquirePage();
  }

  private int getPage(long index) {
    return pages[(int) (index >> PAGE_SHIFT) & (pages.length - 1)];
  }
}
