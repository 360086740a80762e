package org.bilbrook.tools.simulate;

import java.util.function.IntToLongFunction;
import org.bilbrook.core.ordering.RadixSorter;

/** Sorts a window's order indices by a key, with the service's own sort so that costs compare. */
final class KeySorter {
  private RadixSorter sorter = new RadixSorter(0);
  private long[] entries = new long[0];
  private long indexMask;

  /** Sorts the indices {@code [0, count)}; {@link #getIndex} then returns them. */
  void sortIndices(int count, IntToLongFunction keyByIndex) {
    if (entries.length < count) {
      entries = new long[2 * count];
      sorter = new RadixSorter(2 * count);
    }
    long minKey = Long.MAX_VALUE;
    for (int index = 0; index < count; index++) {
      entries[index] = keyByIndex.applyAsLong(index);
      minKey = Math.min(minKey, entries[index]);
    }
    int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(count);
    indexMask = (1L << indexBits) - 1;
    for (int index = 0; index < count; index++) {
      long keyOffset = Math.min(entries[index] - minKey, Long.MAX_VALUE >>> indexBits);
      entries[index] = keyOffset << indexBits | index;
    }
    sorter.sortRange(entries, 0, count, indexBits);
  }

  int getIndex(int position) {
    return (int) (entries[position] & indexMask);
  }
}
