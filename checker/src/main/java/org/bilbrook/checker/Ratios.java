package org.bilbrook.checker;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Arithmetic for report figures, which are null where there is no data. */
final class Ratios {
  private Ratios() {}

  static @Nullable Double divide(double numerator, double denominator) {
    return denominator == 0 ? null : numerator / denominator;
  }

  static @Nullable Double divide(long numerator, long denominator) {
    return divide((double) numerator, (double) denominator);
  }

  static @Nullable Double findMin(List<Double> values) {
    return values.isEmpty() ? null : Collections.min(values);
  }

  static @Nullable Double findMax(List<Double> values) {
    return values.isEmpty() ? null : Collections.max(values);
  }

  /** A negative {@code durationNs} means no data. */
  static @Nullable Double toMillis(long durationNs) {
    return durationNs < 0 ? null : Math.round(durationNs / 1e3) / 1e3;
  }
}
