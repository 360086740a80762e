package org.bilbrook.core.clock;

/**
 * A jump between a gateway's monotonic clock and the worker's market time, until it is known which
 * of the two has jumped. The node learns of its own jump only from its next probes of other nodes.
 */
final class JumpTracker {
  /** A node has detected its own jump within this time. */
  private static final long MAX_ATTRIBUTION_DELAY_NS = 100_000_000;

  /** The firms have proven a shared jump within this time, also one that the node has missed. */
  private static final long MAX_COMMON_SHIFT_DELAY_NS = 250_000_000;

  /** A firm that jumps more often cannot postpone its flag again. */
  private static final long MIN_JUMP_INTERVAL_NS = 1_000_000_000;

  /** The last probe at one worker that showed no jump. */
  static final class SteadyProbe {
    private int firmId = -1;
    private long echoNs = Long.MIN_VALUE;
    private double roundTripNs;
  }

  private final int firmId;
  private final SteadyProbe steadyProbe;
  private long jumpTimeNs = Long.MIN_VALUE / 2;
  private double unattributedJumpNs;

  JumpTracker(int firmId, SteadyProbe steadyProbe) {
    this.firmId = firmId;
    this.steadyProbe = steadyProbe;
  }

  /** Adds a probe that shows a jump of at least {@code jumpNs}, which is 0 for none. */
  void addProbe(Probe probe, long nowNs, double jumpNs, boolean hasPeers) {
    if (nowNs - jumpTimeNs < MIN_JUMP_INTERVAL_NS) {
      long maxDelayNs = hasPeers ? MAX_COMMON_SHIFT_DELAY_NS : MAX_ATTRIBUTION_DELAY_NS;
      if (nowNs - jumpTimeNs > maxDelayNs || isMarketTimeConfirmed()) {
        unattributedJumpNs = 0;
      }
      return;
    }
    unattributedJumpNs = jumpNs;
    if (jumpNs > 0) {
      // If market time has jumped back, an echo from before the jump is later than nowNs.
      jumpTimeNs = Math.max(nowNs, Math.min(steadyProbe.echoNs, nowNs + MAX_ATTRIBUTION_DELAY_NS));
    } else {
      steadyProbe.firmId = firmId;
      steadyProbe.echoNs = probe.getEchoNs();
      steadyProbe.roundTripNs = (double) (nowNs - probe.getEchoNs() - probe.getHeldNs());
    }
  }

  /** Returns whether the worker's market time may have jumped. */
  boolean isJumpUnattributed() {
    return unattributedJumpNs > 0;
  }

  /** Another firm's later exchange would have shown a jump that exceeds its round trip. */
  private boolean isMarketTimeConfirmed() {
    return steadyProbe.firmId != firmId
        && steadyProbe.echoNs > jumpTimeNs
        && steadyProbe.roundTripNs >= 0
        && steadyProbe.roundTripNs < unattributedJumpNs;
  }
}
