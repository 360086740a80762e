package org.bilbrook.log;

import static org.bilbrook.protocol.SettingRanges.checkMinimum;

import java.nio.file.Path;

/**
 * The {@code [log]} table of the cluster file.
 *
 * <p>Retention bounds the disk use, and export keeps what retention deletes. Both are off by
 * default, because a deleted order can be neither replayed nor audited. Set a retention limit if
 * the disk is not extended as the log grows, and an export directory if the history must outlive
 * that limit. See journal/retention.md.
 *
 * @param electionTimeoutMs silence from the leader after which a follower starts an election; it
 *     grows up to fivefold while the leader's messages arrive late
 * @param diskTimeoutMs duration without progress after which a leader whose disk or sequencer has
 *     stalled resigns
 * @param reservedSpaceBytes free disk space below which the market halts
 * @param retentionAgeNs age above which segments are deleted; 0 keeps them at any age
 * @param retentionBytes total size above which the oldest segments are deleted; 0 is unlimited
 * @param exportDirectory existing directory to which a segment is copied before deletion; empty for
 *     none
 * @param backfillRateBytes bytes per second that backfill, repair and scrubbing may transfer
 */
public record LogSettings(
    int electionTimeoutMs,
    int diskTimeoutMs,
    long reservedSpaceBytes,
    long retentionAgeNs,
    long retentionBytes,
    String exportDirectory,
    long backfillRateBytes) {

  /** The defaults, which delete nothing. */
  public static final LogSettings DEFAULTS =
      new LogSettings(150, 1000, 1L << 30, 0, 0, "", 128L << 20);

  public LogSettings {
    checkMinimum("election_timeout", electionTimeoutMs, 20, "ms");
    checkMinimum("disk_timeout", diskTimeoutMs, 20, "ms");
    checkMinimum("reserved_space_bytes", reservedSpaceBytes, 0, "");
    checkMinimum("retention_age", retentionAgeNs, 0, "ns");
    checkMinimum("retention_bytes", retentionBytes, 0, "");
    checkMinimum("backfill_rate_bytes", backfillRateBytes, 1024, "");
  }

  /** Returns these settings with a relative export directory resolved against {@code base}. */
  public LogSettings resolveExportDirectory(Path base) {
    return new LogSettings(
        electionTimeoutMs,
        diskTimeoutMs,
        reservedSpaceBytes,
        retentionAgeNs,
        retentionBytes,
        exportDirectory.isEmpty() ? "" : base.resolve(exportDirectory).toString(),
        backfillRateBytes);
  }
}
