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
 * @param maxConnectionsPerFirm how many feeds one firm may have open on one relay worker
 * @param spoolBytes most memory in which an edge relay keeps the last minute of batches
 * @param replayRateBytes most bytes per second that one relay worker replays to one firm
 * @param historyRateBytes most bytes per second that a node serves to relays that lack batches
 * @param deliveryRecordBytes disk space for each relay's delivery record; 0 records nothing
 * @param edgeForwarding lets the edge relays forward the stripes to each other, so that the leader
 *     sends each only once. Off by default, because the further hops cost a small market latency;
 *     {@code init} turns it on if the leader cannot feed every edge. See
 *     journal/edge-forwarding.md.
 * @param uplinkRateBytes most bytes per second that a forwarding edge plans to send to other hosts
 */
public record ReleaseSettings(
    long spreadTargetNs,
    long maxPathCompensationNs,
    long maxReleaseDelayNs,
    long maxBatchIntervalNs,
    boolean trustedHold,
    int maxConnectionsPerFirm,
    long spoolBytes,
    long replayRateBytes,
    long historyRateBytes,
    long deliveryRecordBytes,
    boolean edgeForwarding,
    long uplinkRateBytes) {
  public static final ReleaseSettings DEFAULTS =
      new ReleaseSettings(
          2_000_000,
          1_000_000,
          30_000_000,
          25_000_000,
          false,
          10,
          4L << 30,
          1L << 30,
          256L << 20,
          4L << 30,
          false,
          480L << 20);

  private static final long ONE_SECOND_NS = 1_000_000_000;

  /** Validates the fields. */
  public ReleaseSettings {
    checkRange("spread_target", spreadTargetNs, 20_000, ONE_SECOND_NS / 10, "ns");
    checkRange("max_path_compensation", maxPathCompensationNs, 0, spreadTargetNs / 2, "ns");
    checkRange("max_release_delay", maxReleaseDelayNs, 1, ONE_SECOND_NS, "ns");
    // The wait for the tree, a third of it, must be able to cover a spread target.
    maxReleaseDelayNs = Math.max(maxReleaseDelayNs, 3 * spreadTargetNs);
    checkRange("max_batch_interval", maxBatchIntervalNs, 0, ONE_SECOND_NS, "ns");
    checkRange("max_connections_per_firm", maxConnectionsPerFirm, 1, 1000, "connections");
    checkRange("spool_bytes", spoolBytes, 16 << 20, 1L << 40, "bytes");
    checkRange("replay_rate_bytes", replayRateBytes, 1 << 20, 1L << 40, "bytes");
    checkRange("history_rate_bytes", historyRateBytes, 1 << 20, 1L << 40, "bytes");
    checkRange("uplink_rate_bytes", uplinkRateBytes, 1 << 20, 1L << 40, "bytes");
    if (deliveryRecordBytes != 0) {
      checkRange("delivery_record_bytes", deliveryRecordBytes, 1 << 20, 1L << 50, "bytes");
    }
  }

  /** Returns the longest wait for the relay tree; the rest of the release delay is for commit. */
  public long getMaxTreeDelayNs() {
    return maxReleaseDelayNs / 3;
  }
}
