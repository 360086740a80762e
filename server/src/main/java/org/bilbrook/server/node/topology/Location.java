package org.bilbrook.server.node.topology;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;

/**
 * Where a node runs. Each process announces its own.
 *
 * @param threadCount the number of ingress or relay workers, each of which has its own ports
 * @param publicHost the address that firms are given
 */
public record Location(String host, int basePort, String zone, int threadCount, String publicHost) {
  public static final int MAX_PORT = 65535;

  /** No resolver answers for a name in this domain (RFC 6761). */
  private static final String UNKNOWN_HOST = "unknown.invalid";

  /** Throws {@link IllegalArgumentException} for a value that no cluster file may have. */
  public Location {
    if (!NodeConfig.isValidHost(host)
        || !NodeConfig.isValidHost(publicHost)
        || !NodeConfig.isValidName(zone)
        || threadCount < 1
        || threadCount > ClusterConfig.MAX_THREAD_COUNT
        || basePort < 1
        || basePort > MAX_PORT
        || new NodePorts(basePort).getFirmReplayPort(threadCount - 1) > MAX_PORT) {
      throw new IllegalArgumentException(
          "invalid location: host %s, publicHost %s, basePort %d, zone %s, threadCount %d"
              .formatted(host, publicHost, basePort, zone, threadCount)
              .replaceAll("\\P{Print}", "?"));
    }
  }

  /** Creates a location that firms reach at {@code host}. */
  public Location(String host, int basePort, String zone, int threadCount) {
    this(host, basePort, zone, threadCount, host);
  }

  static Location fromConfig(NodeConfig node) {
    return new Location(
        node.host(), node.ports().basePort(), node.zone(), node.threadCount(), node.publicHost());
  }

  /** Returns false for a restored member that has not announced where it runs. */
  @JsonIgnore
  public boolean isKnown() {
    return !host.equals(UNKNOWN_HOST);
  }

  Location withoutHost() {
    return new Location(UNKNOWN_HOST, basePort, zone, threadCount);
  }

  public String formatAddress() {
    return host + ":" + basePort;
  }
}
