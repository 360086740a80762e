package org.bilbrook.core.clock;

import java.util.Arrays;

/** The latest values of a series, with their quantiles. Nothing allocates. */
final class SampleWindow {
  private final double[] values;
  private final double[] sortedValues;
  private int size;
  private int nextIndex;

  SampleWindow(int capacity) {
    values = new double[capacity];
    sortedValues = new double[capacity];
  }

  /** Adds {@code value}, which replaces the oldest one in a full window. */
  void addValue(double value) {
    int index = isFull() ? Arrays.binarySearch(sortedValues, values[nextIndex]) : size++;
    for (; index > 0 && Double.compare(sortedValues[index - 1], value) > 0; index--) {
      sortedValues[index] = sortedValues[index - 1];
    }
    for (; index < size - 1 && Double.compare(sortedValues[index + 1], value) < 0; index++) {
      sortedValues[index] = sortedValues[index + 1];
    }
    sortedValues[index] = value;
    values[nextIndex] = value;
    nextIndex = (nextIndex + 1) % values.length;
  }

  /** Returns the value at the rank {@code share} of the size; {@code share} must be below 1. */
  double getQuantile(double share) {
    return sortedValues[(int) (share * size)];
  }

  double getMax() {
    return sortedValues[size - 1];
  }

  double getMedian() {
    return getQuantile(0.5);
  }

  int getSize() {
    return size;
  }

  boolean isFull() {
    return size == values.length;
  }

  void clear() {
    size = 0;
    nextIndex = 0;
  }
}
