package org.bilbrook.server.sequencer;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The gateways that have moved to another source and are resending their orders. The horizon waits
 * for them, so that a move refuses nothing. See journal/gateway-handover.md.
 */
final class Handovers {
  private final Map<Integer, Long> startTimesNsByGatewayId = new LinkedHashMap<>();
  private long floorNs;

  /** Advances only while the leader is ready for fragments. */
  private long waitedNs;

  boolean isEmpty() {
    return startTimesNsByGatewayId.isEmpty();
  }

  /** Returns the earliest time that a resent order may have, or {@link Long#MAX_VALUE}. */
  long getFloorNs() {
    return isEmpty() ? Long.MAX_VALUE : floorNs;
  }

  void add(int gatewayId, long sessionFloorNs) {
    floorNs = Math.min(getFloorNs(), sessionFloorNs);
    startTimesNsByGatewayId.putIfAbsent(gatewayId, waitedNs);
  }

  void remove(int gatewayId) {
    startTimesNsByGatewayId.remove(gatewayId);
  }

  /** Adds {@code elapsedNs} to the wait, and returns the gateways that exceed {@code timeoutNs}. */
  List<Integer> findExpired(long elapsedNs, long timeoutNs) {
    if (isEmpty()) {
      return List.of();
    }
    waitedNs += elapsedNs;
    return startTimesNsByGatewayId.entrySet().stream()
        .takeWhile(entry -> waitedNs - entry.getValue() > timeoutNs)
        .map(Map.Entry::getKey)
        .toList();
  }
}
