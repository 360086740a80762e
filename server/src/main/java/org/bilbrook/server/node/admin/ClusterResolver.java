package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.bilbrook.server.node.TopologyService;
import org.bilbrook.server.node.admin.AdminClient.Reply;
import org.bilbrook.server.node.admin.AdminClient.Resolution;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.MemberView;
import org.bilbrook.server.node.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * Finds the members, their addresses and the leader for a command. The cluster file only leads to a
 * first node. The leader's {@link MemberView} applies, and without one the latest that a node has.
 */
final class ClusterResolver {
  private static final Map<String, String> ARGUMENTS = Map.of(NodeHealth.MEMBERS_KEY, "true");

  private final AdminClient client;
  private final ClusterConfig file;

  /** The epochs that nodes have reported at the addresses of the file. */
  private final Set<Long> listedEpochs = new HashSet<>();

  /** The epochs of leaders whose other replicas the file has replaced by those of a copy. */
  private final Set<Long> excludedEpochs = new HashSet<>();

  /** The epochs of which a node has shown that the file describes its cluster, not a copy. */
  private final Set<Long> recognizedEpochs = new HashSet<>();

  private MemberView view;
  private ClusterConfig cluster;

  ClusterResolver(AdminClient client, ClusterConfig file) {
    this.client = client;
    this.file = file;
    view = MemberView.fromTopology(0, Topology.fromCluster(file));
    cluster = file;
  }

  /** Returns the cluster file with the nodes of the last search. */
  ClusterConfig getCluster() {
    return cluster;
  }

  MemberView getView() {
    return view;
  }

  /** Follows the nodes' views until one is the leader's, or names no further replica address. */
  Resolution resolveMembers(Duration replyTimeout) throws IOException {
    Set<NodeConfig> askedReplicas = new HashSet<>();
    Map<String, String> reasons = new LinkedHashMap<>();
    List<MemberView> views = new ArrayList<>();
    while (askedReplicas.addAll(view.listReplicas(file))) {
      List<NodeConfig> replicas = view.listReplicas(file);
      var replies =
          callNodes(
              replicas,
              replyTimeout,
              it -> isLeader(it) && hasView(it) && listDisputedReplicas(it, replicas).isEmpty());
      excludeEpochs(replies);
      for (var entry : replies.entrySet()) {
        JsonNode health = entry.getValue().result();
        if (health != null && isLeader(health) && isRecognized(health)) {
          adoptView(Objects.requireNonNullElse(findView(health), view));
          return new Resolution(view, entry.getKey(), reasons);
        }
        reasons.put(entry.getKey().name(), describeReply(entry.getValue()));
      }
      addViews(views, replies);
      if (views.stream().allMatch(it -> it.version() == 0)) {
        // Every replica of the file may have been replaced.
        List<NodeConfig> others =
            cluster.getNodes().stream().filter(it -> it.role() != NodeRole.REPLICA).toList();
        addViews(views, callNodes(others, replyTimeout, ClusterResolver::hasTopology));
      }
      if (!views.isEmpty()) {
        adoptView(selectView(views));
      }
    }
    return new Resolution(view, null, reasons);
  }

  /**
   * Returns an error for each of {@code replicas} that does not answer, or that belongs to the
   * cluster of which the file describes a copy. A search can end before such a replica answers.
   */
  Map<NodeConfig, Reply> findExcludedReplicas(List<NodeConfig> replicas, Duration replyTimeout)
      throws IOException {
    var replies = callNodes(replicas, replyTimeout, _ -> false);
    excludeEpochs(replies);
    Map<NodeConfig, Reply> errors = new HashMap<>();
    replies.forEach(
        (replica, reply) -> {
          JsonNode health = reply.result();
          if (health == null
              || excludedEpochs.contains(getEpoch(health))
              || !isRecognized(health)) {
            errors.put(replica, new Reply(null, describeReply(reply)));
          }
        });
    return errors;
  }

  private Map<NodeConfig, Reply> callNodes(
      List<NodeConfig> nodes, Duration timeout, Predicate<JsonNode> isSufficient)
      throws IOException {
    var replies = client.callUntil(nodes, NodeHealth.COMMAND, ARGUMENTS, timeout, isSufficient);
    addViewsFromStatus(replies, timeout);
    replies.forEach(
        (node, reply) -> {
          JsonNode health = reply.result();
          if (health == null || getEpoch(health) == 0) {
            return;
          }
          if (isListed(node)) {
            listedEpochs.add(getEpoch(health));
          }
          if (recognizesFile(node, health, replies)) {
            recognizedEpochs.add(getEpoch(health));
          }
        });
    return replies;
  }

