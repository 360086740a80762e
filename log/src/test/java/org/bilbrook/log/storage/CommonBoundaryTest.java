package org.bilbrook.log.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.AbstractList;
import java.util.List;
import org.agrona.collections.MutableInteger;
import org.junit.jupiter.api.Test;

class CommonBoundaryTest {
  private static final int TERM_COUNT = 3000;

  private final LogTail tail = new LogTail(1 << 20, () -> 1);

  @Test
  void endsAtShorterCopyOfLastCommonTerm() {
    List.of(1, 3, 3, 5).forEach(this::appendMarker);

    assertEquals(
        128, tail.findCommonBoundary(List.of(createEnd(1, 1), createEnd(3, 2), createEnd(4, 9))));
    assertEquals(192, tail.findCommonBoundary(List.of(createEnd(3, 7), createEnd(6, 9))));
    assertEquals(0, tail.findCommonBoundary(List.of(createEnd(2, 7), createEnd(4, 9))));
  }

  @Test
  void readsEachTermOfOtherLogAtMostTwice() {
    for (int index = 0; index < TERM_COUNT; index++) {
      appendMarker(2 * index + 1);
    }
    var readCount = new MutableInteger();
    List<LogVersion> otherTermEnds =
        new AbstractList<>() {
          @Override
          public LogVersion get(int index) {
            readCount.increment();
            return createEnd(Math.max(1, 2 * index), index + 1);
          }

          @Override
          public int size() {
            return TERM_COUNT;
          }
        };

    assertEquals(RecordView.HEADER_LENGTH, tail.findCommonBoundary(otherTermEnds));
    assertTrue(readCount.get() <= 2 * TERM_COUNT, readCount::toString);
  }

  private void appendMarker(int term) {
    tail.setWritableTerm(term);
    assertTrue(tail.appendMarker(false));
  }

  private static LogVersion createEnd(long term, long recordCount) {
    return new LogVersion(term, recordCount * RecordView.HEADER_LENGTH);
  }
}
