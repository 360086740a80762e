package org.bilbrook.core.clock;

/**
 * Limits that apply to every gateway's clock.
 *
 * @param maxClockDeviationNs a residual standard deviation above this marks a gateway as degraded
 * @param maxWindowNs a clock error or a declared bound above this makes the service refuse orders
 * @param strictReportedBounds limits corrections so that the order also respects the gateways' own
 *     reported bounds on any network. Off by default, because it gives up most of the accuracy
 *     gain; turn it on where market rules cite reported bounds. See journal/declared-bounds.md.
 */
public record ClockSettings(
    long maxClockDeviationNs, long maxWindowNs, boolean strictReportedBounds) {
  public static final ClockSettings DEFAULTS = new ClockSettings(60_000, 5_000_000, false);

  private static final long MAX_BRACKET_NS = 100_000_000;

  public ClockSettings {
    if (maxClockDeviationNs <= 0) {
      throw new IllegalArgumentException(
          "max_clock_deviation must be positive: " + maxClockDeviationNs + " ns");
    }
    if (maxWindowNs <= 0 || maxWindowNs > 1_000_000_000) {
      throw new IllegalArgumentException(
          "max_window must be positive and at most 1 s: " + maxWindowNs + " ns");
    }
  }

  /** Returns the widest causal bracket that can confirm the market offset. It enters bounds. */
  static long computeMaxBracketNs(long maxWindowNs) {
    return Math.min(maxWindowNs, MAX_BRACKET_NS);
  }
}
