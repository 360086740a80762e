package org.bilbrook.client.gateway;

import java.io.IOException;

/** A gateway client could not log on, or has stopped. The message names the cause. */
public final class GatewayException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isOccupied;

  GatewayException(String message) {
    this(message, false);
  }

  GatewayException(String message, boolean isOccupied) {
    super(message);
    this.isOccupied = isOccupied;
  }

  /** Returns whether a standby's logon found a live publisher, and may be repeated later. */
  public boolean isOccupied() {
    return isOccupied;
  }
}
