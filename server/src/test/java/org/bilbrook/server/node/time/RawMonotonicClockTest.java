package org.bilbrook.server.node.time;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.agrona.concurrent.NanoClock;
import org.junit.jupiter.api.Test;

class RawMonotonicClockTest {
  @Test
  void advancesLikeSystemClockWithinLargestSlew() throws InterruptedException {
    NanoClock clock = RawMonotonicClock.create();
    long systemStartNs = System.nanoTime();
    long startNs = clock.nanoTime();
    Thread.sleep(10);
    long elapsedNs = clock.nanoTime() - startNs;
    long systemElapsedNs = System.nanoTime() - systemStartNs;

    assertTrue(
        elapsedNs > 8_000_000 && elapsedNs < 1.2 * systemElapsedNs, "elapsedNs " + elapsedNs);
  }
}
