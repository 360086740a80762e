package org.bilbrook.server.ingress;

import java.util.BitSet;
import org.bilbrook.protocol.Limits;
import org.bilbrook.server.node.admin.FirmRegistry;

/** The limits on unconfirmed outcomes that a worker advertises to its gateways. */
final class ConfirmationLimits {
  /** Half of one firm's quota, so that late confirmation alone never limits a gateway. */
  private static final int TOTAL_ALLOWANCE_BYTES = 4 << 20;

  /** The leader resends this much after a logon without a delay. */
  private static final int MAX_ALLOWANCE_BYTES = 256 << 10;

  private BitSet limitedGatewayIds = new BitSet();
  private int allowanceBytes;

  void applyRegistry(FirmRegistry registry) {
    int gatewayCount = registry.getFirms().stream().mapToInt(it -> it.gatewayIds().size()).sum();
    allowanceBytes =
        Math.min(MAX_ALLOWANCE_BYTES, TOTAL_ALLOWANCE_BYTES / Math.max(1, gatewayCount));
  }

  /** Sets the gateways whose firms exceed their quota of unconfirmed outcomes. */
  void setLimitedGateways(BitSet gatewayIds) {
    limitedGatewayIds = gatewayIds;
  }

  /** Returns the first gateway sequence number that the session's client must not assign. */
  long getSequenceLimit(GatewaySession session) {
    return limitedGatewayIds.get(session.gatewayId)
        ? session.confirmedGatewaySequence + 1 + Limits.LIMITED_UNCONFIRMED_ORDER_COUNT
        : Long.MAX_VALUE;
  }

  /** Returns the bytes of outcomes that the session's client may leave unconfirmed by choice. */
  int getAllowanceBytes(GatewaySession session) {
    return limitedGatewayIds.get(session.gatewayId) ? 0 : allowanceBytes;
  }
}
