package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The detector alone, at one worker's peak load, against a leader whose capacity changes. A
 * capacity is a multiple of the load.
 */
class CapacityChangeTest {
  private static final int PERIOD_MS = 10;
  private static final long PERIOD_NS = MILLISECONDS.toNanos(PERIOD_MS);
  private static final long PERIOD_LENGTH = 500_000;
  private static final long COMMIT_DELAY_NS = MILLISECONDS.toNanos(10);

  private record Fragment(long endOffset, long sealTimeNs) {}

  private final ArrayDeque<Fragment> fragments = new ArrayDeque<>();
  private final OverloadDetector detector = new OverloadDetector(new QueueBacklog(), 0);
  private long offeredLength = PERIOD_LENGTH;
  private long slotLagNs;
  private long nowNs;
  private long admittedLength;
  private long resolvedLength;
  private long refusedLength;
  private long maxWaitMs;

  @ParameterizedTest
  @CsvSource({"1.1, 100", "1.1, 200", "1.1, 400", "1.5, 1000", "2, 2500"})
  void refusesNothingWhileStallDrains(double capacity, int stallMs) {
    runLoad(capacity, 3000);
    runLoad(0, stallMs);
    runLoad(capacity, 10_000);

    assertEquals(0, refusedLength);
    assertTrue(fragments.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 200, 1000})
  void refusesNothingAfterTwoStalls(int intervalMs) {
    runLoad(2.5, 3000);
    for (int index = 0; index < 2; index++) {
      runLoad(0, 400);
      runLoad(2.5, intervalMs);
    }
    runLoad(2.5, 3000);

    assertEquals(0, refusedLength);
  }

  /** A fifth of the time is stolen, at random times, in stalls of 10 to {@code maxStallMs}. */
  @ParameterizedTest
  @CsvSource({"2, 100", "2.5, 400"})
  void refusesAlmostNothingUnderStealTime(double capacity, int maxStallMs) {
    runLoad(capacity, 3000);
    runWithStealTime(capacity, 0.2, maxStallMs, 3_600_000);

    assertTrue(refusedLength <= 1e-4 * admittedLength, "refusedLength is " + refusedLength);
  }

  /** The stall lets the detector measure the earlier capacity. */
  @ParameterizedTest
  @CsvSource({"1.05, 0.525", "1.5, 0.75", "1.9, 0.95"})
  void answersQuicklyAfterLossOfHalfTheCapacity(double capacity, double remainingCapacity) {
    runLoad(capacity, 3000);
    runLoad(0, 100);
    runLoad(capacity, 3000);
    long startLength = resolvedLength;
    runLoad(remainingCapacity, 10_000);

    assertTrue(maxWaitMs <= 500, "maxWaitMs is " + maxWaitMs);
    assertEquals(
        remainingCapacity, (resolvedLength - startLength) / (1000.0 * PERIOD_LENGTH), 0.01);
    runLoad(capacity, 3000);
    assertTrue(fragments.isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"100, 700", "400, 2000"})
  void boundsWaitWhenStallsTakeHalfTheCapacity(int maxStallMs, long expectedMaxWaitMs) {
    runLoad(1.2, 3000);
    runWithStealTime(1.2, 0.5, maxStallMs, 60_000);

    assertTrue(maxWaitMs <= expectedMaxWaitMs, "maxWaitMs is " + maxWaitMs);
  }

  @Test
  void shedsSurgeWhileSlotsAreLate() {
    slotLagNs = MILLISECONDS.toNanos(150);
    runLoad(1.2, 3000);
    offeredLength = 8 * PERIOD_LENGTH;
    runLoad(1.2, 5000);

    assertTrue(maxWaitMs <= 600, "maxWaitMs is " + maxWaitMs);
  }

  @Test
  void shedsStandingBacklog() {
    runLoad(1, 3000);
    runLoad(0, 900);
    runLoad(1, 4000);
    maxWaitMs = 0;
    runLoad(1, 10_000);

    assertTrue(maxWaitMs < 250, "maxWaitMs is " + maxWaitMs);
  }

  /** The leader resolves 100 ms of the load in two periods, and then nothing. */
  @Test
  void shedsStandingBacklogOfBurstyLeader() {
    runLoad(1, 3000);
    runLoad(0, 500);
    for (int index = 0; index < 60; index++) {
      maxWaitMs = 0;
      runLoad(0, 80);
      runLoad(5, 20);
    }

    assertTrue(maxWaitMs < 300, "maxWaitMs is " + maxWaitMs);
  }

  @Test
  void refusesNothingWhileNewLeaderStartsSlowly() {
    runLoad(2, 3000);
    runLoad(0, 300);
    detector.recordFailover(nowNs);
    runLoad(0.3, 800);
    runLoad(2, 3000);

    assertEquals(0, refusedLength);
  }

  @Test
  void repeatedFailoversHideNoOverload() {
    runLoad(1.2, 3000);
    for (int index = 0; index < 50; index++) {
      maxWaitMs = 0;
      detector.recordFailover(nowNs);
      runLoad(0.5, 100);
    }

    assertTrue(maxWaitMs < 250, "maxWaitMs is " + maxWaitMs);
  }

  private void runWithStealTime(double capacity, double share, int maxStallMs, long durationMs) {
    var random = new SplittableRandom(1);
    double meanRunMs = (PERIOD_MS + maxStallMs) / 2.0 * (1 - share) / share;
    long endNs = nowNs + MILLISECONDS.toNanos(durationMs);
    while (nowNs < endNs) {
      runLoad(0, random.nextInt(PERIOD_MS, maxStallMs));
      runLoad(capacity, (int) (meanRunMs * random.nextExponential()));
    }
  }

  private void runLoad(double capacity, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += PERIOD_MS) {
      nowNs += PERIOD_NS;
      long length =
          detector.isOverloaded()
              ? Math.min(offeredLength, (long) (detector.computeAdmittedBytesPerNs() * PERIOD_NS))
              : offeredLength;
      refusedLength += offeredLength - length;
      admittedLength += length;
      fragments.add(new Fragment(admittedLength, nowNs));
      long readLength =
          Math.min(admittedLength - resolvedLength, (long) (capacity * PERIOD_LENGTH));
      resolvedLength += readLength;
      while (!fragments.isEmpty() && fragments.element().endOffset() <= resolvedLength) {
        long waitNs = nowNs - fragments.remove().sealTimeNs() + COMMIT_DELAY_NS;
        maxWaitMs = Math.max(maxWaitMs, NANOSECONDS.toMillis(waitNs));
      }
      detector.recordEqualShare(readLength);
      detector.endPeriod((double) offeredLength / PERIOD_NS, slotLagNs, COMMIT_DELAY_NS, nowNs);
    }
  }

  private final class QueueBacklog implements Backlog {
    @Override
    public long getBacklogLength() {
      return admittedLength - resolvedLength;
    }

    @Override
    public long getResolvedLength() {
      return resolvedLength;
    }

    @Override
    public long getBacklogAgeNs(long timeNs) {
      return fragments.isEmpty() ? 0 : timeNs - fragments.element().sealTimeNs();
    }
  }
}
