package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows "Adding and removing nodes" in docs/operations/maintenance.md on real processes. */
@Timeout(400)
class MemberCommandTest {
  private final PortAllocator ports = new PortAllocator();
  private final List<CommandProcess> addedNodes = new ArrayList<>();
  @TempDir Path directory;
  private LocalCluster cluster;
  private Path file;

  @AfterEach
  void stopCluster() {
    CloseHelper.closeAll(addedNodes);
    CloseHelper.closeAll(cluster, ports);
  }

  @Test
  void replacesEveryIngressAndRelayWhileFirmsKeepTheirCredentials() throws Exception {
    startCluster(LocalTopology.createDefault().withRootRelays(1));
    String rootName = cluster.getConfig().getNode("relay-1").parents().getFirst();
    List<Credentials> firms =
        cluster.addFirms(
            List.of(FirmSpec.createGateway("trader"), FirmSpec.createParticipant("reader")));

    try (var feed = new FeedRecorder(firms.getLast());
        var sender = new OrderSender(firms.getFirst(), 0)) {
      sender.awaitAcknowledgements(100);
      for (String role : List.of("ingress", "relay")) {
        runCommand(
            "member", "add", role + "-2", "--role", role, "--host=127.0.0.1", allocatePorts());
        startNode(role + "-2");
        runCommand("member", "replace", role + "-1", role + "-2");
      }
      assertRefusal("is running", "replace", rootName, "top", "--host=127.0.0.1", allocatePorts());
      cluster.getNode(rootName).stop();
      runCommand("member", "replace", rootName, "top", "--host=127.0.0.1", allocatePorts());
      startNode("top");
      String status = runCommand("status", "--wait=90s");
      assertFalse(status.contains("another cluster file"), status);
      assertFalse(cluster.getNode("ingress-1").isAlive());
      assertFalse(cluster.getNode("relay-1").isAlive());

      // The next leader has started with the first cluster file.
      runCommand("log", "transfer");
      sender.awaitAcknowledgements(100);
      sender.finishSending();
      List<String> expected = OrderSender.mergeAcknowledgements(1, sender);
      assertEquals(expected, feed.awaitPayloads(expected.size()));
    }
    assertEquals(
        List.of("NAME", "replica-1", "replica-2", "replica-3", "top", "ingress-2", "relay-2"),
        runCommand("member", "list").lines().map(line -> line.split(" ", -1)[0]).toList());
  }

  @Test
  void completesInterruptedCommandsAndRefusesUnsafeOnes() throws Exception {
    startCluster(LocalTopology.createDefault());
    String original = Files.readString(file).replace("\"data/", "\"../cluster/data/");
    Files.writeString(file, original);
    assertRefusal("last active ingress", "remove", "ingress-1", "--force");
    assertRefusal("is not a member", "remove", "absent");
    assertRefusal("--host is required", "add", "second", "--role=ingress");
    assertRefusal("expected a name", "add", "../second", "--role=ingress", "--host=127.0.0.1");
    String receiptKey = Files.readString(file.resolveSibling("certificates/ca.receipt.key"));
    for (String name : List.of("admin", "ca", "ca.receipt", "CA")) {
      assertRefusal("is reserved", "add", name, "--role=ingress", "--host=127.0.0.1");
      assertRefusal("is reserved", "replace", "relay-1", name, "--host=127.0.0.1", "--force");
    }
    assertEquals(receiptKey, Files.readString(file.resolveSibling("certificates/ca.receipt.key")));
    assertEquals(original, Files.readString(file));

    // An interruption after the commit leaves the previous file.
    runCommand("member", "add", "second", "--role=ingress", "--host=127.0.0.1", allocatePorts());
    String extended = Files.readString(file);
    assertTrue(extended.contains("data_directory = \"../cluster/data/second\""), extended);
    String key = Files.readString(file.resolveSibling("certificates/second.key"));
    Files.writeString(file, original);
    assertTrue(runCommand("member", "list").contains("second is a member, but not in this"));
    CommandResult status = CommandResult.runCommand("status", "--config=" + file);
    assertEquals(1, status.exitStatus(), status::toString);
    assertTrue(status.toString().contains("node second is absent in this file"), status::toString);
    CommandResult addition =
        CommandResult.runCommand(
            "firm", "add", "acme", "--output-directory=" + directory, "--config=" + file);
    assertTrue(addition.toString().contains("second"), addition::toString);
    CommandResult upgrade = CommandResult.runCommand("upgrade", "finalize", "--config=" + file);
    assertTrue(
        upgrade.toString().contains("not connected to the leader: second"), upgrade::toString);
    runCommand("member", "add", "second", "--role=ingress", "--host=127.0.0.1");
    assertEquals(extended, Files.readString(file));
    assertEquals(key, Files.readString(file.resolveSibling("certificates/second.key")));
    assertRefusal("is not ready", "replace", "ingress-1", "second", "--wait=1s");

    for (int attempt = 0; attempt < 2; attempt++) {
      Files.writeString(file, extended);
      runCommand("member", "remove", "second");
      assertEquals(original, Files.readString(file));
    }
    assertRefusal("use a new name", "add", "second", "--role=ingress", "--host=127.0.0.1");

    // A restore leaves the certificate of a node that the log does not know.
    Files.copy(
        file.resolveSibling("certificates/second.pem"),
        file.resolveSibling("certificates/erased.pem"));
    assertTrue(runCommand("member", "list").contains("erased has a certificate, but is no member"));
    runCommand("member", "remove", "erased");
    assertFalse(runCommand("member", "list").contains("erased"));
    assertRefusal("use a new name", "add", "erased", "--role=ingress", "--host=127.0.0.1");
    runCommand("status", "--wait=60s");
  }

