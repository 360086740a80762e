package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runCommand;
import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.gateway.GatewayClient;
import org.bilbrook.client.gateway.GatewayException;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operations/ on a cluster of real processes, while firms trade. */
class OperationsTest {
  private static final int ORDER_COUNT = 100;

  // A failed test leaves the nodes' logs.
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private LocalCluster cluster;
  private String configOption;

  @AfterEach
  void stopCluster() {
    CloseHelper.close(cluster);
  }

  @Test
  void managesFirmsWithoutRestart() throws Exception {
    startCluster(1);
    Credentials original = runFirmCommand("add", "acme");
    try (var sender = new OrderSender(original, 0);
        var feed = new FeedRecorder(original)) {
      sender.awaitAcknowledgements(ORDER_COUNT);
      feed.awaitPayloads(ORDER_COUNT);
      assertFalse(sender.hasRefusal(RefusalReason.RATE_LIMITED));

      runSuccessfully("halt", configOption);
      Polling.waitUntil("orders are refused", () -> sender.hasRefusal(RefusalReason.HALTED));
      // Only a leader reports the cause, and there is none during an election.
      Polling.waitUntil(
          "status names the cause of the halt",
          () ->
              runCommand("status", configOption)
                  .output()
                  .contains("Trading is halted, because an operator"));
      runSuccessfully("resume", configOption);
      sender.awaitAcknowledgements(ORDER_COUNT);

      runSuccessfully("firm", "suspend", configOption, "acme");
      Polling.waitUntil("the suspension applies", () -> sender.hasRefusal(RefusalReason.SUSPENDED));
      runSuccessfully("firm", "reinstate", configOption, "acme");
      runFirmCommand("rotate", "acme", "--overlap=1h");
      sender.awaitAcknowledgements(ORDER_COUNT);
      feed.awaitPayloads(2 * ORDER_COUNT);

      runSuccessfully("firm", "limit", configOption, "acme", "--rate=10");
      Polling.waitUntil("the limit applies", () -> sender.hasRefusal(RefusalReason.RATE_LIMITED));

      runSuccessfully("firm", "revoke", configOption, "acme");
      Polling.waitUntil("the gateway is rejected", () -> sender.getState().isFinal());
      Polling.waitUntil("the feed is rejected", () -> feed.getError() != null);
    }
    String list = runSuccessfully("firm", "list", configOption);
    assertTrue(list.matches("(?s).*\\n0 +acme +revoked +gateway,participant +0 +- +10 .*"), list);

    runSuccessfully("firm", "limit", configOption, "acme", "--rate=none");
    assertEquals(2, runCommand("firm", "limit", configOption, "acme", "--rate=0").exitStatus());
    Credentials rotated = runFirmCommand("rotate", "acme", "--reinstate");
    assertThrows(GatewayException.class, () -> new OrderSender(original, 0));
    try (var sender = new OrderSender(rotated, 0)) {
      sender.awaitAcknowledgements(ORDER_COUNT);
    }
  }

  @Test
  void reportsStatusAndBusyPort() throws Exception {
    startCluster(1);
    runSuccessfully("status", configOption, "--wait=90s");

    LocalNode oldLeader = cluster.findLeader();
    oldLeader.kill();
    cluster.awaitReady(Polling.TIMEOUT);
    CommandResult result = runCommand("status", configOption);
    assertEquals(1, result.exitStatus());
    assertTrue(
        result.output().matches("(?s).*" + oldLeader.getName() + " +replica +\\S+ +unreachable.*"),
        result.output());

    runSuccessfully("status", configOption, "--except=" + oldLeader.getName(), "--wait=90s");

    int port = oldLeader.getConfig().ports().getLogPort();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      oldLeader.start();
      Polling.waitUntil("the node exits", () -> !oldLeader.isAlive());
    }
    assertEquals(
        "bilbrook: cannot listen on 127.0.0.1:" + port + ": Address already in use",
        oldLeader.describeExit());

