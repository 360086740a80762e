package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.LiveTopology;

/**
 * The part of a node's status that is cheap enough to poll.
 *
 * @param isReachable whether the node replied
 * @param isLeader whether the node is the leading replica
 * @param registryVersion version of the node's firm registry, or -1
 * @param registryEpoch the epoch of that version, or 0
 * @param unmetConditions readiness conditions that do not hold; empty if the node is ready
 */
public record NodeHealth(
    boolean isReachable,
    boolean isLeader,
    long registryVersion,
    long registryEpoch,
    List<String> unmetConditions) {
  /** The admin command that returns this record. */
  public static final String COMMAND = "node.health";

  /** The admin command that returns each status section, with this record as {@code health}. */
  public static final String STATUS_COMMAND = "node.status";

  /** With this argument, the reply to {@link #COMMAND} has the node's view under the same key. */
  static final String MEMBERS_KEY = "members";

  /** The key of {@link AddressReport#getHistoryId}, which accompanies the view since 0.5.0. */
  static final String HISTORY_KEY = "history_id";

  /** The key of {@link #listReplicaAddresses} for the node's cluster file, beside the view. */
  static final String LISTED_ADDRESSES_KEY = "listed_addresses";

  /** Returns the host and the base port of each replica in {@code file}, by name. */
  public static Map<String, String> listReplicaAddresses(ClusterConfig file) {
    return file.getNodes(NodeRole.REPLICA).stream()
        .collect(Collectors.toMap(NodeConfig::name, it -> it.host() + ":" + it.ports().basePort()));
  }

  /** Returns the reply to {@link #COMMAND} with {@code arguments}. */
  public JsonNode createReply(
      Map<String, String> arguments, LiveTopology topology, ClusterConfig file) {
    ObjectNode reply = AdminJson.MAPPER.valueToTree(this);
    if (arguments.containsKey(MEMBERS_KEY)) {
      reply.set(MEMBERS_KEY, AdminJson.MAPPER.valueToTree(topology.createView()));
      reply.put(HISTORY_KEY, AddressReport.getHistoryId(topology.getLogEpoch()));
      reply.set(LISTED_ADDRESSES_KEY, AdminJson.MAPPER.valueToTree(listReplicaAddresses(file)));
    }
    return reply;
  }

  public static NodeHealth createUnreachable(String reason) {
    return new NodeHealth(false, false, -1, 0, List.of("node is reachable (" + reason + ")"));
  }

  public static NodeHealth fromJson(JsonNode json) {
    return AdminJson.MAPPER.convertValue(json, NodeHealth.class);
  }
}
