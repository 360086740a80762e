package org.bilbrook.client;

import java.net.InetSocketAddress;

/**
 * The address at which one ingress or relay worker accepts firms.
 *
 * @param node name of the node; endpoints with the same name fail together
 * @param zone availability zone of the node
 * @param host host name or IP address
 * @param port TCP port
 */
public record Endpoint(String node, String zone, String host, int port) {
  /** Validates {@code port}. */
  public Endpoint {
    if (port < 1 || port > 65535) {
      throw new IllegalArgumentException("port must be in [1, 65535], but is " + port);
    }
  }

  /** Resolves {@code host}, which blocks on DNS unless it is an IP address. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }
}
