package org.bilbrook.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.bilbrook.server.node.admin.AdminClient.Reply;
import org.bilbrook.server.node.admin.RegistrySubscriber;
import org.bilbrook.server.node.admin.TopologyPublisher;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.replica.health.PlacementService;
import org.bilbrook.server.setup.ClusterValues;

/** Finds the faults that no node can see alone, by comparing the replies of all nodes. */
final class ClusterComparison {
  private static final String ABSENT = "absent";

  private ClusterComparison() {}

  /**
   * Adds an unmet condition to the status of each node that cannot reach a running replica, and of
   * each replica that a running node has not connected to. Such a node works only until that
   * replica leads.
   */
  static void addReachabilityConditions(Map<NodeConfig, Reply> statuses) {
    List<String> runningNames =
        statuses.entrySet().stream()
            .filter(entry -> entry.getValue().result() != null)
            .map(entry -> entry.getKey().name())
            .toList();
    for (Reply reply : statuses.values()) {
      JsonNode status = reply.result();
      if (status == null) {
        continue;
      }
      for (var replica : status.path(RegistrySubscriber.STATUS_SECTION).properties()) {
        if (runningNames.contains(replica.getKey())) {
          addCondition(
              status, "it reaches " + replica.getKey() + " (" + replica.getValue().asText() + ")");
        }
      }
      for (JsonNode name : status.path(PlacementService.DISCONNECTED_SECTION)) {
        if (runningNames.contains(name.asText())) {
          addCondition(status, name.asText() + " reaches all of its ports");
        }
      }
    }
  }

  /** Describes each node of which a replica has recently refused a second process. */
  static List<String> findIdentityConflicts(ClusterStatus status) {
    return status.nodes().stream()
        .flatMap(node -> node.details().path(TopologyPublisher.CONFLICTS_SECTION).valueStream())
        .map(
            conflict ->
                "%s runs at %s, and a second process at %s was refused"
                    .formatted(
                        conflict.path("node").asText(),
                        conflict.path("holder_address").asText(),
                        conflict.path("refused_address").asText()))
        .distinct()
        .toList();
  }

  private static void addCondition(JsonNode status, String condition) {
    status.withObjectProperty("health").withArrayProperty("unmet_conditions").add(condition);
  }

  /** Describes each difference between {@code cluster} and the nodes' {@link ClusterValues}. */
  static List<String> findDifferences(ClusterConfig cluster, Map<NodeConfig, Reply> replies) {
    Map<String, String> expectedValues = ClusterValues.describeCluster(cluster);
    Map<String, List<String>> nodesByDifference = new TreeMap<>();
    for (var entry : replies.entrySet()) {
      JsonNode values = entry.getValue().result();
      if (values == null) {
        continue;
      }
      Set<String> keys = new TreeSet<>(expectedValues.keySet());
      values.fieldNames().forEachRemaining(keys::add);
      for (String key : keys) {
        String expected = expectedValues.getOrDefault(key, ABSENT);
        String actual = values.has(key) ? values.path(key).asText() : ABSENT;
        if (!actual.equals(expected)) {
          String difference = "%s is %s in this file, but %s".formatted(key, expected, actual);
          nodesByDifference
              .computeIfAbsent(difference, _ -> new ArrayList<>())
              .add(entry.getKey().name());
        }
      }
    }
    return nodesByDifference.entrySet().stream()
        .map(entry -> entry.getKey() + " on " + String.join(", ", entry.getValue()))
        .toList();
  }
}
