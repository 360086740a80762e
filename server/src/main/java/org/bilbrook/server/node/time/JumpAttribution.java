package org.bilbrook.server.node.time;

import org.bilbrook.server.node.time.PeerLink.JumpSource;

/**
 * Attributes a change of one link's offset when both clocks of a host have moved together. Either
 * one end has jumped forward, which leaves a gap in its readings, or the other was suspended. A
 * stall leaves the same gap, so only the absence of a gap is proof. See
 * journal/bugs/jump-with-host-down-stops-market.md.
 */
final class JumpAttribution {
  private final ClockGaps ownGaps = new ClockGaps();
  private final ClockGaps peerGaps = new ClockGaps();

  // The peer's clocks at the last fast exchange that matched the tracked offset.
  private boolean hasBaseline;
  private long baselineTimeNs;
  private long baselineRemoteTimeNs;
  private long baselineHostOffsetNs;
  private double rate;
  private double hostSlew;
  private boolean isBaselineOfConnection;

  // What the last exchange proves about the peer's clocks since the baseline.
  private long lossNs;
  private long gainNs;
  private long hostOffsetChangeNs;
  private long toleranceNs;

  JumpAttribution(long nowNs) {
    ownGaps.restartAt(nowNs);
  }

  /** Must be called in every duty cycle. */
  void recordOwnTime(long nowNs) {
    ownGaps.addReading(nowNs);
  }

  /** Must be called for every probe, before {@link #addExchange}. */
  void recordProbe(long remoteSendNs, long receiveNs, boolean isFirstOfConnection) {
    if (isFirstOfConnection) {
      isBaselineOfConnection = false;
      peerGaps.restartAt(remoteSendNs);
    }
    peerGaps.addReading(remoteSendNs);
    ownGaps.addReading(receiveNs);
  }

  /** Discards the baseline, when the link's offset has been learned again. */
  void reset() {
    hasBaseline = false;
  }

  /** Offers an exchange that matches the settled {@code tracker} as the baseline. */
  void updateBaseline(
      long sendNs, long remoteReceiveNs, long receiveNs, OscillatorTracker tracker, NodeTime peer) {
    // A probe that queues for as long as a jump matches too.
    if (receiveNs - sendNs <= ClockGaps.MAX_INTERVAL_NS
        && !ownGaps.hasGapAfter(sendNs)
        && !peerGaps.hasGapAfter(remoteReceiveNs)) {
      hasBaseline = true;
      isBaselineOfConnection = true;
      baselineTimeNs = sendNs;
      baselineRemoteTimeNs = tracker.toRemoteTimeNs(sendNs);
      baselineHostOffsetNs = peer.hostOffsetNs();
      rate = tracker.getRate();
      hostSlew = peer.hostSlew();
      ownGaps.clearSum();
      peerGaps.clearSum();
    }
  }

  /** Compares an exchange with the baseline. The times are as in {@link OscillatorTracker}. */
  void addExchange(
      long sendNs, long remoteReceiveNs, long remoteSendNs, long receiveNs, NodeTime peer) {
    var remoteClock = new TimeMapping(baselineTimeNs, baselineRemoteTimeNs, rate);
    long elapsedNs = Math.max(0, receiveNs - baselineTimeNs);
    lossNs = remoteClock.toMarketTimeNs(sendNs) - remoteReceiveNs;
    gainNs = remoteSendNs - remoteClock.toMarketTimeNs(receiveNs);
    hostOffsetChangeNs = peer.hostOffsetNs() - baselineHostOffsetNs - (long) (elapsedNs * hostSlew);
    toleranceNs = ClockGaps.MAX_INTERVAL_NS + (long) (elapsedNs * TimeSynchronizer.HOLDOVER_DRIFT);
  }

  /** Returns the end that the last exchange proves to have been suspended, or {@code UNKNOWN}. */
  JumpSource findSuspendedEnd() {
    if (!hasBaseline || !isBaselineOfConnection) {
      return JumpSource.UNKNOWN;
    }
    if (lossNs > ownGaps.getSumNs() + toleranceNs) {
      return JumpSource.PEER;
    }
    return gainNs > peerGaps.getSumNs() + toleranceNs ? JumpSource.OWN : JumpSource.UNKNOWN;
  }

  /**
   * Returns whether the last exchange suggests that this node's clocks moved while the peer was
   * disconnected. Only the peer's real-time clock outlasts a reboot, and can be wrong after one. So
   * its loss counts only within this node's gaps, and its gain only without a reboot.
   */
  boolean isOwnTimeDisputed() {
    if (!hasBaseline || isBaselineOfConnection) {
      return false;
    }
    long hostLossNs = lossNs - hostOffsetChangeNs;
    return (hostLossNs > toleranceNs && hostLossNs <= ownGaps.getSumNs() + toleranceNs)
        || (gainNs > toleranceNs && Math.abs(hostOffsetChangeNs) <= toleranceNs);
  }
}
