package org.bilbrook.tools.scenario;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The {@code [misbehaviour]} table, which applies from the start of warm-up to the end of the run.
 *
 * @param overLimitRanks gateways whose rate limit is their order rate divided by {@code
 *     overLimitFactor}
 * @param connectionsPerSecond the positive connection rates, each of one additional firm
 */
public record Misbehaviour(
    List<Integer> overLimitRanks, double overLimitFactor, Map<Kind, Double> connectionsPerSecond) {

  public static final Misbehaviour NONE = new Misbehaviour(List.of(), 1, Map.of());

  /** What a client does on each of its connections. */
  public enum Kind {
    /** Logs on, and sends a frame that has fewer records than its {@code orderCount}. */
    MALFORMED_FRAME,
    /** Logs on, and sends a frame of twice the maximum length. */
    OVERSIZED_FRAME,
    /** Logs on, sends the first half of a frame, and stays connected. */
    TRUNCATED_FRAME,
    WRONG_TOKEN,
    REVOKED_TOKEN,
    /** Completes the TLS handshake, and sends nothing. */
    IDLE_TLS,
    /** Connects, and starts no TLS handshake. */
    IDLE_TCP,
    /** Logs on, sends a backlog of expired orders, and disconnects at the first outcome. */
    RECONNECT_WITH_BACKLOG,
    /** Sends a recorded {@code ClientHello}, which costs it no computation, and disconnects. */
    REPLAYED_HELLO;

    /** Returns the key in the scenario file. */
    public String getKey() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns whether no client misbehaves. */
  public boolean isEmpty() {
    return overLimitRanks.isEmpty() && connectionsPerSecond.isEmpty();
  }
}
