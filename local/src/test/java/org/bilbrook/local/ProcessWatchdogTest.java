package org.bilbrook.local;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.bilbrook.transport.Poller;
import org.junit.jupiter.api.Test;

class ProcessWatchdogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Starts and pauses a child, prints its pid, and then waits to be killed. */
  static final class Parent {
    public static void main(String[] arguments) throws IOException, InterruptedException {
      var watchdog = new ProcessWatchdog();
      Process child = new ProcessBuilder("sleep", "600").start();
      watchdog.watchProcess(child);
      watchdog.sendSignal(child, "STOP");
      System.out.println(child.pid());
      child.waitFor();
    }
  }

  @Test
  void killsPausedChildWhenParentIsKilled() throws Exception {
    Process parent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Parent.class.getName())
            .start();
    ProcessHandle child =
        ProcessHandle.of(Long.parseLong(parent.inputReader().readLine())).orElseThrow();
    try {
      assertTrue(isRunning(child));
      parent.destroyForcibly();

      assertTrue(
          Poller.waitUntil(() -> !isRunning(child), TIMEOUT), "the child outlived its parent");
    } finally {
      child.destroyForcibly();
    }
  }

  /** A zombie has no command; in a container, nothing may reap it. */
  private static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }
}
