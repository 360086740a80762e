package org.bilbrook.transport;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Blocks a thread outside the order path on the state of another thread or process. */
public final class Poller {
  private static final long INTERVAL_MS = 10;

  private Poller() {}

  /** Polls {@code condition} until it holds, and returns false if {@code timeout} expires first. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      Thread.sleep(INTERVAL_MS);
    }
    return true;
  }
}
