package org.bilbrook.client.gateway;

import java.io.IOException;

/** A gateway client could not log on, or has stopped. The message names the cause. */
public final class GatewayException extends IOException {
  private static final long serialVersionUID = 1;

  GatewayException(String message) {
    super(message);
  }
}
