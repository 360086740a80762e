package org.bilbrook.bench.run;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Turns Ctrl-C or SIGTERM into an interrupt of the creating thread, and delays the JVM's exit until
 * {@link #close}. Clean-up is then written once, as ordinary try-with-resources blocks.
 */
public final class InterruptOnShutdown implements AutoCloseable {
  private static final long CLEANUP_TIMEOUT_SECONDS = 120;

  private final Thread owner = Thread.currentThread();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread hook = new Thread(this::interruptAndWait, "cleanup-on-shutdown");
  private volatile boolean isShuttingDown;

  public InterruptOnShutdown() {
    Runtime.getRuntime().addShutdownHook(hook);
  }

  /** Returns whether a signal has arrived, which explains any failure since. */
  public boolean isShuttingDown() {
    return isShuttingDown;
  }

  @Override
  public void close() {
    closed.countDown();
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException e) {
      isShuttingDown = true;
    }
  }

  private void interruptAndWait() {
    isShuttingDown = true;
    owner.interrupt();
    try {
      if (!closed.await(CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        System.err.println("bilbrook: clean-up did not end in " + CLEANUP_TIMEOUT_SECONDS + " s");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
