package org.bilbrook.core.ordering;

/**
 * Gives one gateway's orders ascending times. No time is earlier than its own order's, so no later
 * order can advance an earlier one. See journal/bursts.md.
 *
 * <p>Earlier orders delay those of a busy, noisy gateway, and its model entry compensates that. An
 * order after a pause has no such delay, and so gets the compensation added back.
 *
 * @param minPauseNs a time that exceeds all earlier ones by more than this follows a pause
 * @param pausePenaltyNs the compensation
 */
public record SequenceRule(int minPauseNs, int pausePenaltyNs) {
  /** The rule of a gateway without a compensation. */
  public static final SequenceRule NONE = new SequenceRule(0, 0);

  /** The previous time of a gateway's first order. */
  public static final long NO_TIME_NS = Long.MIN_VALUE / 4;

  /** Returns the time of an order at {@code timeNs}, whose predecessor got {@code previousNs}. */
  public long assignTimeNs(long previousNs, long timeNs) {
    if (pausePenaltyNs == 0) {
      return Math.max(previousNs, timeNs);
    }
    boolean followsPause = timeNs - previousNs > minPauseNs;
    return followsPause ? timeNs + pausePenaltyNs : Math.max(previousNs, timeNs);
  }
}
