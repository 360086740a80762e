package org.bilbrook.server.log;

/**
 * The {@code [log]} table of the cluster file.
 *
 * @param electionTimeoutMs silence from the leader after which a follower starts an election
 * @param diskTimeoutMs duration of one write after which a leader treats its disk as hung
 * @param reservedSpaceMib free disk space below which the market halts
 * @param retentionHours age above which segments are deleted; 0 keeps them at any age
 * @param retentionMib total size above which the oldest segments are deleted; 0 is unlimited
 * @param exportDirectory directory to which a segment is copied before deletion; empty for none
 */
public record LogSettings(
    int electionTimeoutMs,
    int diskTimeoutMs,
    long reservedSpaceMib,
    double retentionHours,
    long retentionMib,
    String exportDirectory) {

  /** The defaults, which delete nothing. */
  public static final LogSettings DEFAULTS = new LogSettings(200, 1000, 1024, 0, 0, "");

  public LogSettings {
    requireRange("election_timeout_ms", electionTimeoutMs, 20, 60_000);
    requireRange("disk_timeout_ms", diskTimeoutMs, 20, 600_000);
    requireRange("reserved_space_mib", reservedSpaceMib, 0, 1L << 40);
    requireRange("retention_hours", retentionHours, 0, 1_000_000);
    requireRange("retention_mib", retentionMib, 0, 1L << 40);
  }

  private static void requireRange(String key, double value, long minimum, long maximum) {
    if (!(value >= minimum && value <= maximum)) {
      throw new IllegalArgumentException(
          key + " must be between " + minimum + " and " + maximum + ", but is " + value);
    }
  }
}
