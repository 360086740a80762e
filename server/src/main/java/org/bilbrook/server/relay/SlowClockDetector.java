package org.bilbrook.server.relay;

import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.time.MarketClock;

/**
 * Detects from keys that a relay's clock is behind, as after a suspension of its host that no time
 * probe has shown. The leader's clock may be the wrong one, so the result only marks deliveries
 * late, and changes no release. See journal/bugs/paused-relay-hides-lateness.md.
 */
final class SlowClockDetector {
  private final MarketClock clock;

  /** This relay's market time at the last key that arrived before its commit time. */
  private long contradictionTimeNs;

  private boolean isClockBehind;

  SlowClockDetector(MarketClock clock) {
    this.clock = clock;
  }

  /** Records the arrival of {@code key}, and returns whether the clock may be beyond its bound. */
  boolean checkKey(TreeKeyDecoder key) {
    long boundNs = clock.getBoundNs();
    long nowNs = clock.getTimeNs();
    long minCommitTimeNs = key.commitTimeNs() - key.unverifiedNs() - key.clockBoundNs();
    if (clock.isSynchronized() && minCommitTimeNs > nowNs + boundNs) {
      contradictionTimeNs = nowNs;
      isClockBehind = true;
    } else if (isClockBehind && clock.getBoundVerifiedTimeNs() >= contradictionTimeNs) {
      // A delayed key agrees with a slow clock too, so only a time probe ends the contradiction.
      isClockBehind = false;
    }
    return isClockBehind;
  }
}
