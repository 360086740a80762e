package org.bilbrook.server.replica.outcome;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class PositionedByteQueueTest {
  private static final int VALUE_COUNT = 200_000;

  @Test
  void compactQueueStaysNearItsContent() {
    var queue = new PositionedByteQueue(true);
    for (long value = 0; value < VALUE_COUNT; value++) {
      queue.appendLong(value);
      assertCapacityBelow(1.27, queue);
    }
    for (long value = 0; value < VALUE_COUNT; value++) {
      assertEquals(value, queue.getBuffer().getLong(queue.getOffset(queue.getHeadPosition())));
      queue.removeBefore(queue.getHeadPosition() + Long.BYTES);
      queue.shrinkBuffer();
      assertCapacityBelow(2.54, queue);
    }
  }

  private static void assertCapacityBelow(double maxRatio, PositionedByteQueue queue) {
    int capacity = queue.getBuffer().capacity();
    assertTrue(capacity < maxRatio * queue.getLength() + 4096, () -> "capacity is " + capacity);
  }
}
