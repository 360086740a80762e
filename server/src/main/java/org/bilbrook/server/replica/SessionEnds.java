package org.bilbrook.server.replica;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.sbe.sequencer.LogonState;

/**
 * The lease of each gateway whose session end the feed has yet to get. A connection at a responsive
 * source renews it, and it runs only while the market can accept the client's logon. See
 * journal/session-lease.md.
 */
final class SessionEnds {
  private static final long LEASE_NS = TimeUnit.SECONDS.toNanos(1);

  /** Other firms can keep the sources busy at will, so that extends a lease by at most this. */
  private static final long MAX_EXTENSION_NS = 4 * LEASE_NS;

  private final BitSet leasedGatewayIds = new BitSet();
  private final long[] usedTimesNs = new long[Limits.MAX_GATEWAY_COUNT];
  private final long[] extensionsNs = new long[Limits.MAX_GATEWAY_COUNT];

  void updateSession(int gatewayId, Session session) {
    leasedGatewayIds.set(gatewayId, session.endState() != Session.EndState.NONE);
    if (session.endState() != Session.EndState.DISCONNECTED) {
      renewLease(gatewayId);
    }
  }

  /**
   * Counts {@code elapsedNs}, during which the market as a whole had {@code logonState}.
   *
   * @param isLogConfirmed false while the log may be rolled back. No lease then expires, because
   *     the end could take the sequence number of a lost order
   */
  void advanceLeases(
      long elapsedNs,
      LogonState logonState,
      boolean isLogConfirmed,
      IntPredicate isConnected,
      IntPredicate hasDeferredLogon) {
    for (int gatewayId = leasedGatewayIds.nextSetBit(0);
        gatewayId >= 0;
        gatewayId = leasedGatewayIds.nextSetBit(gatewayId + 1)) {
      if (isConnected.test(gatewayId)) {
        renewLease(gatewayId);
      } else if (logonState != LogonState.CLOSED && !hasDeferredLogon.test(gatewayId)) {
        long extensionNs =
            logonState == LogonState.BUSY
                ? Math.min(elapsedNs, MAX_EXTENSION_NS - extensionsNs[gatewayId])
                : 0;
        extensionsNs[gatewayId] += extensionNs;
        long usedNs = usedTimesNs[gatewayId] + elapsedNs - extensionNs;
        if (isLogConfirmed || usedNs < LEASE_NS) {
          usedTimesNs[gatewayId] = usedNs;
        }
      }
    }
  }

  /** Makes the end of a disconnected gateway due at once. */
  void expireLease(int gatewayId) {
    usedTimesNs[gatewayId] = LEASE_NS;
  }

  boolean isLeaseHalfUsed(int gatewayId) {
    return usedTimesNs[gatewayId] >= LEASE_NS / 2;
  }

  /** Returns the first gateway from {@code firstGatewayId} on whose end is due, or -1. */
  int findDueGateway(int firstGatewayId) {
    int gatewayId = leasedGatewayIds.nextSetBit(firstGatewayId);
    while (gatewayId >= 0 && usedTimesNs[gatewayId] < LEASE_NS) {
      gatewayId = leasedGatewayIds.nextSetBit(gatewayId + 1);
    }
    return gatewayId;
  }

  private void renewLease(int gatewayId) {
    usedTimesNs[gatewayId] = 0;
    extensionsNs[gatewayId] = 0;
  }
}
