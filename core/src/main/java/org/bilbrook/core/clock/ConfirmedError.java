package org.bilbrook.core.clock;

/**
 * The latest clock error that probes have confirmed. A stall or a queue widens the causal bracket,
 * which then confirms a change only beyond its excess width. See
 * journal/bugs/stalled-probe-keeps-correction.md.
 */
final class ConfirmedError {
  /** An excluded error moves inside the bracket by this multiple of its distance from it. */
  private static final double EXCLUSION_FACTOR = 4;

  private double errorNs;

  /** Adds a change that needs no transit as evidence, such as a step between the host's clocks. */
  void addChange(double changeNs) {
    errorNs += changeNs;
  }

  /** Follows {@code newErrorNs} to within {@code excessRadiusNs}. */
  void updateError(double newErrorNs, double excessRadiusNs) {
    errorNs = Numbers.clamp(errorNs, newErrorNs - excessRadiusNs, newErrorNs + excessRadiusNs);
  }

  /**
   * Returns {@code estimateNs} if it is within {@code radiusNs} of {@code middleNs}. The further it
   * is excluded, the nearer the result is to the middle, because an error at the edge would need a
   * path without delay. The confirmed error replaces a middle that is within {@code
   * excessRadiusNs}, since either direction can have the excess.
   */
  double clampEstimate(double estimateNs, double middleNs, double radiusNs, double excessRadiusNs) {
    double edgeNs = middleNs + Numbers.clampMagnitude(estimateNs - middleNs, Math.max(0, radiusNs));
    double targetNs = middleNs + Numbers.clampMagnitude(errorNs - middleNs, excessRadiusNs);
    return edgeNs
        + Numbers.clampMagnitude(
            targetNs - edgeNs, EXCLUSION_FACTOR * Math.abs(estimateNs - edgeNs));
  }

  double getErrorNs() {
    return errorNs;
  }
}
