package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for conditions of real processes, whose clocks a test cannot advance. */
final class Polling {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final Duration INTERVAL = Duration.ofMillis(10);

  private Polling() {}

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() - deadlineNs < 0, "timeout while waiting until " + description);
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
  }
}
