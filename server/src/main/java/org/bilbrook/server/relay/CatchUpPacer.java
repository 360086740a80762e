package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;

/**
 * Spaces a worker's turns for remote readers that catch up, so that they take only the uplink that
 * the child relays leave. See journal/edge-forwarding.md.
 */
final class CatchUpPacer {
  private static final long FIRST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Keeps readers advancing while the uplink is too slow for the children alone. */
  private static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The time constant with which the interval shrinks while no stripe waits. */
  private static final long DECAY_TIME_NS = TimeUnit.MILLISECONDS.toNanos(300);

  private final RelayState state;
  private long observedBacklogCount;
  private long intervalNs;
  private long turnTimeNs;

  CatchUpPacer(RelayState state) {
    this.state = state;
  }

  boolean isTurnDue(long nowNs) {
    return intervalNs == 0 || nowNs - turnTimeNs >= intervalNs;
  }

  void recordTurn(long nowNs) {
    long backlogCount = state.forwardingBacklogCount.get();
    if (Math.abs(nowNs - turnTimeNs) > 2 * MAX_INTERVAL_NS) {
      // Nobody was catching up, so neither the interval nor the backlogs are evidence.
      intervalNs = 0;
    } else if (backlogCount != observedBacklogCount) {
      intervalNs = Math.clamp(2 * intervalNs, FIRST_INTERVAL_NS, MAX_INTERVAL_NS);
    } else {
      intervalNs = intervalNs * DECAY_TIME_NS / (DECAY_TIME_NS + nowNs - turnTimeNs);
    }
    observedBacklogCount = backlogCount;
    turnTimeNs = nowNs;
  }
}
