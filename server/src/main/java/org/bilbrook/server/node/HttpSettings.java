package org.bilbrook.server.node;

import org.bilbrook.server.node.config.NodeConfig;

/**
 * The table {@code [http]}.
 *
 * @param bind address of the metrics, liveness and readiness endpoints; empty means loopback. They
 *     are unauthenticated and show batch counters before release, so firms must not reach them
 */
public record HttpSettings(String bind) {
  public static final HttpSettings DEFAULTS = new HttpSettings("");

  /** Validates {@code bind}. */
  public HttpSettings {
    if (!bind.isEmpty() && !NodeConfig.isValidHost(bind.replaceFirst("^\\[(.*:.*)]$", "$1"))) {
      throw new IllegalArgumentException(
          "expected a host name or an IP address, without a port, but got \"" + bind + "\"");
    }
  }
}
