package org.bilbrook.checker;

import java.util.List;

/**
 * The delays that a run injects between one gateway and the replicas. No probe can distinguish half
 * of a round trip from clock error.
 *
 * @param baseRoundTripNs the round trip that applies throughout the run
 * @param baseOneWayDelayNs the longer of its two directions
 * @param maxJitterNs the random delay that a round trip practically never exceeds
 */
public record InjectedPath(
    long baseRoundTripNs, long baseOneWayDelayNs, long maxJitterNs, List<Delay> delays) {
  /** A path without injected delays. */
  public static final InjectedPath DIRECT = new InjectedPath(0, 0, 0, List.of());

  /** A fault that adds {@code delayNs} for the orders with true times in an interval. */
  public record Delay(long startNs, long endNs, long delayNs) {}

  /** Returns the round trip, without jitter, that can affect an order. */
  public long getRoundTripNs(long trueTimeNs) {
    long roundTripNs = baseRoundTripNs;
    for (int index = 0; index < delays.size(); index++) {
      Delay delay = delays.get(index);
      if (trueTimeNs >= delay.startNs() && trueTimeNs < delay.endNs()) {
        roundTripNs += delay.delayNs();
      }
    }
    return roundTripNs;
  }

  /** Returns whether both directions have the same delay throughout the run. */
  boolean isSymmetric() {
    return delays.isEmpty() && 2 * baseOneWayDelayNs == baseRoundTripNs;
  }

  /** Returns the longest one-way delay, jitter included, that can affect an order. */
  long getOneWayDelayNs(long trueTimeNs) {
    return baseOneWayDelayNs + maxJitterNs / 2 + getRoundTripNs(trueTimeNs) - baseRoundTripNs;
  }
}