  /**
   * Returns false if most replicas of the file are at addresses that {@code node} has neither in
   * its view nor in its own file, and none of those has answered with its history. The file may
   * then be that of a copy whose replicas do not run.
   */
  private boolean recognizesFile(NodeConfig node, JsonNode health, Map<NodeConfig, Reply> replies) {
    if (!hasTopology(health)) {
      // An ingress or a relay of 0.4.0 states no topology, so it cannot vouch for its epoch.
      return node.role() == NodeRole.REPLICA;
    }
    MemberView nodeView = parseView(health.get(NodeHealth.MEMBERS_KEY));
    List<NodeConfig> members = nodeView.toTopology().applyTo(file).getNodes();
    Predicate<String> isAgreed =
        name -> members.stream().anyMatch(it -> it.name().equals(name) && isListed(it));
    // A node of the copy has the copy's file, even if it has adopted the original's topology.
    JsonNode nodeAddresses =
        isAgreed.test(node.name())
            ? health.path(NodeHealth.LISTED_ADDRESSES_KEY)
            : MissingNode.getInstance();
    Map<String, String> addresses = new HashMap<>(NodeHealth.listReplicaAddresses(file));
    addresses.keySet().removeAll(nodeView.removedNames());
    List<String> unknownNames =
        addresses.keySet().stream()
            .filter(it -> !isAgreed.test(it))
            .filter(it -> !nodeAddresses.path(it).asText().equals(addresses.get(it)))
            .toList();
    return 2 * unknownNames.size() <= addresses.size()
        || replies.entrySet().stream()
            .filter(it -> isListed(it.getKey()) && unknownNames.contains(it.getKey().name()))
            .map(it -> it.getValue().result())
            .anyMatch(it -> it != null && !hasOtherHistory(it, health));
  }

  /**
   * Returns those of the asked {@code replicas} that the file has at other addresses than the view
   * in {@code health}, if they are its majority. Returns none if every address differs, since such
   * a file only has other names for the same hosts.
   */
  private List<NodeConfig> listDisputedReplicas(JsonNode health, List<NodeConfig> replicas) {
    if (!hasTopology(health)) {
      return List.of();
    }
    List<String> agreedNames =
        parseView(health.get(NodeHealth.MEMBERS_KEY)).listReplicas(file).stream()
            .filter(this::isListed)
            .map(NodeConfig::name)
            .toList();
    List<NodeConfig> disputed =
        replicas.stream().filter(it -> isListed(it) && !agreedNames.contains(it.name())).toList();
    return !agreedNames.isEmpty() && disputed.size() > agreedNames.size() ? disputed : List.of();
  }

  /** Excludes the epoch of each leader for which a disputed replica has answered with another. */
  private void excludeEpochs(Map<NodeConfig, Reply> replies) {
    for (Reply reply : replies.values()) {
      JsonNode health = reply.result();
      if (health != null
          && isLeader(health)
          && listDisputedReplicas(health, List.copyOf(replies.keySet())).stream()
              .map(it -> Objects.requireNonNull(replies.get(it)).result())
              .anyMatch(it -> it != null && hasOtherHistory(it, health))) {
        excludedEpochs.add(getEpoch(health));
      }
    }
  }

  /** A replica on a restored log has no topology until its copy of the cluster has a leader. */
  private static boolean hasOtherHistory(JsonNode health, JsonNode leaderHealth) {
    return (hasTopology(health) && getEpoch(health) != getEpoch(leaderHealth))
        || !AddressReport.isSameHistory(getHistoryId(leaderHealth), getHistoryId(health));
  }

  private static long getHistoryId(JsonNode health) {
    return health.path(NodeHealth.HISTORY_KEY).asLong(AddressReport.NO_HISTORY);
  }

  private boolean isListed(NodeConfig node) {
    NodeConfig listed = file.findNode(node.name());
    return listed != null
        && listed.host().equals(node.host())
        && listed.ports().equals(node.ports());
  }

