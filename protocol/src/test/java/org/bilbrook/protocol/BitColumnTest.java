package org.bilbrook.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BitColumnTest {
  private static final int OFFSET = 8;

  @Test
  void readsEveryWidthAndCountFromBufferThatEndsWithTheColumn() {
    var random = new SplittableRandom(1);
    for (int width = 0; width <= Integer.SIZE; width++) {
      for (int count = 2; count < 140; count++) {
        long range = 1L << width;
        int[] values =
            random.longs(count, 0, range).mapToInt(it -> (int) (it - range / 2)).toArray();
        values[0] = (int) (-range / 2);
        values[count - 1] = (int) (range - 1 - range / 2);
        int length = OFFSET + BitColumn.HEADER_LENGTH + (count * width + 7) / 8;
        var buffer = new UnsafeBuffer(new byte[length]);
        var column = new BitColumn();
        int[] copiedValues = new int[count];

        assertEquals(length, new BitColumnWriter().writeColumn(buffer, OFFSET, values, count));
        column.wrapColumn(buffer, OFFSET, length, count);
        column.copyValues(buffer, copiedValues, count);

        assertArrayEquals(values, copiedValues, "width " + width);
        assertArrayEquals(
            values,
            IntStream.range(0, count).map(index -> column.getValue(buffer, index)).toArray());
      }
    }
  }
}
