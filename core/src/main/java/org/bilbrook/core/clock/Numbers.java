package org.bilbrook.core.clock;

/** Arithmetic that Java 17 lacks. */
final class Numbers {
  private Numbers() {}

  static double clamp(double value, double min, double max) {
    return Math.max(min, Math.min(max, value));
  }

  static double clampMagnitude(double value, double maxMagnitude) {
    return clamp(value, -maxMagnitude, maxMagnitude);
  }

  /** Clamps {@code value} to the range from 0 to {@code limit}. */
  static double clampToward(double value, double limit) {
    return clamp(value, Math.min(0, limit), Math.max(0, limit));
  }

  /** Moves {@code value} toward 0 by {@code magnitude}, but not beyond 0. */
  static double subtractMagnitude(double value, double magnitude) {
    return value - clampMagnitude(value, magnitude);
  }

  static double square(double value) {
    return value * value;
  }

  /** Falls from 1 to 0, and is 1/2 at {@code limit}. It is polynomial, as real tails are. */
  static double computeInlierWeight(double value, double limit) {
    double ratio = square(value / limit);
    return 1 / (1 + ratio * ratio * ratio);
  }
}
