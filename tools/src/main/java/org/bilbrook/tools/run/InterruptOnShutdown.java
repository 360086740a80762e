package org.bilbrook.tools.run;

import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Turns Ctrl-C or SIGTERM into an interrupt of a task, and delays the JVM's exit until the task has
 * ended. Clean-up is then written once, as ordinary try-with-resources blocks.
 */
public final class InterruptOnShutdown {
  private static final long CLEANUP_TIMEOUT_SECONDS = 120;
  private static final int INTERRUPTED_EXIT_STATUS = 130;

  private final Thread taskThread = Thread.currentThread();
  private final CountDownLatch taskEnded = new CountDownLatch(1);
  private volatile boolean isShuttingDown;

  private InterruptOnShutdown() {}

  /** Runs {@code task} on this thread and returns its exit status. */
  public static int callTask(Callable<Integer> task) throws Exception {
    return new InterruptOnShutdown().callWithHook(task);
  }

  private int callWithHook(Callable<Integer> task) throws Exception {
    Runtime.getRuntime().addShutdownHook(new Thread(this::interruptAndWait, "shutdown-cleanup"));
    try {
      return task.call();
    } catch (Exception e) {
      // The signal also reaches the nodes, so any failure from then on is its consequence.
      if (!isShuttingDown) {
        throw e;
      }
      System.err.println("bilbrook: interrupted; all processes are stopped");
      return INTERRUPTED_EXIT_STATUS;
    } finally {
      taskEnded.countDown();
    }
  }

  private void interruptAndWait() {
    if (taskEnded.getCount() == 0) {
      return;
    }
    isShuttingDown = true;
    taskThread.interrupt();
    try {
      if (!taskEnded.await(CLEANUP_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        System.err.println("bilbrook: clean-up did not end in " + CLEANUP_TIMEOUT_SECONDS + " s");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
