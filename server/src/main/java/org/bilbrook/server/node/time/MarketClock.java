package org.bilbrook.server.node.time;

/** The service's common clock, in epoch nanoseconds. Every method is thread-safe. */
public interface MarketClock {
  /** Returns the market time. After the first synchronization it never decreases. */
  long getTimeNs();

  /** Returns how far this node's market time may be from the common market time. */
  long getBoundNs();

  /**
   * Returns {@link #getBoundNs} without the allowance for a suspected jump. That allowance can be
   * as large as a peer's jump for a few milliseconds, so it must not enter a stored deadline.
   */
  default long getTrackedBoundNs() {
    return getBoundNs();
  }

  /**
   * Returns how far this node may be about to move its market time: the error that it is
   * correcting, plus the allowance for a suspected jump.
   */
  default long getPendingCorrectionNs() {
    return 0;
  }

  /**
   * Returns the market time up to which another host's clock has ruled out a forward jump of this
   * one, or {@link Long#MAX_VALUE} if no other host's clock is tracked.
   */
  default long getVerifiedTimeNs() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns the latest time that this node may log as a horizon without an ingress's time. Unlike
   * {@link #getVerifiedTimeNs}, it stands still while this node has no peer or no reference, unless
   * a majority of the replicas share this clock.
   */
  default long getMaxHorizonNs() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns the market time up to which {@link #getBoundNs} covers a jump of this host's clock, or
   * {@link Long#MAX_VALUE} if a jump would be the market's too.
   */
  default long getBoundVerifiedTimeNs() {
    return Math.min(getVerifiedTimeNs(), getMaxHorizonNs());
  }

  /** Returns whether this node follows the common market time. Until then it must not use it. */
  boolean isSynchronized();

  /**
   * Returns whether this node's market time may be wrong by enough to be unfair, which includes not
   * being synchronized. Such a node errs toward late, is left out of the fits of gateways' clocks
   * and hands its clients over.
   */
  boolean isDoubtful();

  /**
   * Returns UTC minus market time, where UTC is the median of the replica hosts' real-time clocks.
   * It follows a step of a majority of those clocks at once, and keeps its value while no majority
   * contradicts it.
   */
  long getUtcOffsetNs();

  /** Returns a recent value of that UTC, or 0 before the first synchronization. */
  default long getUtcTimeMs() {
    return Math.floorDiv(getTimeNs() + getUtcOffsetNs(), 1_000_000);
  }

  /** Converts a recent reading of this node's monotonic clock, such as a receive time. */
  long toMarketTimeNs(long monotonicNs);

  /** Steps forward to {@code floorNs} if market time is behind it, as after a full restart. */
  void advanceTo(long floorNs);
}
