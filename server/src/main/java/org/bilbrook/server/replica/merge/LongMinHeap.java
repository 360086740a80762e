package org.bilbrook.server.replica.merge;

import java.util.Arrays;

/** A binary min-heap of primitive values. */
final class LongMinHeap {
  private static final int MIN_CAPACITY = 16;

  private long[] values = new long[0];
  private int count;

  int getCount() {
    return count;
  }

  /** Returns the value at {@code index}. Index 0 has the minimum; the others are in no order. */
  long getValue(int index) {
    return values[index];
  }

  void addValue(long value) {
    if (count == values.length) {
      values = Arrays.copyOf(values, Math.max(MIN_CAPACITY, 2 * count));
    }
    int index = count++;
    for (; index > 0 && values[(index - 1) / 2] > value; index = (index - 1) / 2) {
      values[index] = values[(index - 1) / 2];
    }
    values[index] = value;
  }

  /** Removes and returns the minimum; the heap must not be empty. */
  long removeMinimum() {
    long minimum = values[0];
    long value = values[--count];
    int index = 0;
    for (int childIndex = 1; childIndex < count; childIndex = 2 * index + 1) {
      if (childIndex + 1 < count && values[childIndex + 1] < values[childIndex]) {
        childIndex++;
      }
      if (values[childIndex] >= value) {
        break;
      }
      values[index] = values[childIndex];
      index = childIndex;
    }
    values[index] = value;
    return minimum;
  }

  void removeAllValues() {
    count = 0;
  }
}
