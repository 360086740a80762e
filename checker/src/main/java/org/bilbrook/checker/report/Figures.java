package org.bilbrook.checker.report;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats report figures for people, independently of the default locale. */
final class Figures {
  private static final String NO_DATA = "n/a";

  private Figures() {}

  static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  static String formatNumber(@Nullable Double value, int decimalCount) {
    return value == null ? NO_DATA : String.format(Locale.ROOT, "%." + decimalCount + "f", value);
  }

  static String formatPercent(@Nullable Double share, int decimalCount) {
    return share == null ? NO_DATA : formatNumber(100 * share, decimalCount) + "%";
  }

  static String formatMicros(@Nullable Double micros) {
    if (micros == null) {
      return NO_DATA;
    } else if (micros >= Report.INFINITE_US) {
      return "infinite";
    } else if (Math.abs(micros) < 1e3) {
      return formatNumber(micros, Math.abs(micros) < 10 ? 1 : 0) + " us";
    } else if (micros < 1e6) {
      return formatNumber(micros / 1e3, micros < 1e5 ? 2 : 0) + " ms";
    }
    return formatNumber(micros / 1e6, 2) + " s";
  }

  static String formatMillis(@Nullable Double millis) {
    return millis == null ? NO_DATA : formatMicros(1e3 * millis);
  }

  static String formatRange(@Nullable Double min, @Nullable Double max) {
    return min == null && max == null
        ? NO_DATA
        : formatNumber(min, 2) + " to " + formatNumber(max, 2);
  }
}
