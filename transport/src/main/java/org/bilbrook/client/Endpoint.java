package org.bilbrook.client;

import java.net.InetSocketAddress;
import org.bilbrook.transport.HostResolver;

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

  /** Returns the address without a name lookup: unresolved unless {@code host} is an IP address. */
  public InetSocketAddress toSocketAddress() {
    return HostResolver.createAddress(host, port);
  }
}
