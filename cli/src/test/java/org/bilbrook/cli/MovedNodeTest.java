package org.bilbrook.cli;

import static org.bilbrook.cli.CommandResult.runSuccessfully;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.CloseHelper;
import org.bilbrook.client.Credentials;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.server.node.admin.FirmSpec;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts real processes whose cluster files give one node other ports than the other nodes'. */
@Timeout(300)
class MovedNodeTest {
  private final PortAllocator ports = new PortAllocator();
  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    LocalTopology topology = LocalTopology.createDefault().withIngresses(1, 1).withRelays(2, 1);
    cluster = LocalCluster.start(directory.resolve("cluster"), topology);
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
  }

  @AfterEach
  void stopCluster() {
    CloseHelper.closeAll(cluster, ports);
  }

  @Test
  void refusesSecondProcessOfEachRoleAndNamesBothAddresses() throws Exception {
    String leaderName = cluster.findLeader().getName();
    for (String name : List.of("ingress-1", "relay-1", leaderName)) {
      NodeConfig node = cluster.getConfig().getNode(name);
      int basePort = ports.allocatePorts(node.getPortCount());
      String holderAddress = node.host() + ":" + node.ports().basePort();
      String refusedAddress = node.host() + ":" + basePort;

      try (CommandProcess duplicate = startMovedNode(node, basePort)) {
        duplicate.assertExitStatus(1);
        String output = duplicate.readOutput();
        assertTrue(output.contains(name + " already runs at " + holderAddress), output);
      }

      String status = waitUntilReady();
      assertTrue(
          status.contains(
              "%s runs at %s, and a second process at %s was refused"
                  .formatted(name, holderAddress, refusedAddress)),
          status);
      cluster.checkNodesRunning();
    }
  }

  @Test
  void findsMovedReplicaWithoutRestartOfOtherNodes() throws Exception {
    NodeConfig node = cluster.getConfig().getNode("replica-1");
    cluster.getNode(node.name()).stop();
    int basePort = ports.allocatePorts(node.getPortCount());

    try (CommandProcess moved = startMovedNode(node, basePort)) {
      // The cluster is ready only if the replica has caught up, and every node reaches its ports.
      String status = waitUntilReady();

      assertTrue(moved.getHandle().isAlive(), moved::readOutput);
      assertTrue(status.contains("Cluster local is ready"), status);
    }
  }

  @Test
  void replicasFindEachOtherWithoutLeaderAndCommandsFollowThem() throws Exception {
    ClusterConfig file = cluster.getConfig();
    String config = "--config=" + file.getFile();
    List.of("ingress-1", "replica-2", "replica-3").forEach(name -> cluster.getNode(name).kill());

    // Only replica-1 has the address that the files of the others list.
    try (CommandProcess _ =
            startMovedNode(file.getNode("replica-2"), ports.allocatePorts(9), false);
        CommandProcess _ = startMovedNode(file.getNode("replica-3"), ports.allocatePorts(9));
        CommandProcess _ = startMovedNode(file.getNode("ingress-1"), ports.allocatePorts(9))) {
      String status = waitUntilReady();
      assertTrue(status.contains("This cluster file differs from the members"), status);
      runSuccessfully("log", "transfer", "replica-3", config);
      runSuccessfully("log", "replace", "replica-1", config);
      runSuccessfully("halt", config);
      runSuccessfully("resume", config);
      runSuccessfully("firm", "add", "acme", "--output-directory=" + directory, config);

      Credentials credentials = Credentials.load(directory.resolve("acme.credentials"));
      assertTrue(OrderSender.sendOrders(credentials, 0, 1, 10).size() >= 10);
    }
  }

  @Test
  void participantFindsMovedRelayWithoutNewCredentials() throws Exception {
    List<Credentials> firms =
        cluster.addFirms(
            List.of(FirmSpec.createGateway("trader"), FirmSpec.createParticipant("reader")));
    NodeConfig node = cluster.getConfig().getNode("relay-2");
    cluster.getNode(node.name()).stop();

    try (var feed = new FeedRecorder(firms.getLast());
        var sender = new OrderSender(firms.getFirst(), 0);
        CommandProcess moved = startMovedNode(node, ports.allocatePorts(node.getPortCount()))) {
      waitUntilReady();
      sender.awaitAcknowledgements(100);
      feed.awaitPayloads(100);
      cluster.getNode("relay-1").kill();
      sender.awaitAcknowledgements(1000);
      sender.finishSending();

      List<String> expected = OrderSender.mergeAcknowledgements(1, sender);
      assertEquals(expected, feed.awaitPayloads(expected.size()), moved::readOutput);
    }
  }

  private String waitUntilReady() {
    return runSuccessfully("status", "--wait=90s", "--config=" + cluster.getConfig().getFile());
  }

  private CommandProcess startMovedNode(NodeConfig node, int basePort) throws IOException {
    return startMovedNode(node, basePort, true);
  }

  /** Starts {@code node} with a cluster file of its own. */
  private CommandProcess startMovedNode(NodeConfig node, int basePort, boolean isDiskLost)
      throws IOException {
    Path file = cluster.getConfig().getFile();
    String text =
        Files.readString(file)
            .replace(
                "base_port = " + node.ports().basePort() + "\n", "base_port = " + basePort + "\n")
            .replace("data/" + node.name(), (isDiskLost ? "data/moved-" : "data/") + node.name());
    Path movedFile = Files.writeString(file.resolveSibling(basePort + ".toml"), text);
    return new CommandProcess(directory, "node", "--config=" + movedFile, "--name=" + node.name());
  }
}