    oldLeader.start();
    JsonNode status =
        AdminJson.MAPPER.readTree(runSuccessfully("status", configOption, "--json", "--wait=90s"));
    assertTrue(status.path("leader").asText().startsWith("replica-"), status.toString());
    assertEquals("0", status.path("committed_sequence").asText());
    assertEquals(
        2, status.findValues("replica_lag_bytes").stream().filter(JsonNode::isNumber).count());
  }

  @Test
  void nodeFindsReplicaDespiteWrongFileAndStatusNamesDifference() throws Exception {
    startCluster(1);
    Path file = cluster.getConfig().getFile();
    String text = Files.readString(file);
    String follower =
        cluster.findLeader().getName().equals("replica-1") ? "replica-2" : "replica-1";
    int basePort = cluster.getConfig().getNode(follower).ports().basePort();
    try (var ports = new PortAllocator()) {
      int unusedPort = ports.allocatePorts(NodePorts.REPLICA_PORT_COUNT);
      Files.writeString(file, text.replace("base_port = " + basePort, "base_port = " + unusedPort));
      cluster.getNode("ingress-1").kill();
      cluster.getNode("ingress-1").start();
      cluster.awaitReady(LocalCluster.START_TIMEOUT);
      Files.writeString(file, text);

      CommandResult result = runCommand("status", configOption, "--wait=90s");

      assertEquals(0, result.exitStatus(), result.output());
      String difference =
          "(?s).*node %s is .*:%d .* in this file, but .*:%d .* on ingress-1\n"
              .formatted(follower, basePort, unusedPort);
      assertTrue(result.output().matches(difference), result.output());
    }
  }

  @Test
  void restartsEveryNodeUnderLoadWithoutLoss() throws Exception {
    startCluster(2);
    Credentials credentials = runFirmCommand("add", "acme", "--gateways=2");
    try (var first = new OrderSender(credentials, 0);
        var second = new OrderSender(credentials, 1);
        var feed = new FeedRecorder(credentials)) {
      for (LocalNode node : cluster.getNodes()) {
        if (node.equals(cluster.findLeader())) {
          runSuccessfully("log", "transfer", configOption);
        }
        node.stop();
        first.awaitAcknowledgements(ORDER_COUNT);
        second.awaitAcknowledgements(ORDER_COUNT);
        node.start();
        runSuccessfully("status", configOption, "--wait=90s");
      }
      first.finishSending();
      second.finishSending();

      List<String> expected = OrderSender.mergeAcknowledgements(1, first, second);
      assertEquals(expected, feed.awaitPayloads(expected.size()));
    }
  }

  @Test
  void restoresBackupTakenUnderLoad() throws Exception {
    startCluster(1);
    Credentials credentials = runFirmCommand("add", "acme", "--gateways=2");
    Path backup = directory.resolve("backup");
    List<String> originalOrders;
    try (var sender = new OrderSender(credentials, 0)) {
      sender.awaitAcknowledgements(ORDER_COUNT);
      runSuccessfully("log", "backup", configOption, "replica-1", backup);
      sender.awaitAcknowledgements(ORDER_COUNT);
      sender.finishSending();
      originalOrders = OrderSender.mergeAcknowledgements(1, sender);
    }
    // A second backup extends the first. The registry change is logged after every order above.
    runFirmCommand("add", "later", "--roles=publisher");
    runSuccessfully("log", "backup", configOption, cluster.findLeader().getName(), backup);

    cluster.getNodes().forEach(LocalNode::kill);
    for (LocalNode replica : cluster.getNodes(NodeRole.REPLICA)) {
      IoUtil.delete(replica.getDataDirectory().toFile(), false);
      runSuccessfully("log", "restore", configOption, replica.getName(), backup);
    }
    for (LocalNode node : cluster.getNodes()) {
      node.start();
    }
    runSuccessfully("status", configOption, "--wait=90s");
    Polling.waitUntil(
        "the feed is refused",
        () ->
            runCommand(
                    "tail",
                    "--credentials",
                    directory.resolve("acme.credentials"),
                    "--from=1",
                    "--to=1",
                    "--timeout=1s")
                .output()
                .contains(FirmRegistry.UNCONFIRMED_REASON));
    Credentials publisher = Credentials.load(directory.resolve("later.credentials"));
    Polling.waitUntil("the publisher is refused", () -> isPublisherUnconfirmed(publisher));
    runSuccessfully("resume", configOption);

    try (var sender = new OrderSender(credentials, 1);
        var feed = new FeedRecorder(credentials)) {
      sender.awaitAcknowledgements(ORDER_COUNT);
      sender.finishSending();
      List<String> expected = new ArrayList<>(originalOrders);
      expected.addAll(OrderSender.mergeAcknowledgements(originalOrders.size() + 1, sender));
      assertEquals(expected, feed.awaitPayloads(expected.size()));
    }
    runSuccessfully("verify", backup);
  }

  @Test
  void backupReportsFollowerThatLacksAcknowledgedOrders() throws Exception {
    startCluster(1);
    Credentials credentials = runFirmCommand("add", "acme");
    List<LocalNode> followers = new ArrayList<>(cluster.getNodes(NodeRole.REPLICA));
    followers.remove(cluster.findLeader());
    LocalNode follower = followers.getFirst();
    Path backup = directory.resolve("backup");

    follower.pause();
    try (var sender = new OrderSender(credentials, 0)) {
      sender.awaitAcknowledgements(ORDER_COUNT);
    }
    CommandResult result = runCommand("log", "backup", configOption, follower.getName(), backup);
    follower.resume();

    assertEquals(BilbrookCommand.ERROR_EXIT_STATUS, result.exitStatus(), result.output());
  }

  @Test
  void replicaWithoutLeaderIsNotReadyAndYieldsUsableBackup() throws Exception {
    startCluster(1);
    runFirmCommand("add", "acme");
    LocalNode replica = cluster.findLeader();
    Path backup = directory.resolve("backup");
    cluster.getNodes().stream().filter(node -> !node.equals(replica)).forEach(LocalNode::kill);

    Polling.waitUntil(
        "the replica is not ready",
        () -> runCommand("status", configOption).output().contains("a leader is reachable"));
    CommandResult result = runCommand("log", "backup", configOption, replica.getName(), backup);

    assertEquals(BilbrookCommand.ERROR_EXIT_STATUS, result.exitStatus(), result.output());
    assertTrue(result.output().contains("is usable, but may lack"), result.output());
    replica.kill();
    IoUtil.delete(replica.getDataDirectory().toFile(), false);
    runSuccessfully("log", "restore", configOption, replica.getName(), backup);
  }

  private static boolean isPublisherUnconfirmed(Credentials credentials) {
    GatewaySettings settings =
        GatewaySettings.create(credentials).asPublisher().withLogonTimeout(Duration.ofSeconds(1));
    return assertThrows(
            GatewayException.class, () -> GatewayClient.connect(settings, new NoOutcomes()))
        .getMessage()
        .contains(FirmRegistry.UNCONFIRMED_REASON);
  }

  private void startCluster(int nodeCountPerRole) throws IOException {
    cluster =
        LocalCluster.start(
            directory,
            LocalTopology.createDefault()
                .withIngresses(nodeCountPerRole, 1)
                .withRelays(nodeCountPerRole, 1));
    configOption = "--config=" + cluster.getConfig().getFile();
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
  }

  private Credentials runFirmCommand(String verb, String name, String... options)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("firm", verb, name, configOption));
    arguments.add("--output-directory=" + directory);
    arguments.addAll(List.of(options));
    runSuccessfully(arguments.toArray());
    return Credentials.load(directory.resolve(name + ".credentials"));
  }
}
