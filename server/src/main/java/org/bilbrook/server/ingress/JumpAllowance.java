package org.bilbrook.server.ingress;

import org.bilbrook.core.clock.Probe;
import org.bilbrook.core.clock.WorkerClocks;
import org.bilbrook.server.node.time.MarketClock;

/**
 * Measures how far a session's probes have moved since this host's clock was last verified. Either
 * end's clock may have jumped by that much, so a declared bound includes it until another host
 * rules out a jump of this one. Until a session has a verified probe, any movement is possible. See
 * journal/bugs/ingress-jump-breaks-declared-bounds.md.
 */
final class JumpAllowance {
  /** The interval that contains market time minus the gateway's monotonic time. */
  private static final class Bracket {
    long minNs = Long.MIN_VALUE;
    long maxNs = Long.MAX_VALUE;

    void copyFrom(Bracket other) {
      minNs = other.minNs;
      maxNs = other.maxNs;
    }

    void reset() {
      minNs = Long.MIN_VALUE;
      maxNs = Long.MAX_VALUE;
    }

    boolean isBounded() {
      return minNs != Long.MIN_VALUE && maxNs != Long.MAX_VALUE;
    }

    /** Returns how far this bracket's limits have moved into or past those of {@code earlier}. */
    long measureMovementNs(Bracket earlier) {
      boolean hasMin = minNs != Long.MIN_VALUE && earlier.minNs != Long.MIN_VALUE;
      boolean hasMax = maxNs != Long.MAX_VALUE && earlier.maxNs != Long.MAX_VALUE;
      return Math.max(hasMin ? minNs - earlier.minNs : 0, hasMax ? earlier.maxNs - maxNs : 0);
    }
  }

  // The intersections of the probes of three consecutive periods.
  private final Bracket verified = new Bracket();
  private final Bracket pending = new Bracket();
  private final Bracket latest = new Bracket();

  /** The verified time from which {@link #pending} counts as verified. */
  private long pendingEndNs;

  private long allowanceNs;

  /**
   * Records a new probe.
   *
   * @param maxAllowanceNs a larger movement puts the gateway's clock out of range instead
   */
  void recordProbe(Probe probe, long arrivalTimeNs, MarketClock marketClock, long maxAllowanceNs) {
    long verifiedTimeNs = marketClock.getBoundVerifiedTimeNs();
    long senderTimeNs =
        probe.getRawMonotonicNs() == Probe.NO_RAW_TIME
            ? probe.getMonotonicNs()
            : probe.getRawMonotonicNs();
    latest.maxNs = Math.min(latest.maxNs, arrivalTimeNs - senderTimeNs);
    if (probe.getEchoNs() != Probe.NO_ECHO) {
      latest.minNs = Math.max(latest.minNs, probe.getEchoNs() + probe.getHeldNs() - senderTimeNs);
    }
    if (verifiedTimeNs >= pendingEndNs) {
      verified.copyFrom(pending);
      pending.copyFrom(latest);
      latest.reset();
      pendingEndNs = WorkerClocks.computeMinVerifiedTimeNs(arrivalTimeNs, verifiedTimeNs);
    }
    long movementNs =
        verified.isBounded()
            ? Math.max(pending.measureMovementNs(verified), latest.measureMovementNs(verified))
            : maxAllowanceNs;
    allowanceNs = verifiedTimeNs == Long.MAX_VALUE ? 0 : Math.clamp(movementNs, 0, maxAllowanceNs);
  }

  long getAllowanceNs() {
    return allowanceNs;
  }
}
