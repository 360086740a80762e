package org.bilbrook.checker;

/**
 * The offsets of market time from true time that the corrected times and declared bounds of one
 * batch's orders admit.
 */
final class OffsetInterval {
  /** Market time slews by up to 100 ppm, and a node follows it by up to 300 ppm. */
  private static final double MAX_SLEW = 400e-6;

  private long minOffsetNs = Long.MIN_VALUE;
  private long maxOffsetNs = Long.MAX_VALUE;
  private long minOffsetSequence;
  private long maxOffsetSequence;
  private long firstTrueTimeNs = Long.MAX_VALUE;

  /** Returns how far the offset can change between two true times. */
  static long computeMaxSlewNs(long fromNs, long toNs) {
    return (long) (MAX_SLEW * Math.abs(toNs - fromNs));
  }

  void addOrder(SequencedOrder order) {
    long offsetNs = order.correctedNs - order.trueTimeNs;
    if (offsetNs - order.declaredBoundNs > minOffsetNs) {
      minOffsetNs = offsetNs - order.declaredBoundNs;
      minOffsetSequence = order.sequence;
    }
    if (offsetNs + order.declaredBoundNs < maxOffsetNs) {
      maxOffsetNs = offsetNs + order.declaredBoundNs;
      maxOffsetSequence = order.sequence;
    }
    firstTrueTimeNs = Math.min(firstTrueTimeNs, order.trueTimeNs);
  }

  boolean hasOrders() {
    return firstTrueTimeNs != Long.MAX_VALUE;
  }

  long getMinOffsetNs(long trueTimeNs) {
    return minOffsetNs - computeMaxSlewNs(firstTrueTimeNs, trueTimeNs);
  }

  long getMaxOffsetNs(long trueTimeNs) {
    return maxOffsetNs + computeMaxSlewNs(firstTrueTimeNs, trueTimeNs);
  }

  /** Reports a violation if no offset is within every order's bound at {@code trueTimeNs}. */
  void checkNotEmpty(long trueTimeNs, ViolationLog violations) {
    if (hasOrders() && getMinOffsetNs(trueTimeNs) > getMaxOffsetNs(trueTimeNs)) {
      violations.addViolation(
          Violation.DECLARED_BOUND,
          "the errors of sequence %d (late) and sequence %d (early) differ by %d ns more than their"
              + " bounds",
          minOffsetSequence,
          maxOffsetSequence,
          getMinOffsetNs(trueTimeNs) - getMaxOffsetNs(trueTimeNs));
    }
  }
}
