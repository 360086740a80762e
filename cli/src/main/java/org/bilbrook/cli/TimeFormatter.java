package org.bilbrook.cli;

import java.time.Instant;

/**
 * Formats UTC times with nine decimals. It formats the date once for each second, because that
 * would otherwise be a fifth of the cost of an export.
 */
final class TimeFormatter {
  private static final int SECOND_NS = 1_000_000_000;

  private long epochSecond = Long.MIN_VALUE;
  private String secondText = "";

  StringBuilder appendTime(StringBuilder output, long epochNs) {
    if (Math.floorDiv(epochNs, SECOND_NS) != epochSecond) {
      epochSecond = Math.floorDiv(epochNs, SECOND_NS);
      secondText = Instant.ofEpochSecond(epochSecond).toString().replace("Z", "");
    }
    // The leading 1 preserves the fraction's leading zeros, and is replaced by the point.
    int pointIndex = output.append(secondText).length();
    output.append(SECOND_NS + Math.floorMod(epochNs, SECOND_NS)).setCharAt(pointIndex, '.');
    return output.append('Z');
  }
}
