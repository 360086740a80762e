package org.bilbrook.server.node;

/**
 * The table {@code [http]}.
 *
 * @param bind address of the metrics, liveness and readiness endpoints; empty means loopback. They
 *     are unauthenticated and show batch counters before release, so firms must not reach them
 */
public record HttpSettings(String bind) {
  public static final HttpSettings DEFAULTS = new HttpSettings("");
}
