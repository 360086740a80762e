package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.IoUtil;
import org.bilbrook.log.storage.Fence;
import org.bilbrook.log.storage.FileDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogDirectoryTest {
  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  @Test
  void refusesLogInMemoryUnlessAllReplicasAreOnLoopback() throws IOException {
    assumeTrue(
        Files.isWritable(MEMORY_DIRECTORY)
            && Files.getFileStore(MEMORY_DIRECTORY).type().equals("tmpfs"));

    assertEquals(0, createLogInMemory("127.0.0.3").exitStatus());
    CommandResult result = createLogInMemory("192.0.2.3");
    assertEquals(BilbrookCommand.ERROR_EXIT_STATUS, result.exitStatus());
    assertTrue(result.output().contains("fsync saves nothing"), result.output());
  }

  @Test
  void createDeletesFenceOfEarlierClusterButNotOfExistingLog(@TempDir Path directory) {
    runSuccessfully(
        "init",
        "127.0.0.1",
        "127.0.0.2",
        "127.0.0.3",
        "--retention=keep",
        "--directory",
        directory);
    Path config = directory.resolve("cluster.toml");
    FileDisk fences = FileDisk.createDirectory(directory.resolve("fences"));
    var fence = new Fence(77, 3);
    fence.store(fences, "replica-1");
    fence.store(fences, "replica-2");

    runSuccessfully("log", "create", "replica-1", "--config", config);

    assertEquals(Fence.NONE, Fence.load(fences, "replica-1"));
    assertEquals(fence, Fence.load(fences, "replica-2"));
    fence.store(fences, "replica-1");
    assertEquals(
        BilbrookCommand.ERROR_EXIT_STATUS,
        runCommand("log", "create", "replica-1", "--config", config).exitStatus());
    assertEquals(fence, Fence.load(fences, "replica-1"));
  }

  /** Writes files only, and opens no connection. */
  private static CommandResult createLogInMemory(String thirdHost) throws IOException {
    Path directory = Files.createTempDirectory(MEMORY_DIRECTORY, "bilbrook");
    try {
      runSuccessfully(
          "init",
          "127.0.0.1",
          "127.0.0.2",
          thirdHost,
          "--retention=keep",
          "--directory",
          directory);
      return runCommand(
          "log", "create", "replica-1", "--config", directory.resolve("cluster.toml"));
    } finally {
      IoUtil.delete(directory.toFile(), false);
    }
  }
}
