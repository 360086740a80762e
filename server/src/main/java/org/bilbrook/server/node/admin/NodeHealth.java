package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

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

  public static NodeHealth createUnreachable(String reason) {
    return new NodeHealth(false, false, -1, 0, List.of("node is reachable (" + reason + ")"));
  }

  public static NodeHealth fromJson(JsonNode json) {
    return AdminJson.MAPPER.convertValue(json, NodeHealth.class);
  }
}
