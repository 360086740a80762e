package org.bilbrook.server.node.release;

import static org.bilbrook.protocol.SettingRanges.checkRange;

/**
 * The {@code [release]} table of the cluster file.
 *
 * @param spreadTargetNs a delivery more than this after the release time is marked late
 * @param maxPathCompensationNs how much earlier a relay may send a key to a distant participant; at
 *     most half the spread target. It is also the most that a firm gains by faking distance.
 * @param maxReleaseDelayNs longest time from a batch's proposal to its release time. A batch that
 *     commits more slowly is marked late, and a new leader waits this long before it releases.
 * @param maxBatchIntervalNs limit to which a busy relay tree may stretch the batch interval
 * @param trustedHold sends keys at once, and lets the client library wait for the release time. It
 *     removes the time to send the keys from the spread. Off by default, because a modified client
 *     could read each batch early; turn it on only if the exchange runs every participant's host.
 *     See journal/release-mechanism.md.
 * @param hedgeParents makes a relay take ciphertext from both parents, so that the loss of one
 *     delays no batch. Turn it off to halve the traffic between levels. See journal/relay-tree.md.
 * @param maxConnectionsPerFirm how many feeds one firm may have open on one relay worker
 * @param backlogBytes memory of a node, divided among its workers, from which a reader that is up
 *     to a second behind continues without replay
 * @param replayRateBytes most bytes per second that one relay worker replays to one firm
 * @param replayCacheBytes memory in which a relay worker keeps batches that it has fetched for
 *     replay
 * @param deliveryRecordBytes disk space for each relay's delivery record; 0 records nothing
 */
public record ReleaseSettings(
    long spreadTargetNs,
    long maxPathCompensationNs,
    long maxReleaseDelayNs,
    long maxBatchIntervalNs,
    boolean trustedHold,
    boolean hedgeParents,
    int maxConnectionsPerFirm,
    long backlogBytes,
    long replayRateBytes,
    long replayCacheBytes,
    long deliveryRecordBytes) {
  public static final ReleaseSettings DEFAULTS =
      new ReleaseSettings(
          2_000_000,
          1_000_000,
          30_000_000,
          25_000_000,
          false,
          true,
          10,
          128L << 20,
          1L << 30,
          32L << 20,
          4L << 30);

  /** The least backlog of a worker, which holds a few batches of the largest size. */
  static final long MIN_BACKLOG_BYTES = 8 << 20;

  private static final long ONE_SECOND_NS = 1_000_000_000;

  /** Validates the fields. */
  public ReleaseSettings {
    checkRange("spread_target", spreadTargetNs, 20_000, ONE_SECOND_NS / 10, "ns");
    checkRange("max_path_compensation", maxPathCompensationNs, 0, spreadTargetNs / 2, "ns");
    checkRange("max_release_delay", maxReleaseDelayNs, 2 * spreadTargetNs, ONE_SECOND_NS, "ns");
    checkRange("max_batch_interval", maxBatchIntervalNs, 0, ONE_SECOND_NS, "ns");
    checkRange("max_connections_per_firm", maxConnectionsPerFirm, 1, 1000, "connections");
    checkRange("backlog_bytes", backlogBytes, MIN_BACKLOG_BYTES, 1 << 30, "bytes");
    checkRange("replay_rate_bytes", replayRateBytes, 1 << 20, 1L << 40, "bytes");
    checkRange("replay_cache_bytes", replayCacheBytes, 16 << 20, 1 << 30, "bytes");
    if (deliveryRecordBytes != 0) {
      checkRange("delivery_record_bytes", deliveryRecordBytes, 1 << 20, 1L << 50, "bytes");
    }
  }

  /** Returns the longest wait for the relay tree; the rest of the release delay is for commit. */
  public long getMaxTreeDelayNs() {
    return maxReleaseDelayNs / 3;
  }
}
