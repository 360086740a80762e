package org.bilbrook.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.bilbrook.server.node.admin.AdminClient.Reply;
import org.bilbrook.server.node.admin.RegistrySubscriber;
import org.bilbrook.server.node.admin.TopologyPublisher;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.MemberView;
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

  /** Adds an unmet condition to the status of each running node that is no member. */
  static void addMembershipConditions(MemberView members, Map<NodeConfig, Reply> statuses) {
    statuses.forEach(
        (node, reply) -> {
          if (members.hasMember(node.name())) {
            return;
          }
          if (reply.result() != null) {
            addCondition(
                reply.result(), "it is a member (repeat 'member add', or run 'member remove')");
          } else {
            statuses.replace(node, new Reply(null, reply.error() + "; it is also no member"));
          }
        });
  }

  /** Describes each node whose entry in {@code file} differs from the logged topology. */
  static List<String> findMemberDifferences(ClusterConfig file, MemberView members) {
    Map<String, String> listedValues = ClusterValues.describeCluster(file);
    Map<String, String> loggedValues = describeMembers(file, members);
    return listDifferingKeys(listedValues, loggedValues).stream()
        .map(key -> formatDifference(key, listedValues, loggedValues) + " in the log")
        .toList();
  }

  /** Returns the lines for {@link #findMemberDifferences}; empty without any. */
  static String formatMemberDifferences(List<String> differences) {
    return differences.isEmpty()
        ? ""
        : "This cluster file differs from the members:\n  "
            + String.join("\n  ", differences)
            + "\n";
  }

  /**
   * Describes each difference between {@code file} and the nodes' {@link ClusterValues}. The entry
   * of an ingress or a relay is left out if {@code file} agrees with the log, which every node
   * follows. A replica's counts, since a start, a restore and a forced recovery depend on it.
   */
  static List<String> findDifferences(
      ClusterConfig file, MemberView members, Map<NodeConfig, Reply> replies) {
    Map<String, String> expectedValues = ClusterValues.describeCluster(file);
    Set<String> outdatedKeys = listDifferingKeys(expectedValues, describeMembers(file, members));
    Map<String, List<String>> nodesByDifference = new TreeMap<>();
    for (var entry : replies.entrySet()) {
      JsonNode values = entry.getValue().result();
      if (values == null) {
        continue;
      }
      Map<String, String> actualValues = new TreeMap<>();
      values.properties().forEach(it -> actualValues.put(it.getKey(), it.getValue().asText()));
      for (String key : listDifferingKeys(expectedValues, actualValues)) {
        if (!key.startsWith(ClusterValues.NODE_PREFIX)
            || outdatedKeys.contains(key)
            || Stream.of(expectedValues, actualValues)
                .anyMatch(it -> it.getOrDefault(key, ABSENT).startsWith(NodeRole.REPLICA + " "))) {
          String difference = formatDifference(key, expectedValues, actualValues);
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

  private static Map<String, String> describeMembers(ClusterConfig file, MemberView members) {
    return ClusterValues.describeCluster(
        file.withNodes(
            members.members().stream()
                .map(it -> it.withParents(it.configuredParents()).toConfig(file))
                .toList()));
  }

  private static Set<String> listDifferingKeys(
      Map<String, String> values, Map<String, String> otherValues) {
    Set<String> keys = new TreeSet<>(values.keySet());
    keys.addAll(otherValues.keySet());
    keys.removeIf(key -> Objects.equals(values.get(key), otherValues.get(key)));
    return keys;
  }

  private static String formatDifference(
      String key, Map<String, String> fileValues, Map<String, String> otherValues) {
    return "%s is %s in this file, but %s"
        .formatted(
            key, fileValues.getOrDefault(key, ABSENT), otherValues.getOrDefault(key, ABSENT));
  }
}
