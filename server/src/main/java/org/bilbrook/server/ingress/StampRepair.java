package org.bilbrook.server.ingress;

import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.bilbrook.protocol.OrderRecord;

/**
 * Lowers the stamps from before a clock's backward step to those after it. The later orders would
 * otherwise be raised, beyond their narrower report. See journal/bugs/strict-bounds-at-repair.md.
 */
final class StampRepair {
  private final ExpandableArrayBuffer records = new ExpandableArrayBuffer();
  private final IntArrayList positions = new IntArrayList();

  /**
   * Lowers each stamp of {@code frame}, by at most {@code stepNs}, to the earliest of the later
   * stamps and the probe's reading, but not below {@code floorStampNs}. The frame then refers to a
   * copy, until the next call.
   */
  void lowerStamps(Frame frame, long stepNs, long floorStampNs) {
    records.putBytes(0, frame.buffer, frame.recordsOffset, frame.recordsLength);
    positions.clear();
    for (int position = 0;
        position < frame.recordsLength;
        position += OrderRecord.getRecordLength(records, position)) {
      positions.addInt(position);
    }
    long limitNs = Math.max(Integer.MIN_VALUE, frame.probe.getReadingNs() - frame.baseStampNs);
    long maxDistanceNs = 0;
    for (int index = positions.size() - 1; index >= 0; index--) {
      int position = positions.getInt(index);
      int offsetNs = OrderRecord.getTimeOffsetNs(records, position);
      limitNs = Math.min(limitNs, offsetNs);
      long loweredNs =
          Math.clamp(
              floorStampNs - frame.baseStampNs, Math.max(limitNs, offsetNs - stepNs), offsetNs);
      OrderRecord.putTimeOffsetNs(records, position, (int) loweredNs);
      maxDistanceNs = Math.max(maxDistanceNs, offsetNs - loweredNs);
    }
    frame.replaceRecords(records, maxDistanceNs);
  }
}
