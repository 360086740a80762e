package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.witness.GatewayOwners;

/**
 * Asks the ingresses and relays for the gateway ids whose assignment a restore may have lost. It
 * leaves the merged answers with each of them, so that a node has to answer only once in an epoch.
 */
final class GatewayOwnerQuery {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

  /** The owner of an id that nodes have seen with different firms. No firm has this name. */
  private static final String DISPUTED_OWNER = "";

  private final AdminClient client;
  private final long epoch;
  private final Map<Integer, String> firmsByGatewayId = new HashMap<>();
  private final Set<String> witnessNames = new HashSet<>();
  private final List<NodeConfig> answeringNodes = new ArrayList<>();

  /** The nodes that have not answered in this epoch. */
  private final Map<String, String> errorsByName = new TreeMap<>();

  private GatewayOwnerQuery(AdminClient client, long epoch) {
    this.client = client;
    this.epoch = epoch;
  }

  /**
   * Returns the firm of each gateway id that a node has ever seen.
   *
   * @throws IOException if the log has been restored or recovered, and a node has answered neither
   *     within {@code timeout} nor earlier in this epoch. That node may be the only one that has
   *     seen an assignment
   */
  static Map<Integer, String> fetchOwners(AdminClient client, Duration timeout) throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      NodeConfig leader = client.findLeader(timeout);
      var query = new GatewayOwnerQuery(client, fetchEpoch(client, leader));
      query.collectAnswers();
      if (query.isFirstEpoch(leader)) {
        return query.firmsByGatewayId;
      }
      query.storeAnswers();
      if (query.errorsByName.isEmpty()) {
        return query.firmsByGatewayId;
      }
      if (System.nanoTime() - deadlineNs >= 0) {
        throw new IOException(
            "no gateway id is assigned until every ingress and relay has answered once, because a"
                + " restore may have lost an earlier assignment; start these nodes, or remove them"
                + " with 'member remove --force': "
                + query.errorsByName);
      }
      AdminClient.awaitRetry();
    }
  }

  /** A leader of 0.4.0 lacks the command, but has a {@code kept_sequence} in every later epoch. */
  private boolean isFirstEpoch(NodeConfig leader) throws IOException {
    AdminClient.Reply reply = callNode(client, leader, RegistryCommands.FIRST_EPOCH_COMMAND);
    if (!isUnknownCommand(reply)) {
      return reply.result() != null && reply.result().asBoolean();
    }
    JsonNode status = callNode(client, leader, NodeHealth.STATUS_COMMAND).result();
    return status != null
        && NodeHealth.fromJson(status.path("health")).isLeader()
        && !status.at("/sequencer/kept_sequence").isNumber();
  }

  private void collectAnswers() throws IOException {
    List<NodeConfig> witnesses =
        client.getMembers().applyTo(client.getFile()).getNodes().stream()
            .filter(it -> it.role() != NodeRole.REPLICA)
            .toList();
    for (var entry :
        client
            .callNodes(witnesses, RegistryCommands.GATEWAY_OWNERS_COMMAND, Map.of(), REPLY_TIMEOUT)
            .entrySet()) {
      AdminClient.Reply reply = entry.getValue();
      if (reply.result() != null) {
        addAnswer(
            entry.getKey(), AdminJson.MAPPER.treeToValue(reply.result(), GatewayOwners.class));
      } else if (!isUnknownCommand(reply)) { // A node of 0.4.0 stores no ids.
        errorsByName.put(entry.getKey().name(), reply.error());
      }
    }
    errorsByName.keySet().removeAll(witnessNames);
  }

  private void addAnswer(NodeConfig node, GatewayOwners owners) {
    answeringNodes.add(node);
    witnessNames.add(node.name());
    if (owners.epoch() == epoch) {
      witnessNames.addAll(owners.witnessNames());
    }
    owners
        .firmsByGatewayId()
        .forEach(
            (gatewayId, firm) ->
                firmsByGatewayId.merge(
                    gatewayId,
                    firm,
                    (first, second) -> first.equals(second) ? first : DISPUTED_OWNER));
  }

  /** A failure only makes a later command ask the same nodes again. */
  private void storeAnswers() throws IOException {
    var owners = new GatewayOwners(firmsByGatewayId, epoch, witnessNames);
    client.callNodes(
        answeringNodes,
        RegistryCommands.ADD_GATEWAY_OWNERS_COMMAND,
        Map.of(RegistryCommands.OWNERS_ARGUMENT, AdminJson.MAPPER.writeValueAsString(owners)),
        REPLY_TIMEOUT);
  }

  /** Returns 0 if {@code leader} does not answer or is of 0.4.0. */
  private static long fetchEpoch(AdminClient client, NodeConfig leader) throws IOException {
    AdminClient.Reply reply = callNode(client, leader, RegistryCommands.EPOCH_COMMAND);
    return reply.result() == null ? 0 : reply.result().asLong();
  }

  private static AdminClient.Reply callNode(AdminClient client, NodeConfig node, String command)
      throws IOException {
    return client
        .callNodes(List.of(node), command, Map.of(), REPLY_TIMEOUT)
        .values()
        .iterator()
        .next();
  }

  private static boolean isUnknownCommand(AdminClient.Reply reply) {
    return reply.error().startsWith(CommandDispatcher.UNKNOWN_COMMAND_PREFIX);
  }
}
