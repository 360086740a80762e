package org.bilbrook.local;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A shell process that signals this process's children, and kills them when this process ends.
 *
 * <p>A shutdown hook does not run after SIGKILL, and a stopped child cannot notice that its parent
 * is gone. The shell sees end-of-file on its input in every case. Thread-safe.
 */
final class ProcessWatchdog implements AutoCloseable {
  private static final String SCRIPT =
      """
      trap '' INT TERM HUP PIPE
      pids=
      while read -r command arguments; do
        if [ "$command" = watch ]; then pids=$arguments; else kill -s "$command" $arguments; fi
        echo done
      done
      [ -z "$pids" ] || kill -s KILL $pids
      """;

  private final Process shell;
  private final Writer input;
  private final BufferedReader output;
  private final Set<Long> pids = new TreeSet<>();
  private boolean isClosed;

  ProcessWatchdog() throws IOException {
    shell =
        new ProcessBuilder("/bin/sh", "-c", SCRIPT)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    input = shell.outputWriter();
    output = shell.inputReader();
  }

  /** Watches {@code process} until it exits, so that a reused pid is never killed. */
  synchronized void watchProcess(Process process) {
    pids.add(process.pid());
    sendPids();
    var _ = process.onExit().thenRun(() -> forgetProcess(process));
  }

  /** Sends a signal such as {@code STOP}, and returns once it has been sent. */
  synchronized void sendSignal(Process process, String signalName) {
    if (process.isAlive()) {
      sendCommand(signalName + " " + process.pid());
    }
  }

  /** Kills the processes that are still watched. */
  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    input.close();
    shell.onExit().join();
  }

  private synchronized void forgetProcess(Process process) {
    pids.remove(process.pid());
    if (!isClosed) {
      sendPids();
    }
  }

  private void sendPids() {
    sendCommand(pids.stream().map(String::valueOf).collect(Collectors.joining(" ", "watch ", "")));
  }

  private void sendCommand(String command) {
    try {
      input.write(command + "\n");
      input.flush();
      if (output.readLine() == null) {
        throw new IOException("the shell has exited");
      }
    } catch (IOException e) {
      throw new UncheckedIOException("the process watchdog failed: " + e.getMessage(), e);
    }
  }
}
