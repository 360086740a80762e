package org.bilbrook.server.node.time;

import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.NanoClock;

/** Market time at a fixed offset from a monotonic clock, for nodes that share one process. */
public final class HostMarketClock implements MarketClock {
  private final NanoClock monotonicClock;
  private final AtomicLong offsetNs;

  /** Creates a clock that reads {@code monotonicClock} plus {@code offsetNs}. */
  public HostMarketClock(NanoClock monotonicClock, long offsetNs) {
    this.monotonicClock = monotonicClock;
    this.offsetNs = new AtomicLong(offsetNs);
  }

  @Override
  public long getTimeNs() {
    return toMarketTimeNs(monotonicClock.nanoTime());
  }

  @Override
  public long getBoundNs() {
    return 0;
  }

  @Override
  public boolean isSynchronized() {
    return true;
  }

  @Override
  public boolean isDoubtful() {
    return false;
  }

  @Override
  public long getUtcOffsetNs() {
    return 0;
  }

  @Override
  public long toMarketTimeNs(long monotonicNs) {
    return monotonicNs + offsetNs.get();
  }

  @Override
  public void advanceTo(long floorNs) {
    offsetNs.accumulateAndGet(floorNs - monotonicClock.nanoTime(), Math::max);
  }
}
