package org.bilbrook.server.relay;

import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a relay's tree thread publishes to its other threads. */
final class RelayState {
  /**
   * The median path delays of the firms, as the leader computed them.
   *
   * @param marketDelayNs applies to a zone that {@code delaysByZoneNs} does not list
   */
  record ZoneDelays(long marketDelayNs, Map<String, Long> delaysByZoneNs) {
    long getDelayNs(String zone) {
      return delaysByZoneNs.getOrDefault(zone, marketDelayNs);
    }
  }

  /** Null until a leader has named its epoch, and always on a relay that is not an edge. */
  volatile @Nullable Spool spool;

  volatile ZoneDelays zoneDelays = new ZoneDelays(0, Map.of());

  /** Whether participants should move: the leader has excluded this relay, or is out of reach. */
  volatile boolean isDegraded;

  /** Whether the leader has been silent for longer than an election takes. */
  volatile boolean isLeaderLost;

  /** Whether the leader has excluded this relay, or its clock's bound makes every key late. */
  volatile boolean isDraining;

  /** The last result of the {@link SlowClockDetector}. */
  volatile boolean isClockBehind;

  volatile RelayProgress progress = RelayProgress.NONE;

  /** Whether stripes wait for most child relays. */
  volatile boolean isForwardingBacklogged;

  /** Counts the milliseconds in which {@link #isForwardingBacklogged} was set. */
  final AtomicLong forwardingBacklogCount = new AtomicLong();

  volatile boolean hasLeader;

  volatile String leaderName = "";

  final UplinkBudget uplink;

  /** Until the warm-up ends, the relay's delays mean nothing, and it attracts no participants. */
  final BooleanSupplier isWarmingUp;

  RelayState(UplinkBudget uplink, BooleanSupplier isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
    this.uplink = uplink;
  }
}
