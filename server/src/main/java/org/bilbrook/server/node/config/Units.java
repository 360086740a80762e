package org.bilbrook.server.node.config;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses and formats durations such as {@code 1.5ms} and sizes such as {@code 64MiB}. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("\\s*(\\d+(?:\\.\\d+)?)\\s*(\\S+)\\s*");

  private static final Map<String, Long> DURATION_UNITS =
      Map.of(
          "ns", 1L,
          "us", 1_000L,
          "ms", 1_000_000L,
          "s", 1_000_000_000L,
          "min", 60_000_000_000L,
          "h", 3_600_000_000_000L,
          "d", 86_400_000_000_000L);

  private static final Map<String, Long> SIZE_UNITS =
      Map.of(
          "B",
          1L,
          "KiB",
          1L << 10,
          "MiB",
          1L << 20,
          "GiB",
          1L << 30,
          "TiB",
          1L << 40,
          "MB",
          1_000_000L,
          "GB",
          1_000_000_000L,
          "TB",
          1_000_000_000_000L);

  private Units() {}

  /** Returns {@code text} in nanoseconds, or throws {@link IllegalArgumentException}. */
  public static long parseDurationNs(String text) {
    return parseQuantity(
        text, DURATION_UNITS, "a duration such as \"5ms\" (units: ns, us, ms, s, min, h, d)");
  }

  /** Returns {@code text} in bytes, or throws {@link IllegalArgumentException}. */
  public static long parseSizeBytes(String text) {
    return parseQuantity(
        text, SIZE_UNITS, "a size such as \"64MiB\" (units: B, KiB, MiB, GiB, TiB, MB, GB, TB)");
  }

  /** Formats {@code durationNs} in the largest unit that divides it. */
  public static String formatDuration(long durationNs) {
    return durationNs == 0 ? "0s" : formatQuantity(durationNs, DURATION_UNITS);
  }

  /** Formats {@code sizeBytes} in the largest unit that divides it. */
  public static String formatSize(long sizeBytes) {
    return sizeBytes == 0 ? "0B" : formatQuantity(sizeBytes, SIZE_UNITS);
  }

  private static long parseQuantity(String text, Map<String, Long> units, String expected) {
    Matcher matcher = QUANTITY.matcher(text);
    Long scale = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (scale == null) {
      throw new IllegalArgumentException("expected " + expected + ", but got \"" + text + "\"");
    }
    try {
      return new BigDecimal(matcher.group(1))
          .multiply(BigDecimal.valueOf(scale))
          .setScale(0, RoundingMode.HALF_UP)
          .longValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("\"" + text + "\" is too large", e);
    }
  }

  private static String formatQuantity(long value, Map<String, Long> units) {
    Map.Entry<String, Long> unit =
        units.entrySet().stream()
            .filter(entry -> value % entry.getValue() == 0)
            .max(Comparator.comparing(Map.Entry::getValue))
            .orElseThrow();
    return value / unit.getValue() + unit.getKey();
  }
}
