package org.bilbrook.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;
import org.bilbrook.server.node.NodeRuntime;
import org.bilbrook.server.node.affinity.ThreadPinner;
import org.bilbrook.server.node.config.CpuLists;
import org.bilbrook.server.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/** One node process of a {@link LocalCluster}. Thread-safe. */
public final class LocalNode {
  private static final long MIN_START_DURATION_NS = 500_000_000;

  private final NodeConfig config;
  private final List<String> command;
  private final Path logFile;
  private final ProcessWatchdog watchdog;
  private final Supplier<List<Integer>> idleCpuSource;
  private @Nullable Process process;
  private boolean isStopRequested;
  private long startTimeNs;

  /** {@code idleCpuSource} gives the dedicated CPUs that a restart may use. */
  LocalNode(
      NodeConfig config,
      List<String> command,
      Path logFile,
      ProcessWatchdog watchdog,
      Supplier<List<Integer>> idleCpuSource) {
    this.idleCpuSource = idleCpuSource;
    this.config = config;
    this.command = command;
    this.logFile = logFile;
    this.watchdog = watchdog;
  }

  public NodeConfig getConfig() {
    return config;
  }

  public String getName() {
    return config.name();
  }

  public Path getDataDirectory() {
    return config.dataDirectory();
  }

  /** Returns the file to which every run of this node appends its output. */
  public Path getLogFile() {
    return logFile;
  }

  /** Returns the pid of the latest run. */
  public synchronized long getPid() {
    return getProcess().pid();
  }

  public synchronized boolean isAlive() {
    return process != null && process.isAlive();
  }

  /** Returns the exit status if the latest run ended without {@link #kill} or {@link #stop}. */
  public synchronized OptionalInt getUnexpectedExitStatus() {
    return process == null || process.isAlive() || isStopRequested
        ? OptionalInt.empty()
        : OptionalInt.of(process.exitValue());
  }

  /** Starts the process, and does not wait for it to be ready. */
  public void start() throws IOException {
    startProcess(idleCpuSource.get(), List.of());
  }

  /** Sends SIGKILL, and waits for the process to end. */
  public synchronized void kill() {
    sendKill();
    awaitExit();
  }

  /** Sends SIGTERM, and waits for the process to end. */
  public synchronized void stop() {
    sendTerminate();
    awaitExit();
  }

  /** Sends SIGTERM without waiting. */
  public synchronized void sendTerminate() {
    isStopRequested = true;
    watchdog.sendSignal(getProcess(), "TERM");
    resume();
  }

  /** Sends SIGSTOP. */
  public synchronized void pause() {
    watchdog.sendSignal(getProcess(), "STOP");
  }

  /** Sends SIGCONT. */
  public synchronized void resume() {
    watchdog.sendSignal(getProcess(), "CONT");
  }

  /** Sends SIGKILL without waiting, so that several nodes can fail at the same instant. */
  public synchronized void sendKill() {
    if (process != null && process.isAlive()) {
      isStopRequested = true;
      process.toHandle().destroyForcibly();
    }
  }

  /** Returns the line of the log that explains an exit. */
  public String describeExit() throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8).lines().toList();
    return lines.reversed().stream()
        .filter(line -> line.startsWith("bilbrook: ") || line.contains(" exits because "))
        .findFirst()
        .orElse(lines.isEmpty() ? "no output" : lines.getLast());
  }

  /** Returns whether the process is running, and may already serve. */
  synchronized boolean hasStarted() {
    return isAlive() && System.nanoTime() - startTimeNs > MIN_START_DURATION_NS;
  }

  synchronized void startProcess(List<Integer> idleCpus, List<String> extraArguments)
      throws IOException {
    if (isAlive()) {
      throw new IllegalStateException(getName() + " is already running");
    }
    List<String> fullCommand = new ArrayList<>(command);
    fullCommand.add(
        1, "-D" + NodeRuntime.START_CPUS_PROPERTY + "=" + CpuLists.formatCpus(idleCpus));
    fullCommand.addAll(extraArguments);
    isStopRequested = false;
    startTimeNs = System.nanoTime();
    process =
        ThreadPinner.startProcess(
            new ProcessBuilder(fullCommand)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile())));
    watchdog.watchProcess(process);
  }

  /** Waits for the latest run to end. */
  public synchronized void awaitExit() {
    if (process != null) {
      process.onExit().join();
    }
  }

  private Process getProcess() {
    if (process == null) {
      throw new IllegalStateException(getName() + " was never started");
    }
    return process;
  }
}
