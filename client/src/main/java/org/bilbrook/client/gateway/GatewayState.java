package org.bilbrook.client.gateway;

/** The state of a gateway client's session. */
public enum GatewayState {
  /** Connecting or logging on. After the first logon, submitted orders are buffered meanwhile. */
  CONNECTING,
  /** Logged on; orders are sent. */
  LOGGED_ON,
  /** Final: another client logged on as this gateway, and receives the outstanding outcomes. */
  FENCED,
  /** Final: the client is a standby, and another publisher is live on its gateway. */
  OCCUPIED,
  /**
   * Final: the service rejected the credentials, the gateway identifier or the protocol, or its log
   * was restored.
   */
  REJECTED,
  /** Final: closed by the application. */
  CLOSED;

  /** Returns whether the client has stopped and will not log on again. */
  public boolean isFinal() {
    return this != CONNECTING && this != LOGGED_ON;
  }
}
