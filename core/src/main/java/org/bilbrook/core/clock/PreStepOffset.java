package org.bilbrook.core.clock;

/**
 * A clock's offset before a step in a baseline that has not settled. Such a baseline absorbs a slew
 * or a jump of the base clock that reverses the step, which would leave the step corrected for
 * good.
 */
final class PreStepOffset {
  /** Covers the wander of the clock and of market time. */
  private static final double TOLERANCE_NS = 20_000;

  // The limits that each direction's fastest transit sets.
  private double minOffsetNs = Double.NEGATIVE_INFINITY;
  private double maxOffsetNs = Double.POSITIVE_INFINITY;

  /** Adds the offsets that a probe before the step allows. */
  void addBracket(double minNs, double maxNs) {
    minOffsetNs = Math.max(minOffsetNs, minNs);
    maxOffsetNs = Math.min(maxOffsetNs, maxNs);
  }

  /**
   * Returns the movement of the clock that {@code baseline} has absorbed. Queues explain at most
   * the change of the half round trip, and a movement of twice that counts in full.
   */
  double computeAbsorbedNs(Baseline baseline) {
    double movementNs = baseline.getOffsetNs() - (minOffsetNs + maxOffsetNs) / 2;
    double pathNs =
        Math.abs((maxOffsetNs - minOffsetNs) / 2 - baseline.getDelayNs())
            + 3 * baseline.getNoiseNs()
            + TOLERANCE_NS;
    return Numbers.clampMagnitude(movementNs, 2 * Math.max(0, Math.abs(movementNs) - pathNs));
  }
}
