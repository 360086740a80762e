package org.bilbrook.checker;

import org.agrona.collections.LongArrayList;

/**
 * The earliest acknowledgement of each batch that one shard has seen, by {@link BatchTable} index.
 */
final class FirstAcknowledgements {
  private final LongArrayList timesNs = new LongArrayList();

  void recordAcknowledgement(int batchIndex, long timeNs) {
    while (timesNs.size() <= batchIndex) {
      timesNs.addLong(RunDescription.NEVER);
    }
    if (timeNs < timesNs.getLong(batchIndex)) {
      timesNs.setLong(batchIndex, timeNs);
    }
  }

  long getTimeNs(int batchIndex) {
    return batchIndex < timesNs.size() ? timesNs.getLong(batchIndex) : RunDescription.NEVER;
  }
}
