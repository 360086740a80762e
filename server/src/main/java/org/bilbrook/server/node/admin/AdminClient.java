package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.MemberView;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;
import org.jspecify.annotations.Nullable;

/**
 * Runs admin commands on nodes with the operator's certificate. Calls block and are serialized;
 * connections stay open between calls.
 */
public final class AdminClient implements AutoCloseable {
  private static final long POLL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(15);
  private static final long RETRY_DELAY_MS = 20;

  /**
   * One node's answer.
   *
   * @param result the command's result, or null after an error
   * @param error why there is no result; empty if there is one
   */
  public record Reply(@Nullable JsonNode result, String error) {}

  /**
   * The result of a search for the members.
   *
   * @param leader the replica whose view it is; null if none leads
   * @param reasons why each replica that was asked is not the leader, by name
   */
  public record Resolution(
      MemberView view, @Nullable NodeConfig leader, Map<String, String> reasons) {}

  private final ClusterConfig file;
  private final ClusterResolver resolver;
  private final TlsMaterial material;
  private final Network network = new NioNetwork();
  private final AdminCodec codec = new AdminCodec();
  private final Map<String, NodeSession> sessions = new HashMap<>();
  private long requestId;

  /** Creates a client with the admin certificate that lies beside the cluster file. */
  public static AdminClient open(ClusterConfig cluster) throws IOException {
    return new AdminClient(
        cluster, new CertificateStore(cluster).loadMaterial(CertificateStore.ADMIN_NAME));
  }

  /** Creates a client that presents the certificate in {@code material}. */
  public AdminClient(ClusterConfig cluster, TlsMaterial material) {
    file = cluster;
    resolver = new ClusterResolver(this, cluster);
    this.material = material;
  }

  /** Returns the operator's cluster file, whose list of nodes may be outdated. */
  public ClusterConfig getFile() {
    return file;
  }

  /** Returns the members that the last {@link #findLeader} or {@link #resolveMembers} found. */
  public synchronized MemberView getMembers() {
    return resolver.getView();
  }

  /** Asks the running nodes for the members and their addresses. It needs no leader. */
  public synchronized Resolution resolveMembers(Duration replyTimeout) throws IOException {
    return resolver.resolveMembers(replyTimeout);
  }

  /** Returns the cluster file with the current nodes; see {@link MemberView#applyTo}. */
  public ClusterConfig resolveCluster() throws IOException {
    return resolveMembers(HEALTH_TIMEOUT).view().applyTo(file);
  }

  /**
   * Runs {@code command} on {@code node}, and returns its result.
   *
   * @throws IOException if the command fails or no reply arrives within {@code timeout}
   */
  public JsonNode callNode(
      NodeConfig node, String command, Map<String, String> arguments, Duration timeout)
      throws IOException {
    Reply reply =
        Objects.requireNonNull(callNodes(List.of(node), command, arguments, timeout).get(node));
    if (reply.result() == null) {
      throw new IOException(node.name() + ": " + reply.error());
    }
    return reply.result();
  }

  /** Runs {@code command} on all {@code nodes} concurrently, and returns a reply for each. */
  public Map<NodeConfig, Reply> callNodes(
      List<NodeConfig> nodes, String command, Map<String, String> arguments, Duration timeout)
      throws IOException {
    return callUntil(nodes, command, arguments, timeout, _ -> false);
  }

  /**
   * Like {@link #callNodes}, but a replica gets {@code command} only once it has shown that the
   * cluster file describes its cluster. The file of a copy can have an address of the original.
   */
  public synchronized Map<NodeConfig, Reply> callMembers(
      List<NodeConfig> nodes, String command, Duration timeout) throws IOException {
    Map<NodeConfig, Reply> errors =
        resolver.findExcludedReplicas(
            nodes.stream().filter(it -> it.role() == NodeRole.REPLICA).toList(), timeout);
    Map<NodeConfig, Reply> results =
        callNodes(
            nodes.stream().filter(it -> !errors.containsKey(it)).toList(),
            command,
            Map.of(),
            timeout);
    Map<NodeConfig, Reply> replies = new LinkedHashMap<>();
    nodes.forEach(it -> replies.put(it, errors.getOrDefault(it, results.get(it))));
    return replies;
  }

