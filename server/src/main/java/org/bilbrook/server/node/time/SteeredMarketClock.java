package org.bilbrook.server.node.time;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import org.agrona.concurrent.NanoClock;

/**
 * The market clock that a {@link TimeSynchronizer} steers. Until its first synchronization it shows
 * the host's time. Afterwards, a mapping that lies behind makes it pause instead of decrease.
 */
final class SteeredMarketClock implements MarketClock {
  private static final long UNSYNCHRONIZED_BOUND_NS = 1_000_000_000;

  private final NanoClock monotonicClock;
  private final AtomicLong requestedFloorNs = new AtomicLong(Long.MIN_VALUE);

  /** Orders a reader's monotonic reading against a change of mapping, without a shared write. */
  private final StampedLock lock = new StampedLock();

  private volatile TimeMapping mapping;
  private long floorNs = Long.MIN_VALUE;
  private boolean isInitialized;
  private volatile boolean isSynchronized;
  private volatile boolean isDoubtful;
  private volatile long boundNs = UNSYNCHRONIZED_BOUND_NS;
  private volatile long jumpBoundNs;
  private volatile long correctionNs;
  private volatile long verifiedTimeNs = Long.MAX_VALUE;
  private volatile long maxHorizonNs;
  private volatile long utcOffsetNs;
  private volatile long utcTimeMs;

  SteeredMarketClock(NanoClock monotonicClock, long hostOffsetNs) {
    this.monotonicClock = monotonicClock;
    long nowNs = monotonicClock.nanoTime();
    mapping = new TimeMapping(nowNs, nowNs + hostOffsetNs, 0);
  }

  @Override
  public long getTimeNs() {
    long stamp = lock.tryOptimisticRead();
    long timeNs = readTimeNs();
    if (lock.validate(stamp)) {
      return timeNs;
    }
    stamp = lock.readLock();
    try {
      return readTimeNs();
    } finally {
      lock.unlockRead(stamp);
    }
  }

  @Override
  public long getBoundNs() {
    return boundNs + jumpBoundNs;
  }

  @Override
  public long getTrackedBoundNs() {
    return boundNs;
  }

  @Override
  public long getPendingCorrectionNs() {
    return correctionNs + jumpBoundNs;
  }

  @Override
  public long getVerifiedTimeNs() {
    return verifiedTimeNs;
  }

  @Override
  public long getMaxHorizonNs() {
    return maxHorizonNs;
  }

  @Override
  public boolean isSynchronized() {
    return isSynchronized;
  }

  @Override
  public boolean isDoubtful() {
    return isDoubtful || !isSynchronized;
  }

  @Override
  public long getUtcOffsetNs() {
    return utcOffsetNs;
  }

  /** Returns a sample, because a step of the mapping precedes the change of the offset. */
  @Override
  public long getUtcTimeMs() {
    return utcTimeMs;
  }

  @Override
  public long toMarketTimeNs(long monotonicNs) {
    return mapping.toMarketTimeNs(monotonicNs);
  }

  /** Pauses at {@code newFloorNs} until the synchronizer's next cycle steps the mapping. */
  @Override
  public void advanceTo(long newFloorNs) {
    requestedFloorNs.accumulateAndGet(newFloorNs, Math::max);
  }

  /** Returns how far the mapping is behind the time at which this clock stands still, or 0. */
  long measureLeadNs() {
    long timeNs = getTimeNs();
    return Math.max(0, timeNs - toMarketTimeNs(monotonicClock.nanoTime()));
  }

  long getRequestedFloorNs() {
    return requestedFloorNs.get();
  }

  TimeMapping getMapping() {
    return mapping;
  }

  /** Returns whether a mapping was ever set. Only for the synchronizer's thread. */
  boolean isInitialized() {
    return isInitialized;
  }

  void setMapping(TimeMapping newMapping) {
    if (isInitialized && newMapping.equals(mapping)) {
      return;
    }
    long stamp = lock.writeLock();
    try {
      if (isInitialized) {
        floorNs = readTimeNs();
      }
      isInitialized = true;
      mapping = newMapping;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  void setUnsynchronized() {
    setQuality(false, true, UNSYNCHRONIZED_BOUND_NS);
  }

  void setQuality(boolean newIsSynchronized, boolean newIsDoubtful, long newBoundNs) {
    isDoubtful = newIsDoubtful;
    boundNs = newBoundNs;
    isSynchronized = newIsSynchronized;
  }

  void setCorrectionNs(long newCorrectionNs) {
    correctionNs = newCorrectionNs;
  }

  void setJumpBoundNs(long newJumpBoundNs) {
    jumpBoundNs = newJumpBoundNs;
  }

  void setVerifiedTimeNs(long newVerifiedTimeNs) {
    verifiedTimeNs = newVerifiedTimeNs;
  }

  void setMaxHorizonNs(long newMaxHorizonNs) {
    maxHorizonNs = newMaxHorizonNs;
  }

  void setUtcOffsetNs(long newUtcOffsetNs) {
    utcOffsetNs = newUtcOffsetNs;
  }

  void setUtcTimeMs(long newUtcTimeMs) {
    utcTimeMs = newUtcTimeMs;
  }

  private long readTimeNs() {
    return Math.max(
        mapping.toMarketTimeNs(monotonicClock.nanoTime()),
        Math.max(floorNs, requestedFloorNs.get()));
  }
}
