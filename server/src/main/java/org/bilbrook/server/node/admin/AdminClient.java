package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.sbe.admin.CommandReplyDecoder;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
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

  private final ClusterConfig cluster;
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
    this.cluster = cluster;
    this.material = material;
  }

  public ClusterConfig getCluster() {
    return cluster;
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

  /** Returns the first replica that reports that it leads, or throws after {@code timeout}. */
  public NodeConfig findLeader(Duration timeout) throws IOException {
    Predicate<JsonNode> isLeader = result -> NodeHealth.fromJson(result).isLeader();
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      Map<String, String> reasons = new LinkedHashMap<>();
      List<NodeConfig> replicas = cluster.getNodes(NodeRole.REPLICA);
      for (var entry :
          callUntil(replicas, NodeHealth.COMMAND, Map.of(), HEALTH_TIMEOUT, isLeader).entrySet()) {
        Reply reply = entry.getValue();
        if (reply.result() != null && isLeader.test(reply.result())) {
          return entry.getKey();
        }
        reasons.put(entry.getKey().name(), reply.result() == null ? reply.error() : "not leader");
      }
      if (System.nanoTime() - deadlineNs >= 0) {
        throw new IOException("the cluster has no leader: " + reasons);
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

  private synchronized Map<NodeConfig, Reply> callUntil(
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
    requestId++;
    List<NodeSession> pending = nodes.stream().map(this::openSession).toList();
    for (NodeSession session : pending) {
      session.reply = null;
      codec.sendRequest(session.connection, requestId, command, encodedArguments);
    }
    network.flush();
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (pending.stream().anyMatch(session -> session.reply == null)
        && pending.stream().noneMatch(session -> session.hasResult(isSufficient))
        && System.nanoTime() - deadlineNs < 0) {
      network.awaitAndPoll(POLL_TIMEOUT_NS);
    }
    Reply timeoutReply = new Reply(null, "no reply within " + timeout.toMillis() + " ms");
    Map<NodeConfig, Reply> replies = new LinkedHashMap<>();
    for (int index = 0; index < nodes.size(); index++) {
      Reply reply = pending.get(index).reply;
      replies.put(nodes.get(index), reply == null ? timeoutReply : reply);
    }
    return replies;
  }

  private NodeSession openSession(NodeConfig node) {
    NodeSession session = sessions.get(node.name());
    if (session != null && !session.node.equals(node)) {
      session.connection.close("the node has moved");
    }
    if (session == null || session.connection.isClosed()) {
      session = new NodeSession(node);
      sessions.put(node.name(), session);
    }
    return session;
  }

  private final class NodeSession implements ConnectionHandler {
    private final NodeConfig node;
    private final Connection connection;
    private @Nullable Reply reply;

    NodeSession(NodeConfig node) {
      this.node = node;
      connection =
          network.connect(
              node.getAddress(node.ports().getAdminPort()),
              Security.forClient(material, node.name()),
              this);
      connection.setMaxMessageLength(AdminCodec.MAX_MESSAGE_LENGTH);
    }

    boolean hasResult(Predicate<JsonNode> condition) {
      return reply != null && reply.result() != null && condition.test(reply.result());
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      codec.readHeader(buffer, offset, length);
      CommandReplyDecoder decoder = codec.readBody(new CommandReplyDecoder());
      if (decoder.requestId() != requestId) {
        return;
      }
      String body = new String(AdminCodec.readBytes(decoder::wrapBody), StandardCharsets.UTF_8);
      try {
        reply =
            decoder.isError() != 0
                ? new Reply(null, body)
                : new Reply(AdminJson.MAPPER.readTree(body), "");
      } catch (IOException e) {
        reply = new Reply(null, "the reply is not JSON: " + e.getMessage());
      }
    }

    @Override
    public void onClosed(Connection source, String reason) {
      if (reply == null) {
        reply = new Reply(null, reason);
      }
    }
  }
}
