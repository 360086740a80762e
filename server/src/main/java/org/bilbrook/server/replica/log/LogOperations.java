package org.bilbrook.server.replica.log;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.Topology;
import org.jspecify.annotations.Nullable;

/** The operator's procedures on running replicas. A refusal is an {@link IOException}. */
public final class LogOperations {
  static final String KEPT_TERM_ARGUMENT = "kept_term";
  static final String KEPT_POSITION_ARGUMENT = "kept_position";

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

  private final AdminClient client;

  /** The replica whose log {@link #describeRecovery} has announced, and its status. */
  private Map.@Nullable Entry<String, LogStatus> keptLog;

  /** The replicas that {@link #describeRecovery} has asked. */
  private List<NodeConfig> recoveringReplicas = List.of();

  /** The replicas that answered {@link #describeRecovery}. */
  private Set<String> runningNames = Set.of();

  public LogOperations(AdminClient client) {
    this.client = client;
  }

  /** Returns the status of each replica that answers, by name. */
  public Map<String, LogStatus> collectStatus() throws IOException {
    return collectStatus(resolveReplicas());
  }

  private Map<String, LogStatus> collectStatus(List<NodeConfig> replicas) throws IOException {
    var statusByName = new LinkedHashMap<String, LogStatus>();
    for (var reply :
        client
            .callNodes(replicas, LogNodeService.STATUS_COMMAND, Map.of(), CALL_TIMEOUT)
            .entrySet()) {
      JsonNode result = reply.getValue().result();
      if (result != null) {
        statusByName.put(reply.getKey().name(), parseStatus(result));
      }
    }
    return statusByName;
  }

  /** Returns the status of one replica, or throws if it does not answer. */
  public LogStatus getStatus(NodeConfig replica) throws IOException {
    return parseStatus(
        client.callNode(replica, LogNodeService.STATUS_COMMAND, Map.of(), CALL_TIMEOUT));
  }

  /**
   * Moves the leadership while trading, and returns the new leader's name.
   *
   * @param targetName empty for any follower
   */
  public String transferLeadership(String targetName) throws IOException {
    if (targetName.isEmpty()) {
      return endLeadership(client.findLeader(ELECTION_TIMEOUT).name());
    }
    checkReplicaName(targetName);
    return transferUntil(targetName, targetName::equals);
  }

  /** Makes a replica other than {@code name} lead, unless one does, and returns its name. */
  private String endLeadership(String name) throws IOException {
    return transferUntil("", leaderName -> !leaderName.equals(name));
  }

  /** Repeats the request, because an election can reject it or elect another replica. */
  private String transferUntil(String targetName, Predicate<String> isAcceptedLeader)
      throws IOException {
    long deadlineNs = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
    String sourceName = "";
    long requestTimeNs = 0;
    String failure = "";
    while (true) {
      NodeConfig leader = client.findLeader(ELECTION_TIMEOUT);
      if (isAcceptedLeader.test(leader.name())) {
        return leader.name();
      }
      if (!failure.isEmpty() && System.nanoTime() - deadlineNs >= 0) {
        throw new IOException(failure);
      }
      // A transfer blocks appends, so a leader that has started one gets no further request soon.
      if (!leader.name().equals(sourceName)
          || System.nanoTime() - requestTimeNs >= CALL_TIMEOUT.toNanos()) {
        try {
          client.callNode(
              leader,
              LogNodeService.TRANSFER_COMMAND,
              Map.of(LogNodeService.TARGET_ARGUMENT, targetName),
              CALL_TIMEOUT);
          sourceName = leader.name();
          requestTimeNs = System.nanoTime();
          failure = "the transfer from " + sourceName + " did not complete";
        } catch (IOException e) {
          failure = String.valueOf(e.getMessage());
        }
      }
      AdminClient.awaitRetry();
    }
  }

  /**
   * Checks that the other replicas can do without the disk of {@code name}, and moves the
   * leadership away from it.
   */
  public void prepareReplacement(String name) throws IOException {
    checkReplicaName(name);
    // A learner's disk does not count towards a majority.
    List<NodeConfig> replicas = listCoreReplicas();
    Map<String, LogStatus> statusByName = collectStatus(replicas);
    long deadlineNs = System.nanoTime() + CALL_TIMEOUT.toNanos();
    while (true) {
      List<String> leaderlessNames = checkRemainingReplicas(name, statusByName, replicas.size());
      if (leaderlessNames.isEmpty()) {
        break;
      }
      if (System.nanoTime() - deadlineNs >= 0) {
        throw new IOException(
            leaderlessNames + " hear no leader, so they may lack commits that " + name + " holds");
      }
      AdminClient.awaitRetry();
      statusByName = collectStatus(replicas);
    }
    LogStatus replaced = statusByName.get(name);
    if (replaced != null && replaced.role() == LogStatus.Role.LEADER) {
      endLeadership(name);
    }
  }

