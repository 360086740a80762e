package org.bilbrook.tools.simulate;

import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * The orders whose true times lie in one interval, as parallel columns. Each gateway's orders are
 * contiguous and in sequence.
 */
final class OrderWindow {
  final IntArrayList gatewayIds = new IntArrayList();
  final IntArrayList raceIds = new IntArrayList();
  final LongArrayList trueTimesNs = new LongArrayList();
  final LongArrayList stampsNs = new LongArrayList();
  final LongArrayList meanErrorsNs = new LongArrayList();
  final LongArrayList arrivalTimesNs = new LongArrayList();
  final LongArrayList reportedBoundsNs = new LongArrayList();

  int getCount() {
    return gatewayIds.size();
  }

  /** Removes the orders from index {@code count} on. */
  void truncate(int count) {
    for (int index = getCount() - 1; index >= count; index--) {
      gatewayIds.removeAt(index);
      raceIds.removeAt(index);
      trueTimesNs.removeAt(index);
      stampsNs.removeAt(index);
      meanErrorsNs.removeAt(index);
      arrivalTimesNs.removeAt(index);
      reportedBoundsNs.removeAt(index);
    }
  }

  void clear() {
    gatewayIds.clear();
    raceIds.clear();
    trueTimesNs.clear();
    stampsNs.clear();
    meanErrorsNs.clear();
    arrivalTimesNs.clear();
    reportedBoundsNs.clear();
  }
}
