package org.bilbrook.server.replica;

import static org.bilbrook.protocol.SettingRanges.checkMinimum;

import org.bilbrook.server.node.config.HostSize;

/**
 * Settings of the leader.
 *
 * @param evictionTimeoutNs how long an ingress worker may be silent before its sessions are closed,
 *     so that the market continues without it
 * @param modelIntervalNs the shortest interval between two fits of the clock models
 * @param maxEntriesInFlight how many log entries may be uncommitted; beyond it, slots accumulate
 *     into a larger batch. In a backlog an entry holds about 15,000 orders, so this many entries
 *     must cover the commit latency, or the backlog grows; see journal/many-machines.md
 * @param publisherTimeoutNs trading halts after this long without a publisher. It is 0, for never,
 *     by default, because a market can run without an engine; set it if orders must not pile up
 *     unmatched. See journal/engine-supervision.md
 */
public record SequencerSettings(
    long evictionTimeoutNs, long modelIntervalNs, int maxEntriesInFlight, long publisherTimeoutNs) {
  public static final SequencerSettings DEFAULTS =
      createDefaults(HostSize.MIN_LARGE_HOST_CORE_COUNT);

  public SequencerSettings {
    checkMinimum("eviction_timeout", evictionTimeoutNs, 1, "ns");
    checkMinimum("model_interval", modelIntervalNs, 1, "ns");
    checkMinimum("max_entries_in_flight", maxEntriesInFlight, 1, "");
    checkMinimum("publisher_timeout", publisherTimeoutNs, 0, "ns");
  }

  /** Returns the defaults, or the small-host profile if {@code coreCount} is below 8. */
  public static SequencerSettings createDefaults(int coreCount) {
    return new SequencerSettings(
        HostSize.isSmall(coreCount) ? 750_000_000 : 250_000_000, 400_000_000, 64, 0);
  }
}
