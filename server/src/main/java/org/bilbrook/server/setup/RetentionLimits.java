package org.bilbrook.server.setup;

import org.bilbrook.server.node.config.Units;

/**
 * The operator's choice of what the log may delete.
 *
 * @param ageNs age above which history is deleted; 0 for no limit
 * @param sizeBytes size of each replica's log above which history is deleted; 0 for no limit
 */
public record RetentionLimits(long ageNs, long sizeBytes) {
  public static final RetentionLimits KEEP_ALL = new RetentionLimits(0, 0);

  /** Parses {@code keep}, an age such as {@code 30d}, a size, or both with a comma between. */
  public static RetentionLimits parse(String text) {
    if (text.equals("keep")) {
      return KEEP_ALL;
    }
    long ageNs = 0;
    long sizeBytes = 0;
    try {
      for (String part : text.split(",", -1)) {
        if (part.strip().endsWith("B")) {
          sizeBytes = Units.parseSizeBytes(part);
        } else {
          ageNs = Units.parseDurationNs(part);
        }
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "expected keep, an age (30d), a size (2TiB) or both (30d,2TiB), but got " + text, e);
    }
    return new RetentionLimits(ageNs, sizeBytes);
  }
}
