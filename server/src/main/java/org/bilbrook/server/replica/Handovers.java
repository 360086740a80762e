package org.bilbrook.server.replica;

import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * The gateways that have moved to another source and are resending their orders. The horizon waits
 * for them, so that a move refuses nothing. See journal/gateway-handover.md.
 */
final class Handovers {
  private static final int[] NO_GATEWAY_IDS = {};

  private final BitSet gatewayIds = new BitSet();
  private long floorNs;

  /** Counts from the first of overlapping handovers, so that a series cannot extend the wait. */
  private long waitedNs;

  /** The market time at which {@link #waitedNs} reached the timeout. */
  private long expiryTimeNs;

  boolean isEmpty() {
    return gatewayIds.isEmpty();
  }

  /** Returns the earliest time that a resent order may have, or {@link Long#MAX_VALUE}. */
  long getFloorNs() {
    return isEmpty() ? Long.MAX_VALUE : floorNs;
  }

  void add(int gatewayId, long sessionFloorNs) {
    waitedNs = isEmpty() ? 0 : waitedNs;
    floorNs = Math.min(getFloorNs(), sessionFloorNs);
    gatewayIds.set(gatewayId);
  }

  boolean contains(int gatewayId) {
    return gatewayIds.get(gatewayId);
  }

  void remove(int gatewayId) {
    gatewayIds.clear(gatewayId);
  }

  /**
   * Adds {@code elapsedNs} to the wait, and returns the gateways that had not resent their orders
   * when it exceeded {@code timeoutNs}.
   *
   * @param receivedThroughNs by gateway, the market time through which its source has been read.
   *     Orders that are on their way from that source were resent in time
   */
  int[] findExpired(
      long elapsedNs, long timeoutNs, long marketTimeNs, IntToLongFunction receivedThroughNs) {
    expiryTimeNs = waitedNs <= timeoutNs ? marketTimeNs : expiryTimeNs;
    waitedNs += elapsedNs;
    return isEmpty() || waitedNs <= timeoutNs
        ? NO_GATEWAY_IDS
        : gatewayIds.stream()
            .filter(id -> receivedThroughNs.applyAsLong(id) >= expiryTimeNs)
            .toArray();
  }
}
