package org.bilbrook.core.ordering;

import java.util.Arrays;

/** Sorts non-negative longs by a range of their bits, without allocating. Not thread-safe. */
public final class RadixSorter {
  private static final int MAX_INSERTION_SORT_COUNT = 40;
  private static final int MAX_DIGIT_BITS = 12;

  private final long[] scratch;
  private final int[] digitPositions = new int[1 << MAX_DIGIT_BITS];

  /** Creates a sorter for ranges of up to {@code capacity} values. */
  public RadixSorter(int capacity) {
    scratch = new long[capacity];
  }

  /**
   * Sorts {@code values[from, from + count)} by {@code value >>> lowBit}. The order of values that
   * are equal in those bits is unspecified.
   */
  public void sortRange(long[] values, int from, int count, int lowBit) {
    if (count <= MAX_INSERTION_SORT_COUNT) {
      sortByInsertion(values, from, from + count);
      return;
    }
    long min = Long.MAX_VALUE;
    long max = 0;
    for (int i = from; i < from + count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    long base = min >>> lowBit << lowBit;
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros((max - base) >>> lowBit);
    if (keyBits == 0) {
      return;
    }
    // A histogram much larger than the input costs more than another pass.
    int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    int maxDigitBits = Math.min(MAX_DIGIT_BITS, countBits + 1);
    int passCount = (keyBits + maxDigitBits - 1) / maxDigitBits;
    int digitBits = (keyBits + passCount - 1) / passCount;
    for (int pass = 0; pass < passCount; pass++) {
      int shift = lowBit + pass * digitBits;
      if (pass % 2 == 0) {
        distributeByDigit(values, from, scratch, 0, count, base, shift, digitBits);
      } else {
        distributeByDigit(scratch, 0, values, from, count, base, shift, digitBits);
      }
    }
    if (passCount % 2 == 1) {
      System.arraycopy(scratch, 0, values, from, count);
    }
  }

  private void distributeByDigit(
      long[] source,
      int sourceFrom,
      long[] target,
      int targetFrom,
      int count,
      long base,
      int shift,
      int digitBits) {
    int mask = (1 << digitBits) - 1;
    int[] positions = digitPositions;
    Arrays.fill(positions, 0, mask + 1, 0);
    for (int i = sourceFrom; i < sourceFrom + count; i++) {
      positions[(int) ((source[i] - base) >>> shift) & mask]++;
    }
    int position = targetFrom;
    for (int digit = 0; digit <= mask; digit++) {
      int digitCount = positions[digit];
      positions[digit] = position;
      position += digitCount;
    }
    for (int i = sourceFrom; i < sourceFrom + count; i++) {
      long value = source[i];
      target[positions[(int) ((value - base) >>> shift) & mask]++] = value;
    }
  }

  private static void sortByInsertion(long[] values, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long value = values[i];
      int index = i;
      while (index > from && values[index - 1] > value) {
        values[index] = values[index - 1];
        index--;
      }
      values[index] = value;
    }
  }
}
