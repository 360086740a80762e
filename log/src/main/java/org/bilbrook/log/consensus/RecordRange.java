package org.bilbrook.log.consensus;

import org.agrona.DirectBuffer;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.RecordView;

/** The records for one message, which are contiguous in the tail's memory. */
final class RecordRange {
  /**
   * Bounds how long a replica that catches up delays the others in one duty cycle. A single record
   * may be longer.
   */
  static final int MAX_LENGTH = 256 << 10;

  private final LogTail tail;
  private final RecordView view;
  private int offset;
  private int length;

  RecordRange(LogTail tail) {
    this.tail = tail;
    view = tail.createView();
  }

  /**
   * Selects records from {@code startBoundary} on that end neither after {@code endBoundary} nor
   * after {@code limit}, and returns the end of the selection.
   */
  long selectRecords(long startBoundary, long endBoundary, long limit) {
    offset = 0;
    length = 0;
    long boundary = startBoundary;
    while (boundary < endBoundary) {
      tail.moveToRecordAfter(boundary, view);
      if (length == 0) {
        offset = view.getOffset();
      }
      if (view.getEndPosition() > limit
          || view.getOffset() != offset + length
          || (length > 0 && length + view.getLength() > MAX_LENGTH)) {
        break;
      }
      length += view.getLength();
      boundary = view.getEndPosition();
    }
    return boundary;
  }

  DirectBuffer getBuffer() {
    return view.getBuffer();
  }

  int getOffset() {
    return offset;
  }

  int getLength() {
    return length;
  }
}
