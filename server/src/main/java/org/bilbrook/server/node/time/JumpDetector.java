package org.bilbrook.server.node.time;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares one link's probes with a baseline that precedes them. A probe that is faster than the
 * path's minimum shows that either end's clock may have jumped, at once, while the {@link
 * OscillatorTracker} needs whole blocks. See journal/bugs/false-bound-after-jump.md.
 */
final class JumpDetector {
  /** A baseline is used at 1 to 2 times this age, by which the trackers have followed a jump. */
  private static final long BASELINE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * A tracker's state at one instant.
   *
   * @param remoteClock the map from this node's monotonic time to the peer's
   * @param minTransitNs half of the path's minimum round trip
   * @param toleranceNs the amount by which a transit can be shorter without a jump
   * @param rateBound the rate at which {@code toleranceNs} grows
   */
  record Baseline(TimeMapping remoteClock, long minTransitNs, long toleranceNs, double rateBound) {}

  private @Nullable Baseline baseline;
  private @Nullable Baseline nextBaseline;
  private boolean isBaselineNew;
  private boolean isContradicted;
  private long contradictionTimeNs;
  private long lastSendTimeNs;
  private long maxJumpNs;

  /** Adds one probe of each direction. The times are as in {@link OscillatorTracker}. */
  void addExchange(long sendNs, long remoteReceiveNs, long remoteSendNs, long receiveNs) {
    if (baseline == null) {
      return;
    }
    TimeMapping remoteClock = baseline.remoteClock;
    long outboundNs = remoteReceiveNs - remoteClock.toMarketTimeNs(sendNs);
    long inboundNs = remoteClock.toMarketTimeNs(receiveNs) - remoteSendNs;
    long driftNs = (long) (baseline.rateBound * (receiveNs - remoteClock.anchorMonotonicNs()));
    long minExpectedNs = baseline.minTransitNs - baseline.toleranceNs - driftNs;
    boolean isTooFast = Math.min(outboundNs, inboundNs) < minExpectedNs;
    if (isTooFast && !isContradicted) {
      contradictionTimeNs = outboundNs < inboundNs ? sendNs : receiveNs;
    }
    // Queueing can hide a jump in later probes, so only a new baseline ends a contradiction.
    isContradicted = isTooFast || (isContradicted && !isBaselineNew);
    isBaselineNew = false;
    lastSendTimeNs = sendNs;
    // By causality, the baseline's error is between -inboundNs and outboundNs.
    maxJumpNs =
        Math.max(0, Math.max(Math.abs(outboundNs), Math.abs(inboundNs)) - baseline.minTransitNs);
  }

  /** Takes a baseline from the settled {@code tracker} if one is due. */
  void updateBaseline(OscillatorTracker tracker, long nowNs) {
    if (nextBaseline == null
        || nowNs - nextBaseline.remoteClock.anchorMonotonicNs() >= BASELINE_INTERVAL_NS) {
      Baseline latest = tracker.createBaseline(nowNs);
      baseline = nextBaseline == null ? latest : nextBaseline;
      nextBaseline = latest;
      isBaselineNew = true;
    }
  }

  /** Discards the baselines, when the link's offset has been learned again or may be obsolete. */
  void reset() {
    baseline = null;
    nextBaseline = null;
    isContradicted = false;
  }

  boolean isContradicted() {
    return isContradicted;
  }

  /** Returns the monotonic time that the jump precedes, if it was this node's. */
  long getContradictionTimeNs() {
    return contradictionTimeNs;
  }

  /** Returns the largest jump since the baseline that the last exchange allows. */
  long getMaxJumpNs() {
    return maxJumpNs;
  }

  /** Returns whether {@link #getMaxJumpNs} covers every jump before {@code timeNs}. */
  boolean hasExchangeSince(long timeNs) {
    return baseline != null && lastSendTimeNs - timeNs >= 0;
  }
}
