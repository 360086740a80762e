package org.bilbrook.core.clock;

/**
 * The sum of a clock's steps in one session. The tracked offset of the first readings moves with
 * their jitter, so its unsignalled changes count only while their sum exceeds that jitter. With few
 * probes, a later reading also moves it, so such a change must exceed the jitter's deviation.
 */
final class StepSum {
  /** After this many probes, the jitter's scale and the tracked offset have converged. */
  private static final int EARLY_PROBE_COUNT = 64;

  private double certainSumNs;
  private double earlySumNs;
  private boolean isEarlySumCounted;
  private boolean hasPossibleStep;

  /**
   * Adds a probe's change of the tracked offset.
   *
   * @param stepNs the change, or 0 if it is small enough for noise or slew
   * @param isSignalled whether the gateway signalled the step
   * @param probeCount the number of probes in this session, including this one
   * @param jitterExtentNs the jitter's extent, including this probe's reading
   */
  void addProbe(double stepNs, boolean isSignalled, long probeCount, double jitterExtentNs) {
    hasPossibleStep |= stepNs != 0;
    boolean isEarly = probeCount <= EARLY_PROBE_COUNT;
    if (isEarly && !isSignalled) {
      earlySumNs += stepNs;
    } else if (isSignalled || Math.abs(stepNs) > jitterExtentNs / JitterModel.EXTENT_SCORE) {
      certainSumNs += stepNs;
    }
    if (isEarly) {
      // Two readings differ by up to twice the extent.
      isEarlySumCounted = Math.abs(earlySumNs) > 2 * jitterExtentNs;
    }
  }

  /** Returns whether any probe had a change, including one that is not counted. */
  boolean hasPossibleStep() {
    return hasPossibleStep;
  }

  double getSumNs() {
    return certainSumNs + (isEarlySumCounted ? earlySumNs : 0);
  }
}
