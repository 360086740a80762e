package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.CloseHelper;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows "Rolling upgrade" in docs/operations/maintenance.md on real processes, from this build to
 * a {@link NextRelease}. The clients and the commands stay on this build.
 */
@Timeout(600)
class RollingUpgradeTest {
  private static final int ORDER_COUNT = 200;

  private final Map<String, CommandProcess> upgradedNodes = new HashMap<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private LocalCluster cluster;
  private String configOption;
  private Path nextClasses;

  @AfterEach
  void stopCluster() {
    CloseHelper.closeAll(upgradedNodes.values());
    CloseHelper.close(cluster);
  }

  @Test
  void upgradesNodeByNodeWhileTrading() throws Exception {
    nextClasses = NextRelease.compileClasses(directory.resolve("next"));
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            LocalTopology.createDefault().withIngresses(2, 1).withRelays(2, 1));
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    configOption = "--config=" + cluster.getConfig().getFile();
    List<Credentials> firms =
        cluster.addFirms(
            List.of(FirmSpec.createGateway("trader"), FirmSpec.createParticipant("reader")));
    assertOutput(0, "level is 2, and no node supports a higher one", "status");

    try (var feed = new FeedRecorder(firms.getLast());
        var sender = new OrderSender(firms.getFirst(), 0)) {
      // Each of the two builds leads, and serves the clients, beside nodes of the other.
      for (String name : List.of("ingress-1", "relay-1", "replica-1")) {
        upgradeNode(name, sender);
      }
      transferLeadership("replica-2", sender);
      transferLeadership("replica-1", sender);
      assertOutput(1, "without format level 3: replica-2, replica-3, ingress-2, relay-2", "status");
      assertOutput(2, "the format level stays 2", "finalize");

      // This build still reads all that the next one has stored as the leader.
      downgradeNode("replica-1");
      awaitTrading(sender);
      transferLeadership("replica-1", sender);
      for (String name : List.of("replica-2", "replica-3", "ingress-2", "relay-2")) {
        upgradeNode(name, sender);
      }
      cluster.getNode("replica-1").stop();
      Polling.waitUntil(
          "only replica-1 is absent",
          () -> runUpgrade("status").output().contains("not connected to the leader: replica-1."));
      assertOutput(2, "not connected to the leader: replica-1", "finalize");
      upgradeNode("replica-1", sender);

      assertOutput(0, "raises it to 3", "status");
      assertOutput(0, "The format level is 3.", "finalize");
      assertOutput(0, "The format level is 3.", "finalize");
      transferLeadership("replica-1", sender);
      transferLeadership("replica-2", sender);
      assertOutput(0, "level is 3, and no node supports a higher one", "status");

      assertDowngradeRefused("ingress-1", sender);
      assertDowngradeRefused("replica-3", sender);
      sender.finishSending();
      List<String> expected = OrderSender.mergeAcknowledgements(1, sender);
      assertEquals(expected, feed.awaitPayloads(expected.size()));

      try (var replay = new FeedRecorder(firms.getLast())) {
        assertEquals(expected, replay.awaitPayloads(expected.size()));
      }
    }
  }

  private void upgradeNode(String name, OrderSender sender) throws IOException {
    if (cluster.getNode(name).isAlive()) {
      cluster.getNode(name).stop();
    }
    upgradedNodes.put(
        name,
        new CommandProcess(
            List.of(nextClasses),
            BilbrookCommand.class,
            directory,
            "node",
            configOption,
            "--name=" + name));
    awaitTrading(sender);
  }

  private void downgradeNode(String name) throws IOException {
    ProcessHandle process = upgradedNodes.remove(name).getHandle();
    process.destroy();
    process.onExit().join();
    cluster.getNode(name).start();
  }

  private void assertDowngradeRefused(String name, OrderSender sender) throws IOException {
    downgradeNode(name);
    LocalNode node = cluster.getNode(name);
    Polling.waitUntil(name + " exits", () -> !node.isAlive());
    String reason = node.describeExit();
    assertTrue(
        reason.contains("format level 3, but this release supports 1 to 2")
            || reason.contains("but this release reads versions 1 to"),
        reason);
    upgradeNode(name, sender);
  }

  private void transferLeadership(String name, OrderSender sender) throws IOException {
    CommandResult.runSuccessfully("log", "transfer", configOption, name);
    awaitTrading(sender);
  }

  /** A failover could hide a link that closes because of a message that it cannot decode. */
  private void awaitTrading(OrderSender sender) throws IOException {
    CommandResult.runSuccessfully("status", configOption, "--wait=90s");
    sender.awaitAcknowledgements(ORDER_COUNT);
    for (CommandProcess process : upgradedNodes.values()) {
      assertNoDecodingError(process.readOutput());
    }
    for (LocalNode node : cluster.getNodes()) {
      if (node.isAlive()) {
        assertNoDecodingError(Files.readString(node.getLogFile()));
      }
    }
  }

  private static void assertNoDecodingError(String output) {
    assertFalse(output.contains("FormatException") || output.contains("OutOfBounds"), output);
  }

  private CommandResult runUpgrade(String subcommand) {
    return CommandResult.runCommand("upgrade", subcommand, configOption);
  }

  private void assertOutput(int expectedStatus, String expectedText, String subcommand) {
    CommandResult result = runUpgrade(subcommand);
    assertEquals(expectedStatus, result.exitStatus(), result::toString);
    assertTrue(result.toString().contains(expectedText), result::toString);
  }
}
