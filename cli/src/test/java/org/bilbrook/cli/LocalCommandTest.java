package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalCommandTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"", "logs/replica-1.log"})
  void completesFirstStartThatWasInterruptedAfterCreatingPath(String path) throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    try (CommandProcess first = startCluster(clusterDirectory)) {
      Polling.waitUntil("the path exists", () -> Files.exists(clusterDirectory.resolve(path)));
      first.getHandle().destroy();
      first.getHandle().onExit().join();
    }

    try (CommandProcess second = startCluster(clusterDirectory)) {
      Polling.waitUntil(
          "the second start ends",
          () -> second.readOutput().contains("is ready") || !second.getHandle().isAlive());
      assertTrue(second.getHandle().isAlive(), second::readOutput);
      assertTrue(Files.exists(clusterDirectory.resolve("demo.credentials")), second::readOutput);
      second.getHandle().destroy();
      second.getHandle().onExit().join();
    }
  }

  private CommandProcess startCluster(Path clusterDirectory) throws IOException {
    return new CommandProcess(
        directory, "local", "--directory", clusterDirectory, "--ingresses=1", "--relays=1");
  }
}
