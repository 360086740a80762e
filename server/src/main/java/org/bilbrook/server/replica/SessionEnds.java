package org.bilbrook.server.replica;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.bilbrook.protocol.Limits;

/** Times the disconnected gateways whose session end the feed has yet to get. */
final class SessionEnds {
  /** A client that logs on again within this time, as after an ingress failure, has not ended. */
  static final long RECONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private final BitSet disconnectedGatewayIds = new BitSet();
  private final long[] waitTimesNs = new long[Limits.MAX_GATEWAY_COUNT];

  void updateSession(int gatewayId, Session session) {
    boolean isDisconnected = session.endState() == Session.EndState.DISCONNECTED;
    disconnectedGatewayIds.set(gatewayId, isDisconnected);
    if (!isDisconnected) {
      waitTimesNs[gatewayId] = 0;
    }
  }

  /**
   * Adds {@code waitedNs}, during which the leader could accept logons, to the timer of every
   * gateway that has no deferred logon.
   *
   * @param isLogConfirmed false while the log may be rolled back. No timer then expires, because
   *     the end could take the sequence number of a lost order
   */
  void recordWait(long waitedNs, IntPredicate hasDeferredLogon, boolean isLogConfirmed) {
    for (int gatewayId = disconnectedGatewayIds.nextSetBit(0);
        gatewayId >= 0;
        gatewayId = disconnectedGatewayIds.nextSetBit(gatewayId + 1)) {
      long remainingNs = Math.max(0, RECONNECT_TIMEOUT_NS - 1 - waitTimesNs[gatewayId]);
      long addedNs = isLogConfirmed ? waitedNs : Math.min(waitedNs, remainingNs);
      waitTimesNs[gatewayId] += hasDeferredLogon.test(gatewayId) ? 0 : addedNs;
    }
  }

  /** Makes the end of a disconnected gateway due at once. */
  void expireTimeout(int gatewayId) {
    waitTimesNs[gatewayId] = RECONNECT_TIMEOUT_NS;
  }

  /** Returns the first gateway from {@code firstGatewayId} on whose end is due, or -1. */
  int findDueGateway(int firstGatewayId) {
    int gatewayId = disconnectedGatewayIds.nextSetBit(firstGatewayId);
    while (gatewayId >= 0 && waitTimesNs[gatewayId] < RECONNECT_TIMEOUT_NS) {
      gatewayId = disconnectedGatewayIds.nextSetBit(gatewayId + 1);
    }
    return gatewayId;
  }
}
