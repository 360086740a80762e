package org.bilbrook.tools.distributed;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits for another process, and reports its failure or silence as an operating error. */
final class Futures {
  /** Enough to start processes on many machines one after another. */
  static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  /** Enough to copy the recordings of a long run over a slow network. */
  static final Duration UPLOAD_TIMEOUT = Duration.ofHours(1);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  /** Throws if the expected event can no longer occur. */
  @FunctionalInterface
  interface Check {
    void runCheck() throws IOException;
  }

  private Futures() {}

  /** {@code expectedEvent} completes the sentence "timed out waiting for ...". */
  static <T> T awaitResult(Future<T> future, Duration timeout, String expectedEvent)
      throws IOException, InterruptedException {
    return awaitResult(future, timeout, expectedEvent, () -> {});
  }

  /** Also runs {@code check} periodically, on the calling thread. */
  static <T> T awaitResult(Future<T> future, Duration timeout, String expectedEvent, Check check)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return future.get(CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException e) {
        throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
      } catch (TimeoutException e) {
        check.runCheck();
        if (System.nanoTime() - deadlineNs >= 0) {
          throw new IOException(
              "timed out after %d s waiting for %s".formatted(timeout.toSeconds(), expectedEvent),
              e);
        }
      }
    }
  }
}
