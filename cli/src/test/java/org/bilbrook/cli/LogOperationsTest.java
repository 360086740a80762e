package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.agrona.IoUtil;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedures of docs/operations/recovery.md on a cluster of real processes. */
class LogOperationsTest {
  private static final int ORDER_COUNT = 100;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private LocalCluster cluster;
  private String configOption;
  private Credentials credentials;
  private List<LocalNode> replicas;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = LocalCluster.start(directory.resolve("cluster"), LocalTopology.createDefault());
    configOption = "--config=" + cluster.getConfig().getFile();
    replicas = cluster.getNodes(NodeRole.REPLICA);
    cluster.awaitReady(LocalCluster.START_TIMEOUT);

    runSuccessfully(
        "firm", "add", configOption, "acme", "--gateways=2", "--output-directory", directory);
    credentials = Credentials.load(directory.resolve("acme.credentials"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void replacesReplicaAndThenLosesZoneWhileTrading() throws Exception {
    LocalNode replaced = replicas.get(2);
    try (var sender = new OrderSender(credentials, 0);
        var feed = new FeedRecorder(credentials)) {
      sender.awaitAcknowledgements(ORDER_COUNT);
      assertEquals(
          replaced.getName() + " leads",
          runSuccessfully("log", "transfer", configOption, replaced.getName()).strip());
      // During an election, no replica leads and the command prints a plan.
      Polling.waitUntil(
          "the recovery is refused",
          () -> {
            CommandResult result = runCommand("log", "recover", configOption);
            return result.exitStatus() == BilbrookCommand.ERROR_EXIT_STATUS
                && result.output().contains("so recovery is not needed");
          });

      runSuccessfully("status", configOption, "--wait=90s");
      runSuccessfully("log", "replace", configOption, replaced.getName());
      wipeDisk(replaced);
      assertRefused("no majority", "log", "replace", configOption, replicas.get(0).getName());
      sender.awaitAcknowledgements(ORDER_COUNT);
      replaced.start();
      runSuccessfully("status", configOption, "--wait=90s");
      runSuccessfully("log", "scrub", configOption);

      // The new replica is now needed for a majority. The leader's whole zone is lost at once.
      runSuccessfully("log", "transfer", configOption, replicas.get(0).getName());
      String zone = replicas.get(0).getConfig().zone();
      cluster.getNodes().stream()
          .filter(node -> node.getConfig().zone().equals(zone))
          .forEach(LocalNode::sendKill);
      sender.awaitAcknowledgements(ORDER_COUNT);
      sender.finishSending();
      List<String> expected = OrderSender.mergeAcknowledgements(1, sender);
      assertEquals(expected, feed.awaitPayloads(expected.size()));
    }
  }

  @Test
  void recoversDestroyedMajority() throws Exception {
    List<String> expected = OrderSender.sendOrders(credentials, 0, 1, ORDER_COUNT);
    LocalNode survivor = cluster.findLeader();

    List<LocalNode> destroyed = replicas.stream().filter(node -> !node.equals(survivor)).toList();
    var settings = GatewaySettings.create(credentials, 1).withLogonTimeout(Polling.TIMEOUT);
    try (var gateway = GatewayClient.connect(settings, new NoOutcomes())) {
      // Both fail at once; otherwise the first is demoted, and no recovery is needed.
      destroyed.forEach(LocalNode::sendKill);
      destroyed.forEach(LogOperationsTest::wipeDisk);
      for (LocalNode replica : destroyed) {
        replica.start();
      }
      Polling.waitUntil(
          "all replicas answer without a leader",
          () -> {
            CommandResult plan = runCommand("log", "recover", configOption);
            return plan.exitStatus() == 0 && !plan.output().contains("unreachable\n");
          });
      assertThrows(
          IOException.class, () -> cluster.getAdminClient().findLeader(Duration.ofSeconds(1)));
      gateway.submit(new byte[1]);
      assertThrows(TimeoutException.class, () -> gateway.awaitOutcomes(Duration.ofSeconds(1)));
    }

    List<LocalNode> others =
        cluster.getNodes().stream().filter(n -> !replicas.contains(n)).toList();
    others.forEach(LocalNode::kill);
    String output = runSuccessfully("log", "recover", configOption, "--accept-data-loss");
    assertTrue(output.contains("Recovery keeps the log of " + survivor.getName()), output);
    startNodes(others);
    runSuccessfully("resume", configOption);
    OrderSender.sendOrders(credentials, 1, expected.size() + 1, ORDER_COUNT);
    try (var feed = new FeedRecorder(credentials)) {
      assertEquals(expected, feed.awaitPayloads(expected.size()));
    }
  }

  @Test
  void acceptsLossOfSegmentThatIsDamagedOnEveryReplica() throws Exception {
    String name = LogFiles.getSegmentName(0);
    try (var sender = new OrderSender(credentials, 0);
        var feed = new FeedRecorder(credentials)) {
      sender.awaitAcknowledgements(ORDER_COUNT);
      feed.awaitPayloads(ORDER_COUNT);
      assertRefused("as unavailable", "log", "accept-loss", configOption, name);
      assertRefused("expected a name like", "log", "accept-loss", configOption, "0");
      for (LocalNode replica : replicas) {
        Path segment = replica.getConfig().getLogDirectory().resolve(name);
        try (var file = new RandomAccessFile(segment.toFile(), "rwd")) {
          file.seek(100);
          int value = file.read();
          file.seek(100);
          file.write(~value);
        }
      }
      runSuccessfully("log", "scrub", configOption);
      Polling.waitUntil(
          "the segment is unavailable, and its loss is accepted",
          () ->
              runSuccessfully("log", "accept-loss", configOption).contains("accept-loss " + name)
                  && runCommand("log", "accept-loss", configOption, name).exitStatus() == 0);

      runSuccessfully("status", configOption, "--wait=90s");
      runSuccessfully("log", "replace", configOption, replicas.get(2).getName());
      wipeDisk(replicas.get(2));
      replicas.get(2).start();
      runSuccessfully("status", configOption, "--wait=90s");
      runSuccessfully(
          "log", "backup", configOption, replicas.get(2).getName(), directory.resolve("backup"));
      sender.awaitAcknowledgements(ORDER_COUNT);
      sender.finishSending();
      List<String> expected = OrderSender.mergeAcknowledgements(1, sender);
      assertEquals(expected, feed.awaitPayloads(expected.size()));
    }
  }

  private void startNodes(List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      node.start();
    }
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
  }

  private static void wipeDisk(LocalNode replica) {
    replica.kill();
    IoUtil.delete(replica.getDataDirectory().toFile(), false);
  }

  private static void assertRefused(String expectedReason, Object... arguments) {
    CommandResult result = runCommand(arguments);
    assertEquals(BilbrookCommand.ERROR_EXIT_STATUS, result.exitStatus(), result.output());
    assertTrue(result.output().contains(expectedReason), result.output());
  }
}
