package org.bilbrook.server.ingress;

/** The identity that a connection's first message claims. */
sealed interface GatewayIdentity permits Logon, StandbyRequest {
  int gatewayId();

  boolean isPublisher();

  String firmName();

  String token();
}