  @Test
  void growsToFiveReplicasAndShrinksToThreeOthers() throws Exception {
    startCluster(LocalTopology.createDefault());
    List<Credentials> firms =
        cluster.addFirms(
            List.of(FirmSpec.createGateway("trader"), FirmSpec.createParticipant("reader")));
    assertRefusal("add its successor first", "remove", "replica-1");

    try (var feed = new FeedRecorder(firms.getLast());
        var sender = new OrderSender(firms.getFirst(), 0)) {
      sender.awaitAcknowledgements(100);
      String original = Files.readString(file);
      addReplica("replica-4");
      assertEquals("learner", findState("replica-4"));
      String extended = Files.readString(file);
      Files.writeString(file, original);
      String output = runCommand("member", "replace", "replica-1", "replica-4");
      assertTrue(output.contains("node replica-4 is absent in this file"), output);
      Files.writeString(file, extended);
      runCommand("member", "replace", "replica-1", "replica-4");
      assertTrue(Files.exists(file.resolveSibling("fences/replica-4")));
      String status = runCommand("status", "--wait=90s");
      assertTrue(status.contains("node replica-1 is absent in this file, but replica"), status);
      String metrics = fetchMetrics("replica-2");
      assertTrue(metrics.contains("lag_bytes{follower=\"replica-4\"}"), metrics);
      assertFalse(metrics.contains("lag_bytes{follower=\"replica-1\"}"), metrics);
      addReplica("replica-5");
      addReplica("replica-6");
      Polling.waitUntil("replica-6 votes", () -> findState("replica-6").equals("active"));
      assertEquals("active", findState("replica-5"));
      runCommand("member", "remove", "replica-2");
      runCommand("member", "remove", "replica-3");
      runCommand("status", "--wait=90s");
      Polling.waitUntil(
          "the removed replicas exit",
          () -> cluster.getNodes(NodeRole.REPLICA).stream().noneMatch(LocalNode::isAlive));

      // The ingress and the relay have started with none of the present replicas in their file.
      sender.awaitAcknowledgements(100);
      addedNodes.getFirst().close();
      sender.awaitAcknowledgements(100);
      sender.finishSending();
      List<String> expected = OrderSender.mergeAcknowledgements(1, sender);
      assertEquals(expected, feed.awaitPayloads(expected.size()));
    }
  }

  @Test
  void firmWithNewRoleTradesAtPublicAddresses() throws Exception {
    startCluster(LocalTopology.createDefault());
    cluster.addFirms(List.of(FirmSpec.createParticipant("acme")));
    for (String role : List.of("ingress", "relay")) {
      runCommand(
          "member",
          "add",
          role + "-2",
          "--role",
          role,
          "--host=127.0.0.1",
          "--public-host=localhost",
          allocatePorts());
      startNode(role + "-2");
      runCommand("member", "replace", role + "-1", role + "-2");
    }
    assertTrue(Files.readString(file).contains("public_host = \"localhost\""));

    runCommand(
        "firm", "rotate", "acme", "--roles=gateway,participant", "--output-directory=" + directory);

    Credentials credentials = Credentials.load(directory.resolve("acme.credentials"));
    assertEquals(
        List.of("localhost", "localhost"),
        Stream.concat(credentials.ingresses().stream(), credentials.relays().stream())
            .map(Endpoint::host)
            .toList());
    List<String> expected = OrderSender.sendOrders(credentials, 0, 1, 100);
    try (var feed = new FeedRecorder(credentials)) {
      assertEquals(expected, feed.awaitPayloads(expected.size()));
    }
  }

  private void addReplica(String name) throws IOException {
    runCommand("member", "add", name, "--role=replica", "--host=127.0.0.1", allocatePorts());
    startNode(name);
    runCommand("status", "--wait=90s");
  }

  private String fetchMetrics(String name) throws IOException {
    int port = cluster.getConfig().getNode(name).ports().getHttpPort();
    try (InputStream input =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private String findState(String name) {
    return runCommand("member", "list")
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .findFirst()
        .orElseThrow()
        .split(" +", -1)[4];
  }

  private void startCluster(LocalTopology topology) throws IOException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"), topology.withIngresses(1, 1).withRelays(1, 1));
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    file = cluster.getConfig().getFile();
  }

  private String allocatePorts() throws IOException {
    return "--base-port=" + ports.allocatePorts(9);
  }

  private void startNode(String name) throws IOException {
    addedNodes.add(new CommandProcess(directory, "node", "--config=" + file, "--name=" + name));
  }

  private String runCommand(String... arguments) {
    return CommandResult.runSuccessfully(
        Stream.concat(Arrays.stream(arguments), Stream.of("--config=" + file)).toArray());
  }

  private void assertRefusal(String expectedText, String... arguments) {
    List<String> line = new ArrayList<>(List.of("member"));
    line.addAll(List.of(arguments));
    line.add("--config=" + file);
    CommandResult result = CommandResult.runCommand(line.toArray());
    assertEquals(BilbrookCommand.ERROR_EXIT_STATUS, result.exitStatus(), result::toString);
    assertTrue(result.toString().contains(expectedText), result::toString);
  }
}
