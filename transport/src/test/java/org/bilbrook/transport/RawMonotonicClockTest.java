package org.bilbrook.transport;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;
import org.junit.jupiter.api.Test;

class RawMonotonicClockTest {
  @Test
  void advancesLikeSystemClockWithinLargestSlew() throws InterruptedException {
    try (var network = new NioNetwork()) {
      NanoClock clock = assertInstanceOf(RawMonotonicClock.class, network.getUnslewedClock());
      long monotonicStartNs = System.nanoTime();
      long startNs = clock.nanoTime();
      Thread.sleep(10);
      long elapsedNs = clock.nanoTime() - startNs;

      assertTrue(
          elapsedNs < 1.2 * (System.nanoTime() - monotonicStartNs), "elapsedNs " + elapsedNs);
      assertTrue(elapsedNs > TimeUnit.MILLISECONDS.toNanos(8), "elapsedNs " + elapsedNs);
    }
  }

  @Test
  void doesNotTakeInjectedClockForRawClock() {
    try (var network = new NioNetwork(System::nanoTime)) {
      assertInstanceOf(RawMonotonicClock.class, network.getUnslewedClock());
    }
  }
}
