package org.bilbrook.server.node.time;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VerifiedClockTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long START_NS = 1_000 * MILLISECOND_NS;

  private static final class ManualMarketClock implements MarketClock {
    long timeNs = START_NS;
    long verifiedTimeNs = START_NS;

    @Override
    public long getTimeNs() {
      return timeNs;
    }

    @Override
    public long getVerifiedTimeNs() {
      return verifiedTimeNs;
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
      return monotonicNs;
    }

    @Override
    public void advanceTo(long floorNs) {
      timeNs = Math.max(timeNs, floorNs);
    }
  }

  private final ManualMarketClock marketClock = new ManualMarketClock();
  private final VerifiedClock clock = new VerifiedClock(marketClock);

  @BeforeEach
  void pollStartTime() {
    assertEquals(START_NS, clock.pollTimeNs());
  }

  @Test
  void omitsGapUntilItIsVerified() {
    assertEquals(START_NS, pollAfter(50 * MILLISECOND_NS));
    assertEquals(START_NS + MILLISECOND_NS, pollAfter(MILLISECOND_NS));

    marketClock.verifiedTimeNs = marketClock.timeNs;
    assertEquals(START_NS + 52 * MILLISECOND_NS, pollAfter(MILLISECOND_NS));
  }

  @Test
  void followsVerifiedTimeWhileEveryReadingEndsGap() {
    for (int count = 0; count < 5; count++) {
      marketClock.verifiedTimeNs = marketClock.timeNs;
      assertEquals(marketClock.verifiedTimeNs, pollAfter(3 * MILLISECOND_NS));
    }
  }

  @Test
  void remoteTimeLimitsGapAndRecentOneVerifiesIt() {
    long readingNs = START_NS + 50 * MILLISECOND_NS;

    assertEquals(50 * MILLISECOND_NS, clock.updateOmittedNs(readingNs, START_NS - MILLISECOND_NS));
    assertEquals(49 * MILLISECOND_NS, clock.updateOmittedNs(readingNs, START_NS + MILLISECOND_NS));
    assertEquals(0, clock.updateOmittedNs(readingNs, readingNs - MILLISECOND_NS));
  }

  private long pollAfter(long elapsedNs) {
    marketClock.timeNs += elapsedNs;
    return clock.pollTimeNs();
  }
}
