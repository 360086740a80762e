package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.log.LogStatus.Role;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The output of {@code status} for one set of replies. Tests of real processes must poll it. */
class ClusterStatusTest {
  private final Map<NodeConfig, AdminClient.Reply> replies = new LinkedHashMap<>();
  private ClusterConfig cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    try (var ports = new PortAllocator()) {
      cluster = LocalTopology.createDefault().initializeCluster(directory, ports);
    }
  }

  @Test
  void namesHaltCauseOfLeaderWithHighestTerm() {
    addLog(addReply("replica-1", true), Role.LEADER, 1, 1);
    ObjectNode leader = addReply("replica-2", true);
    addLog(leader, Role.LEADER, 1, 2);
    leader.putObject("sequencer").put("halted", true).put("halt_cause", "OPERATOR");

    assertOutputContains("Trading is halted, because an operator");
  }

  @Test
  void namesLeaderOfHighestTermBeforeItsSequencerLeads() {
    addLog(addReply("replica-1", true), Role.LEADER, 1, 995_729);
    addLog(addReply("replica-2", false), Role.LEADER, 1, 995_730);

    assertOutputContains("is not ready. Leader: replica-2.");
    assertEquals(
        List.of("deposed", "leader"),
        ClusterStatus.summarizeCluster("test", replies).nodes().stream()
            .map(ClusterStatus.Node::state)
            .toList());
  }

  @Test
  void namesLeaderOfCurrentEpochDespiteLowerTerm() {
    addLog(addReply("replica-1", true), Role.LEADER, 9, 900_000);
    addLog(addReply("replica-2", true), Role.LEADER, 7, 2000);
    addLog(addReply("replica-3", false), Role.FOLLOWER, 7, 2000);

    assertOutputContains("Leader: replica-2.");
  }

  @Test
  void namesGatewayWithLongestWaitOfAllWorkers() {
    addWorker(addReply("ingress-1", false), 0, "near", 100_000);
    ObjectNode ingress = addReply("ingress-2", false);
    addWorker(ingress, 7, "distant", 900_000);
    addWorker(ingress, 1, "near", 200_000);

    assertOutputContains("The window is set by gateway 7 of firm distant: 900us");
  }

  @Test
  void withholdsKeptSequenceUntilEveryWitnessHasReported() {
    addReply("replica-1", true).putObject("sequencer").put("halted", true).put("kept_sequence", 7);
    addReply("ingress-1", false);
    replies.put(cluster.getNode("relay-1"), new AdminClient.Reply(null, "connection refused"));

    assertNull(ClusterStatus.summarizeCluster("test", replies).keptSequence());
    assertOutputContains("is not proved without [relay-1]");
    addReply("relay-1", false);
    assertOutputContains("kept the records up to sequence number 7");
  }

  @Test
  void withholdsKeptSequenceWhileWitnessCannotReadItsFiles() {
    addReply("replica-1", true).putObject("sequencer").put("halted", true).put("kept_sequence", 7);
    addReply("ingress-1", false).put("is_witness_loaded", true);
    addReply("relay-1", false).put("is_witness_loaded", false);

    assertNull(ClusterStatus.summarizeCluster("test", replies).keptSequence());
    assertOutputContains("is not proved without [relay-1]");
  }

  private ObjectNode addReply(String nodeName, boolean isLeader) {
    ObjectNode result = AdminJson.MAPPER.createObjectNode();
    result.set(
        "health", AdminJson.MAPPER.valueToTree(new NodeHealth(true, isLeader, 1, 1, List.of())));
    if (isLeader) {
      addLog(result, Role.LEADER, 1, 1);
    }
    replies.put(cluster.getNode(nodeName), new AdminClient.Reply(result, ""));
    return result;
  }

  private static void addLog(ObjectNode reply, Role role, long epoch, long term) {
    reply.putObject("log").put("role", role.name()).put("epoch", epoch).put("term", term);
  }

  private static void addWorker(ObjectNode reply, int gatewayId, String firmName, long waitNs) {
    reply
        .withArrayProperty("ingress")
        .addObject()
        .putObject("slowest_gateway")
        .put("gateway_id", gatewayId)
        .put("firm", firmName)
        .put("wait_ns", waitNs);
  }

  private void assertOutputContains(String expectedText) {
    String output = ClusterStatus.summarizeCluster("test", replies).formatText();
    assertTrue(output.contains(expectedText), output);
  }
}