  /**
   * Checks that the replicas other than {@code name} are a restored majority, and returns those
   * that hear no leader.
   */
  static List<String> checkRemainingReplicas(
      String name, Map<String, LogStatus> statusByName, int replicaCount) throws IOException {
    var others = new LinkedHashMap<>(statusByName);
    others.remove(name);
    for (var other : others.entrySet()) {
      if (!other.getValue().restored()) {
        throw new IOException(
            other.getKey() + " is not restored yet (" + other.getValue().detail() + ")");
      }
    }
    int quorumSize = replicaCount / 2 + 1;
    if (others.size() < quorumSize) {
      throw new IOException(
          "without " + name + " only " + others.keySet() + " answer, which is no majority");
    }
    return others.entrySet().stream()
        .filter(other -> other.getValue().leaderName() == null)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns what {@link #forceRecovery} would keep and what it may lose. */
  public String describeRecovery() throws IOException {
    AdminClient.Resolution resolution = client.resolveMembers(CALL_TIMEOUT);
    List<NodeConfig> replicas = resolution.view().listReplicas(client.getFile());
    Map<String, LogStatus> statusByName = collectStatus(replicas);
    var text = new StringBuilder();
    for (NodeConfig replica : replicas) {
      LogStatus status = statusByName.get(replica.name());
      if (status != null && status.leaderName() != null) {
        // The search for the leader ignores the original of a copy.
        throw new IOException(
            resolution.leader() != null
                ? status.leaderName() + " is leading, so recovery is not needed"
                : "%1$s has the leader %2$s, but the command found none through the cluster file; if that file describes a copy of that cluster, correct the address of %1$s in it"
                    .formatted(replica.name(), status.leaderName()));
      }
      text.append(replica.name()).append(": ").append(describeLog(status)).append('\n');
    }
    // The replicas check the exact rule, since the new epoch has the voters of their cluster files.
    int replicaCount =
        Math.min(listCoreReplicas().size(), client.getFile().getNodes(NodeRole.REPLICA).size());
    if (statusByName.size() <= replicaCount / 2) {
      throw new IOException(
          "only " + statusByName.keySet() + " answer; start a majority, on empty disks if need be");
    }
    checkSingleEpoch(statusByName, text);
    var best =
        statusByName.entrySet().stream()
            .max(Comparator.comparing(entry -> getVersion(entry.getValue())))
            .orElseThrow();
    keptLog = best;
    recoveringReplicas = replicas;
    runningNames = statusByName.keySet();
    long endPosition = best.getValue().lastIndex();
    long observedPosition =
        statusByName.values().stream().mapToLong(LogStatus::observedIndex).max().orElseThrow();
    text.append(
        "Recovery keeps the log of %s, to position %d.\n".formatted(best.getKey(), endPosition));
    text.append(
        observedPosition > endPosition
            ? "ACKNOWLEDGED ORDERS WILL BE LOST: a node, a gateway or a stored record has seen a"
                + " commit that this log lacks.\n"
            : "Any later entry that was only on a lost or unreachable disk will be lost, with its"
                + " acknowledged orders.\n");
    return text.append("The sequence numbers of lost orders will be assigned again.").toString();
  }

  /**
   * Recovers the log that {@link #describeRecovery} has announced, and returns the new leader's
   * name.
   */
  public String forceRecovery() throws IOException {
    var kept = Objects.requireNonNull(keptLog, "describeRecovery has not selected a log");
    Map<String, String> arguments =
        Map.of(
            LogNodeService.EPOCH_ARGUMENT,
            Long.toString(new SecureRandom().nextLong(1, Long.MAX_VALUE)),
            KEPT_TERM_ARGUMENT,
            Long.toString(kept.getValue().lastTerm()),
            KEPT_POSITION_ARGUMENT,
            Long.toString(kept.getValue().lastIndex()));
    NodeConfig holder = client.getFile().withNodes(recoveringReplicas).getNode(kept.getKey());
    LeadershipEndsCommand.exchangeEnds(
        client,
        recoveringReplicas.stream().filter(it -> runningNames.contains(it.name())).toList(),
        CALL_TIMEOUT);
    startRecoveryOnHolder(holder, arguments);
    var replies = startRecoveryOnOthers(holder, arguments);
    try {
      return client.findLeader(ELECTION_TIMEOUT).name();
    } catch (IOException e) {
      throw new IOException(
          "recovery elected no leader: "
              + replies.entrySet().stream()
                  .filter(reply -> reply.getValue().result() == null)
                  .map(reply -> reply.getKey().name() + ": " + reply.getValue().error())
                  .toList(),
          e);
    }
  }

  /** Starts to verify and repair the segments of all replicas, and returns their names. */
  public List<String> startScrub() throws IOException {
    var startedNames = new ArrayList<String>();
    var errors = new ArrayList<String>();
    for (var reply :
        client
            .callMembers(resolveReplicas(), LogNodeService.SCRUB_COMMAND, CALL_TIMEOUT)
            .entrySet()) {
      if (reply.getValue().result() == null) {
        errors.add(reply.getKey().name() + ": " + reply.getValue().error());
      } else {
        startedNames.add(reply.getKey().name());
      }
    }
    if (!errors.isEmpty()) {
      throw new IOException("the scrub started on " + startedNames + ", but not on " + errors);
    }
    return startedNames;
  }

  /** The holder of the kept log refuses until it has connected to a majority. */
  private void startRecoveryOnHolder(NodeConfig holder, Map<String, String> arguments)
      throws IOException {
    long deadlineNs = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
    while (true) {
      try {
        client.callNode(holder, LogNodeService.RECOVER_COMMAND, arguments, CALL_TIMEOUT);
        return;
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNs >= 0) {
          throw new IOException("the recovery did not start: " + e.getMessage(), e);
        }
      }
      AdminClient.awaitRetry();
    }
  }

  /** Repeats the command on each running replica that refuses, and returns the last replies. */
  private Map<NodeConfig, AdminClient.Reply> startRecoveryOnOthers(
      NodeConfig holder, Map<String, String> arguments) throws IOException {
    long deadlineNs = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
    List<NodeConfig> pending =
        recoveringReplicas.stream().filter(node -> !node.equals(holder)).toList();
    while (true) {
      var replies =
          client.callNodes(pending, LogNodeService.RECOVER_COMMAND, arguments, CALL_TIMEOUT);
      pending =
          replies.entrySet().stream()
              .filter(reply -> reply.getValue().result() == null)
              .map(Map.Entry::getKey)
              .filter(node -> runningNames.contains(node.name()))
              .toList();
      if (pending.isEmpty() || System.nanoTime() - deadlineNs >= 0) {
        return replies;
      }
      AdminClient.awaitRetry();
    }
  }

  private List<NodeConfig> resolveReplicas() throws IOException {
    return client.resolveCluster().getNodes(NodeRole.REPLICA);
  }

  /** Returns the core members that the client has last resolved. */
  private List<NodeConfig> listCoreReplicas() {
    Topology topology = client.getMembers().toTopology();
    return topology.listCoreNames().stream()
        .map(topology.applyTo(client.getFile())::getNode)
        .toList();
  }

  private void checkReplicaName(String name) throws IOException {
    if (resolveReplicas().stream().noneMatch(replica -> replica.name().equals(name))) {
      throw new IOException("'" + name + "' is not a replica");
    }
  }

  /** Terms and positions say nothing about which of two epochs is the right one. */
  private static void checkSingleEpoch(
      Map<String, LogStatus> statusByName, CharSequence description) throws IOException {
    long epochCount =
        statusByName.values().stream()
            .filter(status -> !status.awaitsRecovery())
            .filter(status -> status.lastIndex() > 0 && (status.epoch() != 0 || status.intact()))
            .mapToLong(LogStatus::epoch)
            .distinct()
            .count();
    if (epochCount > 1) {
      throw new IOException(
          "the logs are from different epochs:\n"
              + description
              + "Move aside each log that is from another cluster, or from before a restore or"
              + " forced recovery");
    }
  }

  private static LogStatus parseStatus(JsonNode result) throws IOException {
    return AdminJson.MAPPER.treeToValue(result, LogStatus.class);
  }

  private static String describeLog(@Nullable LogStatus status) {
    if (status == null) {
      return "unreachable";
    }
    return (status.intact() ? "intact" : "wiped or damaged")
        + ", epoch "
        + status.epoch()
        + ", ends at "
        + getVersion(status);
  }

  private static LogVersion getVersion(LogStatus status) {
    return new LogVersion(status.lastTerm(), status.lastIndex());
  }
}
