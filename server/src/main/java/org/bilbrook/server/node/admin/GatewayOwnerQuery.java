package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;

/** Asks the ingresses and relays for the gateway ids whose assignment a restore may have lost. */
final class GatewayOwnerQuery {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

  /** The owner of an id that nodes have seen with different firms. No firm has this name. */
  private static final String DISPUTED_OWNER = "";

  private GatewayOwnerQuery() {}

  /**
   * Returns the firm of each gateway id that a node has ever seen.
   *
   * @throws IOException if the log has been restored or recovered, and a node has not answered
   *     within {@code timeout}. That node may be the only one that has seen an assignment
   */
  static Map<Integer, String> fetchOwners(AdminClient client, Duration timeout) throws IOException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (true) {
      NodeConfig leader = client.findLeader(timeout);
      Map<Integer, String> owners = new HashMap<>();
      Map<String, String> errorsByName = collectOwners(client, owners);
      if (errorsByName.isEmpty() || isFirstEpoch(client, leader)) {
        return owners;
      }
      if (System.nanoTime() - deadlineNs >= 0) {
        throw new IOException(
            "no gateway id is assigned until every ingress and relay has answered, because a"
                + " restore may have lost an earlier assignment; start these nodes, or remove them"
                + " with 'member remove --force': "
                + errorsByName);
      }
      AdminClient.awaitRetry();
    }
  }

  /** Adds the nodes' answers to {@code owners}, and returns the errors of the others by name. */
  private static Map<String, String> collectOwners(AdminClient client, Map<Integer, String> owners)
      throws IOException {
    List<NodeConfig> witnesses =
        client.getMembers().applyTo(client.getFile()).getNodes().stream()
            .filter(it -> it.role() != NodeRole.REPLICA)
            .toList();
    Map<String, String> errorsByName = new TreeMap<>();
    client
        .callNodes(witnesses, RegistryCommands.GATEWAY_OWNERS_COMMAND, Map.of(), REPLY_TIMEOUT)
        .forEach(
            (node, reply) -> {
              if (reply.result() != null) {
                addOwners(reply.result(), owners);
              } else if (!isUnknownCommand(reply)) { // A node of 0.4.0 stores no ids.
                errorsByName.put(node.name(), reply.error());
              }
            });
    return errorsByName;
  }

  private static void addOwners(JsonNode reply, Map<Integer, String> owners) {
    for (var entry : reply.properties()) {
      owners.merge(
          Integer.valueOf(entry.getKey()),
          entry.getValue().asText(),
          (first, second) -> first.equals(second) ? first : DISPUTED_OWNER);
    }
  }

  /** Returns false if {@code leader} does not answer, or is of 0.4.0. */
  private static boolean isFirstEpoch(AdminClient client, NodeConfig leader) throws IOException {
    return client
        .callNodes(List.of(leader), RegistryCommands.FIRST_EPOCH_COMMAND, Map.of(), REPLY_TIMEOUT)
        .values()
        .stream()
        .anyMatch(it -> it.result() != null && it.result().asBoolean());
  }

  private static boolean isUnknownCommand(AdminClient.Reply reply) {
    return reply.error().startsWith(CommandDispatcher.UNKNOWN_COMMAND_PREFIX);
  }
}
