package org.bilbrook.server.sequencer;

/**
 * Settings of the leader.
 *
 * @param evictionTimeoutNs how long an ingress worker may close no slot before its sessions are
 *     closed, so that the market continues without it
 * @param modelIntervalNs the shortest interval between two fits of the clock models
 * @param maxEntriesInFlight how many log entries may be uncommitted; beyond it, slots accumulate
 *     into a larger batch
 */
public record SequencerSettings(
    long evictionTimeoutNs, long modelIntervalNs, int maxEntriesInFlight) {
  public static final SequencerSettings DEFAULTS =
      new SequencerSettings(200_000_000, 400_000_000, 4);

  public SequencerSettings {
    requirePositive("eviction_timeout", evictionTimeoutNs);
    requirePositive("model_interval", modelIntervalNs);
    requirePositive("max_entries_in_flight", maxEntriesInFlight);
  }

  private static void requirePositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " must be positive, but is " + value);
    }
  }
}
