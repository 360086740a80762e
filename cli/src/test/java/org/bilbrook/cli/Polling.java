package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.bilbrook.transport.Poller;

/** Waits for conditions of real processes, whose clocks a test cannot advance. */
public final class Polling {
  public static final Duration TIMEOUT = Duration.ofSeconds(90);

  private Polling() {}

  public static void waitUntil(String description, BooleanSupplier condition) {
    try {
      assertTrue(
          Poller.waitUntil(condition, TIMEOUT), "timeout while waiting until " + description);
    } catch (InterruptedException e) {
      throw new AssertionError("interrupted while waiting until " + description, e);
    }
  }
}
