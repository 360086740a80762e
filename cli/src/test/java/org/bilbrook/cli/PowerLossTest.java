package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.bilbrook.cli.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.JavaCommand;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.local.node.NodeMain;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real replicas lose every write that they have not synced, by way of src/test/c/power-loss.c.
 * {@code -DpowerLoss.roundCount=N} runs more rounds.
 */
class PowerLossTest {
  private static final int ROUND_COUNT = Integer.getInteger("powerLoss.roundCount", 2);
  private static final int ORDER_COUNT = Integer.getInteger("powerLoss.orderCount", 100);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<Process> processes = new ArrayList<>();
  private Path library;
  private LocalCluster cluster;
  private List<LocalNode> replicas;

  @BeforeEach
  void startCluster() throws Exception {
    library = directory.resolve("power-loss.so");
    try {
      Process compiler =
          new ProcessBuilder(
                  "cc", "-shared", "-fPIC", "-o", library.toString(), "src/test/c/power-loss.c")
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      assertEquals(0, compiler.waitFor());
    } catch (IOException e) {
      abort("this test needs a C compiler: " + e.getMessage());
    }
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalTopology.createDefault().withIngresses(1, 1).withRelays(1, 1));
    replicas = cluster.getNodes(NodeRole.REPLICA);
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
  }

  @AfterEach
  void stopCluster() {
    killReplicas();
    CloseHelper.close(cluster);
  }

  @Test
  void keepsAcknowledgedOrdersAfterTornWritesAndFullDisks() throws Exception {
    String configOption = "--config=" + cluster.getConfig().getFile();
    runSuccessfully("firm", "add", configOption, "acme", "--output-directory", directory);
    Credentials credentials = Credentials.load(directory.resolve("acme.credentials"));
    replicas.forEach(LocalNode::sendKill);
    replicas.forEach(LocalNode::awaitExit);
    startReplicas();

    try (var sender = new OrderSender(credentials, 0)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        sender.awaitAcknowledgements(ORDER_COUNT);
        cutPower(round % 2 == 1);
        startReplicas();
      }
      sender.awaitAcknowledgements(ORDER_COUNT);
      sender.finishSending();

      // A relay with an empty spool serves the feed from the replicas' disks.
      LocalNode relay = cluster.getNodes(NodeRole.RELAY).getFirst();
      relay.kill();
      relay.start();
      List<String> expected = OrderSender.mergeAcknowledgements(1, sender);
      try (var feed = new FeedRecorder(credentials)) {
        assertEquals(expected, feed.awaitPayloads(expected.size()));
      }
    }
    runSuccessfully("status", configOption, "--wait=120s");
    replicas.forEach(replica -> runSuccessfully("verify", replica.getDataDirectory()));
  }

  private void startReplicas() throws IOException {
    for (LocalNode replica : replicas) {
      Path log = replica.getConfig().getLogDirectory().toRealPath();
      Path durable = Files.createDirectory(getDurableDirectory(replica));
      try (var files = Files.newDirectoryStream(log)) {
        List<String> entries = new ArrayList<>();
        for (Path file : files) {
          String inode = Files.getAttribute(file, "unix:ino").toString();
          Files.copy(file, durable.resolve(inode));
          Files.createLink(durable.resolve(inode + ".link"), file); // Prevents the number's reuse.
          entries.add(file.getFileName() + "=" + inode);
        }
        Files.write(durable.resolve("names"), entries);
      }
      List<String> command =
          new ArrayList<>(JavaCommand.createNodeCommand(directory, NodeMain.class));
      command.addAll(List.of(cluster.getConfig().getFile().toString(), replica.getName()));
      var builder =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(replica.getLogFile().toFile()));
      builder.environment().put("LD_PRELOAD", library.toString());
      builder.environment().put("LOG_DIRECTORY", log.toString());
      builder.environment().put("DURABLE_DIRECTORY", durable.toString());
      processes.add(builder.start());
    }
  }

  /** Lets a fault end the replicas, and replaces each log with its durable part. */
  private void cutPower(boolean isDiskFull) throws IOException {
    for (LocalNode replica : replicas) {
      Files.createFile(getDurableDirectory(replica).resolve(isDiskFull ? "full" : "cut"));
    }
    // Without a leader, no more records are written, but an idle disk is still tested.
    int expectedExitCount = isDiskFull ? replicas.size() : 1;
    waitUntil(
        expectedExitCount + " replicas have ended",
        () ->
            processes.stream().filter(process -> !process.isAlive()).count() >= expectedExitCount);
    killReplicas();
    for (LocalNode replica : replicas) {
      assertTrue(
          !isDiskFull || replica.describeExit().contains("No space left"), replica.describeExit());
      Path log = replica.getConfig().getLogDirectory();
      Path durable = getDurableDirectory(replica);
      IoUtil.delete(log.toFile(), false);
      Files.createDirectory(log);
      for (String entry : Files.readAllLines(durable.resolve("names"))) {
        String[] nameAndInode = entry.split("=", 2);
        Path content = durable.resolve(nameAndInode[1]);
        Files.write(
            log.resolve(nameAndInode[0]),
            Files.exists(content) ? Files.readAllBytes(content) : new byte[0]);
      }
      IoUtil.delete(durable.toFile(), false);
    }
  }

  private void killReplicas() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    processes.clear();
  }

  private Path getDurableDirectory(LocalNode replica) {
    return directory.resolve("durable-" + replica.getName());
  }
}