  /** Returns the first replica that reports that it leads, or throws after {@code timeout}. */
  public NodeConfig findLeader(Duration timeout) throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      Resolution resolution = resolveMembers(HEALTH_TIMEOUT);
      if (resolution.leader() != null) {
        return resolution.leader();
      }
      if (System.nanoTime() - deadlineNs >= 0) {
        throw new IOException("the cluster has no leader: " + resolution.reasons());
      }
      awaitRetry();
    }
  }

  /** Runs an idempotent {@code command} on the leader, and repeats it across a leader change. */
  public JsonNode callLeader(String command, Map<String, String> arguments, Duration replyTimeout)
      throws IOException {
    long deadlineNs = System.nanoTime() + LEADER_TIMEOUT.toNanos();
    while (true) {
      try {
        return callNode(findLeader(LEADER_TIMEOUT), command, arguments, replyTimeout);
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNs >= 0) {
          throw new IOException("the change is not confirmed: " + e.getMessage(), e);
        }
        awaitRetry();
      }
    }
  }

  /** Returns the health of each of {@code nodes}; an unreachable node is reported as not ready. */
  public Map<NodeConfig, NodeHealth> getHealth(List<NodeConfig> nodes) throws IOException {
    return getHealth(nodes, HEALTH_TIMEOUT);
  }

  /** Like {@link #getHealth(List)}, but waits up to {@code timeout} for a slow node. */
  Map<NodeConfig, NodeHealth> getHealth(List<NodeConfig> nodes, Duration timeout)
      throws IOException {
    Map<NodeConfig, NodeHealth> health = new LinkedHashMap<>();
    callNodes(nodes, NodeHealth.COMMAND, Map.of(), timeout)
        .forEach(
            (node, reply) ->
                health.put(
                    node,
                    reply.result() == null
                        ? NodeHealth.createUnreachable(reply.error())
                        : NodeHealth.fromJson(reply.result())));
    return health;
  }

  /** Sleeps between two attempts of a polling loop. */
  public static void awaitRetry() throws IOException {
    try {
      Thread.sleep(RETRY_DELAY_MS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    }
  }

  @Override
  public synchronized void close() {
    network.close();
  }

  /** Like {@link #callNodes}, but returns at the first result that {@code isSufficient}. */
  synchronized Map<NodeConfig, Reply> callUntil(
      List<NodeConfig> nodes,
      String command,
      Map<String, String> arguments,
      Duration timeout,
      Predicate<JsonNode> isSufficient)
      throws IOException {
    byte[] encodedArguments = AdminJson.MAPPER.writeValueAsBytes(arguments);
    // Connections that closed since the last call are detected here, and then replaced.
    while (network.poll() > 0) {
      Thread.onSpinWait();
    }
    var request = new NodeSession.Request(++requestId, command, encodedArguments);
    List<NodeSession> pending = nodes.stream().map(this::openSession).toList();
    pending.forEach(session -> session.sendRequest(request));
    network.flush();
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (pending.stream().anyMatch(session -> session.getReply() == null)
        && pending.stream().noneMatch(session -> session.hasResult(isSufficient))
        && System.nanoTime() - deadlineNs < 0) {
      network.awaitAndPoll(POLL_TIMEOUT_NS);
    }
    Reply timeoutReply = new Reply(null, "no reply within " + timeout.toMillis() + " ms");
    Map<NodeConfig, Reply> replies = new LinkedHashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      Reply reply = pending.get(index).getReply();
      replies.put(nodes.get(index), reply == null ? timeoutReply : reply);
    }
    return replies;
  }

  /** The file's address may be the only one that the operator's host can reach. */
  private NodeSession openSession(NodeConfig node) {
    List<InetSocketAddress> addresses =
        Stream.of(resolver.getCluster().findNode(node.name()), node, file.findNode(node.name()))
            .filter(Objects::nonNull)
            .map(it -> it.getAddress(it.ports().getAdminPort()))
            .distinct()
            .toList();
    NodeSession session = sessions.get(node.name());
    if (session != null && session.isUsable(addresses)) {
      return session;
    }
    if (session != null) {
      session.close();
    }
    session = new NodeSession(network, codec, Security.forClient(material, node.name()), addresses);
    sessions.put(node.name(), session);
    return session;
  }
}