  /** A restored copy and its original have the same names and certificates. */
  private boolean isSameHistory(JsonNode health) {
    return getEpoch(health) == 0
        || (!excludedEpochs.contains(getEpoch(health))
            && (listedEpochs.isEmpty() || listedEpochs.contains(getEpoch(health))));
  }

  private boolean isRecognized(JsonNode health) {
    return getEpoch(health) == 0 || recognizedEpochs.contains(getEpoch(health));
  }

  private String describeReply(Reply reply) {
    if (reply.result() == null) {
      return reply.error();
    }
    if (isSameHistory(reply.result())) {
      return isRecognized(reply.result())
          ? "not leader"
          : "has most replicas at other addresses than the cluster file, and none of its cluster"
              + " answers at those of the file; if this is not a copy of the cluster, update the"
              + " file";
    }
    long epoch = getEpoch(reply.result());
    return excludedEpochs.contains(epoch)
        ? "has epoch %d, but another replica of the cluster file has a different history"
            .formatted(epoch)
        : "has epoch %d, but the nodes of the cluster file have %s".formatted(epoch, listedEpochs);
  }

  private void adoptView(MemberView newView) {
    view = newView;
    cluster = newView.applyTo(file);
  }

  /** A replica of 0.4.0 has its view only in its status, and its other nodes have none. */
  private void addViewsFromStatus(Map<NodeConfig, Reply> replies, Duration timeout)
      throws IOException {
    Map<NodeConfig, ObjectNode> healthByReplica = new HashMap<>();
    replies.forEach(
        (node, reply) -> {
          if (node.role() == NodeRole.REPLICA
              && reply.result() instanceof ObjectNode health
              && !hasView(health)) {
            healthByReplica.put(node, health);
          }
        });
    if (healthByReplica.isEmpty()) {
      return;
    }
    List<NodeConfig> replicas = List.copyOf(healthByReplica.keySet());
    var statusReplies = client.callNodes(replicas, NodeHealth.STATUS_COMMAND, Map.of(), timeout);
    healthByReplica.forEach(
        (replica, health) -> {
          JsonNode status = Objects.requireNonNull(statusReplies.get(replica)).result();
          if (status != null && status.has(TopologyService.STATUS_SECTION)) {
            Topology topology = parseView(status.get(TopologyService.STATUS_SECTION)).toTopology();
            MemberView replicaView = MemberView.fromTopology(getEpoch(health), topology);
            health.set(NodeHealth.MEMBERS_KEY, AdminJson.MAPPER.valueToTree(replicaView));
          }
        });
  }

  private static @Nullable MemberView findView(JsonNode health) {
    return hasView(health) ? parseView(health.get(NodeHealth.MEMBERS_KEY)) : null;
  }

  private static boolean hasView(JsonNode health) {
    return health.has(NodeHealth.MEMBERS_KEY);
  }

  /** Epochs have no order, but a new one needs a majority. */
  private static MemberView selectView(List<MemberView> views) {
    List<Long> epochs = views.stream().map(MemberView::epoch).toList();
    // Among equal views the last one has the most recent addresses.
    return Collections.max(
        views.reversed(),
        Comparator.comparing((MemberView it) -> it.version() > 0)
            .thenComparingInt(it -> Collections.frequency(epochs, it.epoch()))
            .thenComparingLong(MemberView::version));
  }

  private void addViews(List<MemberView> views, Map<NodeConfig, Reply> replies) {
    for (Reply reply : replies.values()) {
      JsonNode health = reply.result();
      MemberView nodeView =
          health != null && isSameHistory(health) && isRecognized(health) ? findView(health) : null;
      if (nodeView != null) {
        views.add(nodeView);
      }
    }
  }

  private static MemberView parseView(JsonNode json) {
    return AdminJson.MAPPER.convertValue(json, MemberView.class);
  }

  private static boolean hasTopology(JsonNode health) {
    return health.path(NodeHealth.MEMBERS_KEY).path("version").asLong() > 0;
  }

  private static long getEpoch(JsonNode health) {
    return health
        .path(NodeHealth.MEMBERS_KEY)
        .path("epoch")
        .asLong(NodeHealth.fromJson(health).registryEpoch());
  }

  private boolean isLeader(JsonNode health) {
    return NodeHealth.fromJson(health).isLeader() && isSameHistory(health);
  }
}
