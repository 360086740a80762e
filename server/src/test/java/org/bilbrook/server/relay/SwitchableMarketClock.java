package org.bilbrook.server.relay;

import org.agrona.concurrent.NanoClock;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.time.MarketClock;

/** An exact market clock that can show a wrong host time instead, as a node's does at its start. */
final class SwitchableMarketClock implements MarketClock {
  private final MarketClock exactClock;
  private boolean isSynchronized = true;
  private long errorNs;
  private long jumpNs;
  private long verifiedTimeNs = Long.MAX_VALUE;

  SwitchableMarketClock(NanoClock monotonicClock, long epochOffsetNs) {
    exactClock = new HostMarketClock(monotonicClock, epochOffsetNs);
  }

  void showHostTime(long hostErrorNs) {
    isSynchronized = false;
    errorNs = hostErrorNs;
  }

  /** Runs ahead by {@code aheadNs}, which the bound covers. */
  void setError(long aheadNs) {
    errorNs = aheadNs;
  }

  /** Runs ahead by {@code newJumpNs}, or behind if it is negative. The bound does not cover it. */
  void setUndetectedJump(long newJumpNs) {
    jumpNs = newJumpNs;
  }

  void showMarketTime() {
    isSynchronized = true;
    errorNs = 0;
  }

  @Override
  public long getTimeNs() {
    return exactClock.getTimeNs() + errorNs + jumpNs;
  }

  @Override
  public long getBoundNs() {
    return isSynchronized ? exactClock.getBoundNs() + errorNs : SimulatedTree.SECOND_NS;
  }

  void setVerifiedTimeNs(long newVerifiedTimeNs) {
    verifiedTimeNs = newVerifiedTimeNs;
  }

  @Override
  public long getVerifiedTimeNs() {
    return verifiedTimeNs;
  }

  @Override
  public boolean isSynchronized() {
    return isSynchronized;
  }

  @Override
  public boolean isDoubtful() {
    return !isSynchronized;
  }

  @Override
  public long getUtcOffsetNs() {
    return 0;
  }

  @Override
  public long toMarketTimeNs(long monotonicNs) {
    return exactClock.toMarketTimeNs(monotonicNs) + errorNs + jumpNs;
  }

  @Override
  public void advanceTo(long floorNs) {
    exactClock.advanceTo(floorNs);
  }
}
