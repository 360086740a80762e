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

  /** Clamps {@code value} to the range from 0 to {@code limit}, widened by {@code margin}. */
  static double clampToward(double value, double limit, double margin) {
    return clamp(value, Math.min(0, limit) - margin, Math.max(0, limit) + margin);
  }

  static double square(double value) {
    return value * value;
  }
}
