package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** One {@code bilbrook node} process on this host, and its data directory. */
final class ClusterNode {
  private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(1);

  private final Path clusterDirectory;
  private final String name;
  private final int basePort;
  private final HttpClient http;
  private volatile @Nullable Process process;

  ClusterNode(Path clusterDirectory, String name, int basePort, HttpClient http) {
    this.clusterDirectory = clusterDirectory;
    this.name = name;
    this.basePort = basePort;
    this.http = http;
  }

  /** Returns a {@code bilbrook} command that runs in {@code directory} and appends to a log. */
  static ProcessBuilder createCommand(Path directory, String logName, String arguments) {
    List<String> command = new ArrayList<>(List.of(arguments.split(" ", -1)));
    command.addFirst(
        Path.of(System.getProperty("bilbrook.home", "."), "bin", "bilbrook")
            .toAbsolutePath()
            .toString());
    var builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().remove("BILBROOK_CONFIG");
    return builder.redirectOutput(
        ProcessBuilder.Redirect.appendTo(directory.resolve(logName + ".log").toFile()));
  }

  static void runCommand(ProcessBuilder command) throws IOException, InterruptedException {
    int status = command.start().waitFor();
    if (status != 0) {
      throw new IOException(
          command.command()
              + " exited with status "
              + status
              + "; output: "
              + command.redirectOutput());
    }
  }

  String getName() {
    return name;
  }

  String getRole() {
    return name.split("-", 2)[0];
  }

  void startProcess(boolean isCreatingCluster) throws IOException {
    process =
        createCommand(
                clusterDirectory,
                name,
                "node --name " + name + (isCreatingCluster ? " --create-cluster" : ""))
            .start();
  }

  /** Sends SIGKILL, and returns a future of the exit. */
  CompletableFuture<?> killProcess() {
    Process killed = process;
    process = null;
    return killed == null
        ? CompletableFuture.completedFuture(null)
        : killed.destroyForcibly().onExit();
  }

  /** Sends SIGTERM, and returns false if the process had to be killed after {@code timeout}. */
  boolean terminateProcess(Duration timeout) throws InterruptedException {
    Process terminated = process;
    process = null;
    if (terminated == null) {
      return true;
    }
    terminated.destroy();
    try {
      return terminated.waitFor(timeout);
    } finally {
      terminated.destroyForcibly().onExit().join();
    }
  }

  /** Returns whether the process ended without a signal from this class. */
  boolean hasExited() {
    Process current = process;
    return current != null && !current.isAlive();
  }

  void setPaused(boolean isPaused) throws IOException, InterruptedException {
    Process current = process;
    if (current != null && current.isAlive()) {
      runCommand(
          new ProcessBuilder(
              "bash", "-c", (isPaused ? "kill -STOP " : "kill -CONT ") + current.pid()));
    }
  }

  boolean isReady() {
    return fetchPage("/ready").isPresent();
  }

  boolean isLeader() {
    return fetchPage("/metrics")
        .orElse("")
        .lines()
        .anyMatch(line -> line.matches("bilbrook_log_leader(\\{.*})? 1(\\.0)?"));
  }

  void wipeDisk() {
    IoUtil.delete(getDataDirectory().toFile(), false);
  }

  /** Copies the data directory; the process must be paused. */
  void saveDisk() throws IOException, InterruptedException {
    runCommand(
        new ProcessBuilder(
            "cp", "-a", getDataDirectory().toString(), getImageDirectory().toString()));
  }

  /** Replaces the data directory with the copy from {@link #saveDisk}. */
  void restoreDisk() throws IOException {
    wipeDisk();
    Files.move(getImageDirectory(), getDataDirectory());
  }

  private Path getDataDirectory() {
    return clusterDirectory.resolve("data").resolve(name);
  }

  private Path getImageDirectory() {
    return getDataDirectory().resolveSibling(name + ".old");
  }

  private Optional<String> fetchPage(String path) {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + (basePort + 1) + path))
            .timeout(HTTP_TIMEOUT)
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response ->
                Optional.of(response)
                    .filter(page -> page.statusCode() == 200)
                    .map(HttpResponse::body))
        .exceptionally(_ -> Optional.empty())
        .join();
  }
}
