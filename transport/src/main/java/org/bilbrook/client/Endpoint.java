package org.bilbrook.client;

import java.net.InetSocketAddress;
import java.util.List;
import org.bilbrook.protocol.FormatException;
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

  /** Parses the lines of an {@code Endpoints} message, or throws {@link FormatException}. */
  public static List<Endpoint> parseLines(String lines) {
    return lines.lines().map(Endpoint::parseLine).toList();
  }

  private static Endpoint parseLine(String line) {
    String[] fields = line.split(" ", -1);
    try {
      return new Endpoint(fields[0], fields[1], fields[2], Integer.parseInt(fields[3]));
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new FormatException("the endpoint '" + line + "' is not a node, zone, host and port");
    }
  }

  /** Returns the address without a name lookup: unresolved unless {@code host} is an IP address. */
  public InetSocketAddress toSocketAddress() {
    return HostResolver.createAddress(host, port);
  }
}
