package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.server.node.admin.AdminClient.Reply;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.admin.RegistrySubscriber;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.Test;

class ClusterComparisonTest {
  @Test
  void namesNodeThatCannotReachRunningReplica() {
    Map<NodeConfig, Reply> replies = new LinkedHashMap<>();
    ObjectNode leader = addNode(replies, "replica-1", NodeRole.REPLICA);
    leader.putObject("log").put("role", "LEADER");
    addNode(replies, "replica-2", NodeRole.REPLICA);
    ObjectNode ingress = addNode(replies, "ingress-1", NodeRole.INGRESS);
    ingress
        .putObject(RegistrySubscriber.STATUS_SECTION)
        .put("replica-2", "refused")
        .put("replica-3", "refused");
    assertTrue(ClusterStatus.summarizeCluster("test", replies).ready());

    ClusterComparison.addReachabilityConditions(replies);

    ClusterStatus status = ClusterStatus.summarizeCluster("test", replies);
    assertFalse(status.ready());
    assertEquals(
        List.of("it reaches replica-2 (refused)"), status.nodes().getLast().unmetConditions());
  }

  private static ObjectNode addNode(Map<NodeConfig, Reply> replies, String name, NodeRole role) {
    ObjectNode status = AdminJson.MAPPER.createObjectNode();
    status.set(
        "health",
        AdminJson.MAPPER.valueToTree(new NodeHealth(true, replies.isEmpty(), 0, 0, List.of())));
    replies.put(
        new NodeConfig(
            name, role, name, name, new NodePorts(7000), "zone", 1, List.of(), Path.of(name)),
        new Reply(status, ""));
    return status;
  }
}
