package org.bilbrook.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.bilbrook.log.LogStatus;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.witness.WitnessFile;
import org.bilbrook.server.replica.state.HaltCause;
import org.jspecify.annotations.Nullable;

/**
 * The status of all nodes, summarized. Its JSON form is the output of {@code status --json}.
 *
 * @param ready whether a replica leads and every node is ready
 * @param leader name of the leading replica with the current epoch and the highest term
 * @param committedSequence sequence number of the last committed order or result, on the leader
 * @param keptSequence last sequence number that the latest restore or forced recovery kept; null
 *     while {@code missingWitnesses} is not empty
 * @param missingWitnesses during a halt, the ingresses and relays that could still lower {@code
 *     keptSequence}
 * @param halted whether orders are refused as {@code HALTED}
 * @param haltCause null unless {@code halted}
 * @param degradedGateways gateways whose clocks are flagged, as their ingresses report them
 * @param lateParticipants firms that are replaying, silent or beyond the spread target
 * @param publishers by firm: live, lagging or missing
 */
record ClusterStatus(
    String cluster,
    boolean ready,
    @Nullable String leader,
    @Nullable Long committedSequence,
    @Nullable Long keptSequence,
    List<String> missingWitnesses,
    boolean halted,
    @Nullable HaltCause haltCause,
    List<JsonNode> degradedGateways,
    Set<String> lateParticipants,
    Map<String, String> publishers,
    List<Node> nodes) {

  /**
   * The status of one node.
   *
   * @param replicaLagBytes bytes that the leader has committed and this replica does not hold
   * @param details the node's own status sections; missing if it did not reply
   */
  record Node(
      String name,
      String role,
      String zone,
      String state,
      List<String> unmetConditions,
      @Nullable Long replicaLagBytes,
      JsonNode details) {}

  static ClusterStatus summarizeCluster(
      String cluster, Map<NodeConfig, AdminClient.Reply> replies) {
    var leader =
        replies.entrySet().stream()
            .filter(entry -> claimsLeadership(getLog(entry.getValue())))
            .max(
                Comparator.comparing(
                    entry -> getLog(entry.getValue()), createLogOrder(replies.values())));
    NodeConfig leaderNode = leader.map(Map.Entry::getKey).orElse(null);
    JsonNode leaderLog =
        leader.map(entry -> getLog(entry.getValue())).orElse(MissingNode.getInstance());
    Optional<JsonNode> sequencer =
        leader.map(entry -> getDetails(entry.getValue()).path("sequencer"));
    List<JsonNode> degradedGateways = new ArrayList<>();
    Set<String> lateParticipants = new TreeSet<>();
    List<Node> nodes = new ArrayList<>();
    replies.forEach(
        (node, reply) -> {
          JsonNode details = getDetails(reply);
          for (JsonNode worker : details.path("ingress")) {
            worker.path("degraded_gateways").forEach(degradedGateways::add);
          }
          for (JsonNode worker : details.path("relay")) {
            worker
                .path("participants")
                .valueStream()
                .filter(feed -> feed.path("is_late").asBoolean())
                .forEach(feed -> lateParticipants.add(feed.path("firm").asText()));
          }
          NodeHealth health = getHealth(reply);
          nodes.add(
              new Node(
                  node.name(),
                  node.role().toString(),
                  node.zone(),
                  getState(node, health, getLog(reply), node.equals(leaderNode)),
                  health.unmetConditions(),
                  getReplicaLagBytes(node, leaderLog),
                  details));
        });
    boolean isHalted = sequencer.map(status -> status.path("halted").asBoolean()).orElse(false);
    Optional<Long> keptSequence =
        sequencer
            .map(status -> status.path("kept_sequence"))
            .filter(JsonNode::isNumber)
            .map(JsonNode::asLong);
    List<String> missingWitnesses =
        isHalted && keptSequence.isPresent()
            ? listMissingWitnesses(replies, getHealth(leader.orElseThrow().getValue()))
            : List.of();
    return new ClusterStatus(
        cluster,
        leader.filter(entry -> getHealth(entry.getValue()).isLeader()).isPresent()
            && nodes.stream().allMatch(node -> node.unmetConditions().isEmpty()),
        leader.map(entry -> entry.getKey().name()).orElse(null),
        sequencer.map(status -> status.path("committed_sequence").asLong()).orElse(null),
        missingWitnesses.isEmpty() ? keptSequence.orElse(null) : null,
        missingWitnesses,
        isHalted,
        sequencer
            .map(status -> status.path("halt_cause").textValue())
            .map(HaltCause::valueOf)
            .orElse(null),
        degradedGateways,
        lateParticipants,
        describePublishers(sequencer.orElse(MissingNode.getInstance()), nodes),
        nodes);
  }

  private static Map<String, String> describePublishers(JsonNode sequencer, List<Node> nodes) {
    Map<String, String> states = new TreeMap<>();
    for (JsonNode publisher : sequencer.path("publishers")) {
      states.put(
          publisher.path("firm").asText(),
          publisher.path("is_live").asBoolean() ? "live" : "missing");
    }
    nodes.stream()
        .flatMap(node -> node.details().path("relay").valueStream())
        .flatMap(worker -> worker.path("participants").valueStream())
        .filter(feed -> feed.path("is_lagging_publisher").asBoolean())
        .forEach(feed -> states.replace(feed.path("firm").asText(), "live", "lagging"));
    return states;
  }

  String formatText() {
    var table = new TextTable("NODE", "ROLE", "ZONE", "STATE", "LAG BYTES", "DETAIL");
    for (Node node : nodes) {
      Object lag = node.replicaLagBytes() == null ? "-" : node.replicaLagBytes();
      table.addRow(node.name(), node.role(), node.zone(), node.state(), lag, formatDetail(node));
    }
    var text = new StringBuilder();
    text.append(
        "Cluster %s is %s. Leader: %s."
            .formatted(cluster, ready ? "ready" : "not ready", leader == null ? "none" : leader));
    if (committedSequence != null) {
      text.append(" Last sequence number: ").append(committedSequence).append('.');
    }
    if (keptSequence != null) {
      text.append("\nThe last restore or forced recovery kept the records up to sequence number ")
          .append(keptSequence)
          .append('.');
    }
    if (!missingWitnesses.isEmpty()) {
      text.append("\nWhat the last restore or forced recovery kept is not proved without ")
          .append(missingWitnesses)
          .append(". Start them, or name the lost ones with --except.");
    }
    if (haltCause != null) {
      text.append("\nTrading is halted, because ").append(haltCause.getDescription()).append('.');
    }
    if (!publishers.isEmpty()) {
      text.append(
          publishers.entrySet().stream()
              .map(entry -> entry.getKey() + " is " + entry.getValue())
              .collect(Collectors.joining(", ", "\nPublishers: ", ".")));
    }
    text.append("\n\n").append(table).append("\nDegraded gateways: ");
    if (degradedGateways.isEmpty()) {
      text.append("none\n");
    } else {
      text.append(degradedGateways.size()).append('\n').append(formatGateways(degradedGateways));
    }
    nodes.stream()
        .flatMap(node -> node.details().path("ingress").valueStream())
        .map(worker -> worker.path("slowest_gateway"))
        .filter(JsonNode::isObject)
        .max(Comparator.comparingLong(gateway -> gateway.path("wait_ns").asLong()))
        .ifPresent(
            gateway ->
                text.append(
                    "The window is set by gateway %d of firm %s: %dus\n"
                        .formatted(
                            gateway.path("gateway_id").asInt(),
                            gateway.path("firm").asText(),
                            gateway.path("wait_ns").asLong() / 1000)));
    text.append("Late participants: ");
    text.append(lateParticipants.isEmpty() ? "none" : String.join(", ", lateParticipants));
    for (Node node : nodes) {
      if (node.name().equals(leader)) {
        JsonNode release = node.details().path("release");
        release
            .path("bottlenecks")
            .forEach(line -> text.append("\nSlow delivery: ").append(line.asText()));
        release
            .path("excluded_relays")
            .forEach(relay -> text.append("\nMoving participants from ").append(relay.asText()));
      }
    }
    return text.append('\n').toString();
  }

  /** Returns a table of every logged-on gateway's clock and path. */
  String formatAllGateways() {
    return formatGateways(
            nodes.stream()
                .flatMap(node -> node.details().path("ingress").valueStream())
                .flatMap(worker -> worker.path("gateways").valueStream())
                .sorted(Comparator.comparingInt(gateway -> gateway.path("gateway_id").asInt()))
                .toList())
        .toString();
  }

  private static TextTable formatGateways(List<JsonNode> gateways) {
    var table =
        new TextTable(
            "GATEWAY",
            "FIRM",
            "CLOCK",
            "CORRECTION",
            "BOUND",
            "ROUND TRIP",
            "STAMP POSITION",
            "OUTLIER");
    for (JsonNode gateway : gateways) {
      table.addRow(
          gateway.path("gateway_id").asInt(),
          gateway.path("firm").asText(),
          gateway.path("status").asText().toLowerCase(Locale.ROOT),
          gateway.path("correction_ns").asLong() / 1000 + "us",
          gateway.path("bound_ns").asLong() / 1000 + "us",
          gateway.path("round_trip_ns").asLong() / 1000 + "us",
          String.format(Locale.ROOT, "%.2f", gateway.path("stamp_position").asDouble()),
          gateway.path("outlier").asText("-").toLowerCase(Locale.ROOT));
    }
    return table;
  }

  private static String formatDetail(Node node) {
    JsonNode details = node.details();
    JsonNode log = details.path("log");
    if (!node.unmetConditions().isEmpty()) {
      String cause = log.path("detail").asText();
      return "waiting until: "
          + String.join("; ", node.unmetConditions())
          + (cause.isEmpty() ? "" : " (" + cause + ")");
    } else if (details.has("ingress")) {
      boolean isEvacuating = sumField(details.path("ingress"), "is_evacuating") > 0;
      return sumField(details.path("ingress"), "gateway_count")
          + " gateways"
          + (isEvacuating ? "; evacuated, because it is slower than the others or stopping" : "");
    } else if (details.has("relay")) {
      return sumField(details.path("relay"), "participant_count") + " participants";
    }
    if (!log.path("detail").asText().isEmpty()) {
      return log.path("detail").asText();
    }
    return "term %d, commit index %d, %d GiB free"
        .formatted(
            log.path("term").asLong(),
            log.path("commit_index").asLong(),
            log.path("free_bytes").asLong() >> 30);
  }

  private static long sumField(JsonNode workers, String field) {
    return workers.valueStream().mapToLong(worker -> worker.path(field).asLong()).sum();
  }

  /** Uses the consensus role, because the sequencer learns of a change of leader later. */
  private static boolean claimsLeadership(JsonNode log) {
    return log.path("role").asText().equals(LogStatus.Role.LEADER.name());
  }

  /**
   * Orders logs by epoch, then by term. Epochs are random, and their terms are not comparable, but
   * a new epoch needs a majority, so the one with more replicas is the later.
   */
  private static Comparator<JsonNode> createLogOrder(Collection<AdminClient.Reply> replies) {
    List<JsonNode> epochs = replies.stream().map(reply -> getLog(reply).path("epoch")).toList();
    return Comparator.comparingInt(
            (JsonNode log) -> Collections.frequency(epochs, log.path("epoch")))
        .thenComparingLong(log -> log.path("term").asLong());
  }

  private static String getState(
      NodeConfig node, NodeHealth health, JsonNode log, boolean isLeader) {
    if (!health.isReachable()) {
      return "unreachable";
    } else if (claimsLeadership(log) && !isLeader) {
      return "deposed";
    } else if (node.role() == NodeRole.REPLICA) {
      return log.path("role").asText().toLowerCase(Locale.ROOT);
    }
    return health.unmetConditions().isEmpty() ? "ready" : "not ready";
  }

  /** Uses the leader's view alone, because two nodes' indexes are sampled at different times. */
  private static @Nullable Long getReplicaLagBytes(NodeConfig node, JsonNode leaderLog) {
    for (JsonNode follower : leaderLog.path("followers")) {
      if (follower.path("name").asText().equals(node.name())) {
        return Math.max(
            0, leaderLog.path("commit_index").asLong() - follower.path("match_index").asLong());
      }
    }
    return null;
  }

  /**
   * A node gets the leader's registry only after it has reported the commits that it has loaded.
   */
  private static List<String> listMissingWitnesses(
      Map<NodeConfig, AdminClient.Reply> replies, NodeHealth leaderHealth) {
    return replies.entrySet().stream()
        .filter(entry -> entry.getKey().role() != NodeRole.REPLICA)
        .filter(
            entry ->
                getHealth(entry.getValue()).registryEpoch() != leaderHealth.registryEpoch()
                    || !getDetails(entry.getValue())
                        .path(WitnessFile.STATUS_SECTION)
                        .asBoolean(true))
        .map(entry -> entry.getKey().name())
        .toList();
  }

  private static NodeHealth getHealth(AdminClient.Reply reply) {
    return reply.result() == null
        ? NodeHealth.createUnreachable(reply.error())
        : NodeHealth.fromJson(reply.result().path("health"));
  }

  private static JsonNode getLog(AdminClient.Reply reply) {
    return getDetails(reply).path("log");
  }

  private static JsonNode getDetails(AdminClient.Reply reply) {
    return reply.result() == null ? MissingNode.getInstance() : reply.result();
  }
}
