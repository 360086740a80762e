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

  static double square(double value) {
    return value * value;
  }
}
