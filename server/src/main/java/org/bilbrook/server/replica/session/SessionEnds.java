package org.bilbrook.server.replica.session;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.bilbrook.protocol.Limits;
import org.bilbrook.server.replica.state.Session;

/**
 * The lease of each gateway whose session end the feed has yet to get. A connection at a responsive
 * source or a LeaseRenewal renews it, and it runs only while the market can accept the client's
 * logon. See journal/session-lease.md.
 */
final class SessionEnds {
  private static final long LEASE_NS = TimeUnit.SECONDS.toNanos(1);

  private final BitSet leasedGatewayIds = new BitSet();
  private final long[] usedTimesNs = new long[Limits.MAX_GATEWAY_COUNT];
  private final long[] renewalNumbers = new long[Limits.MAX_GATEWAY_COUNT];
  private final BitSet expiredGatewayIds = new BitSet();

  void updateSession(int gatewayId, Session session) {
    leasedGatewayIds.set(gatewayId, session.endState() != Session.EndState.NONE);
    if (session.endState() == Session.EndState.NONE) {
      renewLease(gatewayId);
      renewalNumbers[gatewayId] = 0;
    }
  }

  /** Renews a lease that has not expired, unless {@code number} is a replay. */
  void applyRenewal(int gatewayId, long number) {
    if (leasedGatewayIds.get(gatewayId)
        && !expiredGatewayIds.get(gatewayId)
        && number > renewalNumbers[gatewayId]) {
      renewalNumbers[gatewayId] = number;
      renewLease(gatewayId);
    }
  }

  /**
   * Counts {@code elapsedNs}, during which some source accepted logons.
   *
   * @param unreadNs the age of the sources' oldest unread message, which may be a renewal or a
   *     logon
   * @param canExpire false while the log may be rolled back, because the end could then take the
   *     sequence number of a lost order
   */
  void advanceLeases(
      long elapsedNs,
      long unreadNs,
      boolean canExpire,
      IntPredicate isConnected,
      IntPredicate hasDeferredLogon) {
    for (int gatewayId = leasedGatewayIds.nextSetBit(0);
        gatewayId >= 0;
        gatewayId = leasedGatewayIds.nextSetBit(gatewayId + 1)) {
      if (isConnected.test(gatewayId)) {
        renewLease(gatewayId);
      } else if (!hasDeferredLogon.test(gatewayId)) {
        usedTimesNs[gatewayId] += elapsedNs;
        if (canExpire && usedTimesNs[gatewayId] - unreadNs >= LEASE_NS) {
          expireLease(gatewayId);
        }
      }
    }
  }

  /** Makes the end of a disconnected gateway due at once. */
  void expireLease(int gatewayId) {
    expiredGatewayIds.set(gatewayId);
  }

  boolean isLeaseHalfUsed(int gatewayId) {
    return usedTimesNs[gatewayId] >= LEASE_NS / 2;
  }

  /** Returns the first gateway from {@code firstGatewayId} on whose end is due, or -1. */
  int findDueGateway(int firstGatewayId) {
    return expiredGatewayIds.nextSetBit(firstGatewayId);
  }

  void renewLease(int gatewayId) {
    usedTimesNs[gatewayId] = 0;
    expiredGatewayIds.clear(gatewayId);
  }
}
