package org.bilbrook.server.replica.merge;

import java.util.Arrays;

/**
 * A queue of primitive values in ascending order, for input that is nearly sorted. A value that is
 * far out of order starts an unsorted tail, which the next read sorts and merges.
 */
final class SortedLongQueue {
  private static final int MIN_CAPACITY = 16;
  private static final int MAX_RETAINED_CAPACITY = 256;
  private static final int MAX_INSERTION_DISTANCE = 16;

  private long[] values = new long[0];
  private int startIndex;
  private int endIndex;
  private int unsortedCount;

  int getCount() {
    return endIndex - startIndex;
  }

  /** The queue must not be empty. */
  long getMinimum() {
    sortValues();
    return values[startIndex];
  }

  /** Returns the number of values that are less than {@code limit}. */
  int countValuesBelow(long limit) {
    sortValues();
    int lowIndex = startIndex;
    int highIndex = endIndex;
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (values[middleIndex] < limit) {
        lowIndex = middleIndex + 1;
      } else {
        highIndex = middleIndex;
      }
    }
    return lowIndex - startIndex;
  }

  void addValue(long value) {
    if (endIndex == values.length) {
      int capacity = Math.max(MIN_CAPACITY, 2 * getCount());
      values = Arrays.copyOfRange(values, startIndex, startIndex + capacity);
      endIndex -= startIndex;
      startIndex = 0;
    }
    int index = endIndex++;
    int minIndex = Math.max(startIndex, index - MAX_INSERTION_DISTANCE);
    if (unsortedCount > 0 || (minIndex > startIndex && values[minIndex - 1] > value)) {
      unsortedCount++;
    } else {
      for (; index > minIndex && values[index - 1] > value; index--) {
        values[index] = values[index - 1];
      }
    }
    values[index] = value;
  }

  /** Removes and returns the minimum; the queue must not be empty. */
  long removeMinimum() {
    sortValues();
    return values[startIndex++];
  }

  /** Moves the {@code count} lowest values to {@code destination}, from {@code firstIndex} on. */
  void moveLowestValues(int count, long[] destination, int firstIndex) {
    sortValues();
    System.arraycopy(values, startIndex, destination, firstIndex, count);
    startIndex += count;
  }

  /** Empties the queue, and frees its array if that is large. */
  void removeAllValues() {
    startIndex = 0;
    endIndex = 0;
    unsortedCount = 0;
    if (values.length > MAX_RETAINED_CAPACITY) {
      values = new long[MAX_RETAINED_CAPACITY];
    }
  }

  private void sortValues() {
    if (unsortedCount > 0) {
      mergeUnsortedTail();
    }
  }

  private void mergeUnsortedTail() {
    int sortedIndex = endIndex - unsortedCount - 1;
    long[] tail = Arrays.copyOfRange(values, sortedIndex + 1, endIndex);
    Arrays.sort(tail);
    for (int index = endIndex - 1; unsortedCount > 0; index--) {
      values[index] =
          sortedIndex >= startIndex && values[sortedIndex] > tail[unsortedCount - 1]
              ? values[sortedIndex--]
              : tail[--unsortedCount];
    }
  }
}
