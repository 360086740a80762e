package org.bilbrook.client.gateway;

import java.io.IOException;
import java.util.List;
import org.bilbrook.client.Endpoint;

/** A gateway client could not log on, or has stopped. The message names the cause. */
public final class GatewayException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isOccupied;
  private final transient List<Endpoint> advertisedIngresses;

  GatewayException(String message) {
    this(message, false, List.of());
  }

  GatewayException(String message, boolean isOccupied, List<Endpoint> advertisedIngresses) {
    super(message);
    this.isOccupied = isOccupied;
    this.advertisedIngresses = advertisedIngresses;
  }

  /** Returns whether a standby's logon found a live publisher, and may be repeated later. */
  public boolean isOccupied() {
    return isOccupied;
  }

  /**
   * Returns the ingress workers that the service named to the stopped client, if any. A standby
   * passes them to {@link GatewaySettings#withIngresses} for its next logon.
   */
  public List<Endpoint> getAdvertisedIngresses() {
    return advertisedIngresses;
  }
}
