package org.bilbrook.server.replica.merge;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedLongQueueTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 20, 40, 100_000})
  void matchesPriorityQueue(int jitter) {
    var random = new SplittableRandom(jitter);
    var queue = new SortedLongQueue();
    var expected = new PriorityQueue<Long>();
    for (long step = 0; step < 200_000; step++) {
      long value = step / 2 + random.nextInt(jitter);
      queue.addValue(value);
      expected.add(value);
      switch (random.nextInt(200)) {
        case 0 -> assertEquals(expected.element(), queue.getMinimum());
        case 1 -> assertEquals(expected.remove(), queue.removeMinimum());
        case 2 ->
            assertEquals(
                expected.stream().filter(it -> it < value).count(), queue.countValuesBelow(value));
        case 3 -> {
          long[] values = new long[1 + random.nextInt(expected.size() + 1)];
          queue.moveLowestValues(values.length - 1, values, 1);
          for (int index = 1; index < values.length; index++) {
            assertEquals(expected.remove(), values[index]);
          }
        }
        default -> assertEquals(expected.size(), queue.getCount());
      }
      if (step % 10_000 == 0) {
        queue.removeAllValues();
        expected.clear();
      }
    }
  }
}
