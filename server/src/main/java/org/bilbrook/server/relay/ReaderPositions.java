package org.bilbrook.server.relay;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The next batch that each firm needs from a spool. A firm's position remains after it has left, so
 * that the spool keeps what it will ask for. Thread-safe.
 */
final class ReaderPositions {
  private final Map<Integer, Long> nextBatchNumbersByFirmId = new ConcurrentHashMap<>();

  void setPositions(Map<Integer, Long> batchNumbersByFirmId) {
    nextBatchNumbersByFirmId.putAll(batchNumbersByFirmId);
  }

  /** Returns whether a firm's next batch is in the range, both of whose ends are included. */
  boolean hasPositionIn(long minBatchNumber, long maxBatchNumber) {
    return nextBatchNumbersByFirmId.values().stream()
        .anyMatch(batchNumber -> batchNumber >= minBatchNumber && batchNumber <= maxBatchNumber);
  }
}
