package org.bilbrook.server.ingress;

/** The identity that a connection's first message claims. */
sealed interface GatewayIdentity permits Logon, StandbyRequest {
  int gatewayId();

  boolean isPublisher();

  /** Returns whether the client is a publisher that waits for the gateway to become vacant. */
  boolean isStandbyPublisher();

  /** Standby publishers share slots with each other, and never with the gateway's live client. */
  default boolean sharesSlotWith(GatewayIdentity other) {
    return gatewayId() == other.gatewayId() && isStandbyPublisher() == other.isStandbyPublisher();
  }

  String firmName();

  String token();
}
