package org.bilbrook.core.clock;

/**
 * Tracks a remote monotonic clock against the local clock, from the lower envelope of each
 * direction's transit times. Queueing only adds delay, and the two directions are rarely fast in
 * the same probe, so each is filtered by itself. A probe only updates two minima; the fits run once
 * per block of time. See journal/offset-estimation.md.
 *
 * <p>Offsets are remote minus local time, and include the path's asymmetry. They are relative to an
 * origin fixed by the first probe, which keeps them exact in a double. Not thread-safe.
 */
public final class LinkTracker {
  private static final double BLOCK_NS = 50e6;
  private static final int BLOCK_COUNT = 16;

  /** A remote clock that contradicts causality by more than this has jumped. */
  private static final double MIN_JUMP_NS = 1e6;

  private final CausalBracket bracket = new CausalBracket(CausalBracket.MAX_RATE_ERROR);
  private final CausalBracket slewProofBracket = new CausalBracket(CausalBracket.MAX_SLEW_RATE);
  private final TransitHistory history = new TransitHistory(BLOCK_COUNT);
  private final HorizonSelector selector = new HorizonSelector();

  private boolean hasOrigin;
  private long localOriginNs;
  private long remoteOriginNs;
  private double nowNs;
  private double blockStartNs;

  /** Forgets everything, as for a new connection. */
  public void reset() {
    hasOrigin = false;
    bracket.clear();
    slewProofBracket.clear();
    history.truncate(0);
    selector.reset();
  }

  /**
   * Adds one exchange. Any values are safe.
   *
   * @param sendTimeNs local time at which the echoed message was sent
   * @param remoteTimeNs remote monotonic time at which the answer was sent
   * @param heldNs remote time between the receipt of the message and the answer
   * @param receiveTimeNs local time at which the answer was received
   * @return whether the origin was set, by the first exchange or because either clock jumped
   */
  public boolean addExchange(long sendTimeNs, long remoteTimeNs, long heldNs, long receiveTimeNs) {
    boolean isNewOrigin = !hasOrigin;
    if (isNewOrigin) {
      hasOrigin = true;
      localOriginNs = receiveTimeNs;
      remoteOriginNs = remoteTimeNs;
    }
    nowNs = (double) (receiveTimeNs - localOriginNs);
    double remoteNs = (double) (remoteTimeNs - remoteOriginNs);
    double sentNs = (double) (sendTimeNs - localOriginNs);
    double validHeldNs = (double) Math.max(0, heldNs);
    double uplinkNs = nowNs - remoteNs;
    double downlinkNs = remoteNs - validHeldNs - sentNs;
    slewProofBracket.addProbe(remoteNs, uplinkNs, downlinkNs, validHeldNs);
    if (bracket.addProbe(remoteNs, uplinkNs, downlinkNs, validHeldNs) > MIN_JUMP_NS) {
      reset();
      return addExchange(sendTimeNs, remoteTimeNs, heldNs, receiveTimeNs);
    }
    if (isNewOrigin || nowNs - blockStartNs >= BLOCK_NS) {
      if (!isNewOrigin) {
        selector.addBlock(history, nowNs);
      }
      blockStartNs = nowNs;
      history.uplink().startBlock(nowNs, uplinkNs);
      history.downlink().startBlock(sentNs, downlinkNs);
    } else {
      history.uplink().addSample(nowNs, uplinkNs, -getRate());
      history.downlink().addSample(sentNs, downlinkNs, getRate());
    }
    if (getBlockCount() == 0) {
      selector.previewBlock(history, nowNs);
    }
    return isNewOrigin;
  }

  /** Returns the remote clock's estimated reading at a local time since the latest exchange. */
  public long toRemoteTimeNs(long localTimeNs) {
    long elapsedNs = localTimeNs - localOriginNs;
    return remoteOriginNs + elapsedNs + Math.round(getOffsetNs() + getRate() * (elapsedNs - nowNs));
  }

  /** Returns the largest error of {@link #toRemoteTimeNs} that causality allows. */
  public long getBoundNs(long localTimeNs) {
    double driftNs = CausalBracket.MAX_RATE_ERROR * (localTimeNs - localOriginNs - nowNs);
    return Math.round(bracket.getRadiusNs(getOffsetNs()) + driftNs);
  }

  /** Returns how fast the offset grows, in nanoseconds per nanosecond. */
  public double getRate() {
    return selector.getFit().getRate();
  }

  /** Returns the local time that corresponds to {@code remoteTimeNs} at an offset of zero. */
  long toLocalOriginNs(long remoteTimeNs) {
    return remoteTimeNs - remoteOriginNs + localOriginNs;
  }

  /** Returns the estimated offset at the latest exchange. */
  double getOffsetNs() {
    return Numbers.clamp(selector.getFit().getOffsetNs(nowNs), getMinOffsetNs(), getMaxOffsetNs());
  }

  /** Returns the lowest offset that causality allows. */
  double getMinOffsetNs() {
    return bracket.getMinNs();
  }

  /** Returns the highest offset that causality allows. */
  double getMaxOffsetNs() {
    return bracket.getMaxNs();
  }

  /** Returns how far from {@code offsetNs} the offset can be, even during the fastest slew. */
  double getSlewProofRadiusNs(double offsetNs) {
    return slewProofBracket.getRadiusNs(offsetNs) + getContradictionNs();
  }

  /** Returns half the round trip without queueing, over the horizon in use. */
  double getHalfRoundTripNs() {
    return Math.max(0, selector.getFit().getHalfRoundTripNs());
  }

  /** Returns how much of the offset may reflect a change of the path that no horizon shows yet. */
  double getUnsettledNs() {
    return getContradictionNs() + selector.getCongestionNs();
  }

  /** Returns the standard deviation of the offset's error that is due to queueing. */
  public double getDeviationNs() {
    return selector.getFit().getDeviationNs();
  }

  /** Returns the number of blocks since the origin was set. The fits change only with it. */
  long getBlockCount() {
    return selector.getBlockCount();
  }

  /** Returns how far the fit lies outside the causal bracket. */
  double getContradictionNs() {
    return Math.abs(getOffsetNs() - selector.getFit().getOffsetNs(nowNs));
  }
}
