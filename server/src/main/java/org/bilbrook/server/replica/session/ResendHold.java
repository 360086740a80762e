package org.bilbrook.server.replica.session;

import java.util.BitSet;

/**
 * Holds the horizon for the gateways that have left a failed source and are resending their orders.
 * Their new sources limit its duration. See journal/order-streams.md.
 */
final class ResendHold {
  private final BitSet gatewayIds = new BitSet();
  private long floorNs;

  boolean isEmpty() {
    return gatewayIds.isEmpty();
  }

  /** Returns the earliest time that a resent order may have, or {@link Long#MAX_VALUE}. */
  long getFloorNs() {
    return isEmpty() ? Long.MAX_VALUE : floorNs;
  }

  void add(int gatewayId, long sessionFloorNs) {
    floorNs = Math.min(getFloorNs(), sessionFloorNs);
    gatewayIds.set(gatewayId);
  }

  boolean contains(int gatewayId) {
    return gatewayIds.get(gatewayId);
  }

  void remove(int gatewayId) {
    gatewayIds.clear(gatewayId);
  }

  void clear() {
    gatewayIds.clear();
  }
}
