package org.bilbrook.server.node.admin;

import static org.bilbrook.server.node.admin.MemberCommands.NAME_ARGUMENT;
import static org.bilbrook.server.node.admin.MemberCommands.NODE_ARGUMENT;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.node.topology.TopologyCodec;

/**
 * Runs {@link MemberCommands} on the leader. Each method returns the committed topology, or throws
 * {@link IllegalArgumentException} if the leader refuses the change.
 */
public record MemberClient(AdminClient client) {
  public Topology fetchTopology() throws IOException {
    return callLeader(MemberCommands.LIST_COMMAND, Map.of());
  }

  public Topology addMember(NodeConfig node) throws IOException {
    return callLeader(MemberCommands.ADD_COMMAND, Map.of(NODE_ARGUMENT, formatNode(node)));
  }

  public Topology drainMember(String name) throws IOException {
    return callLeader(MemberCommands.DRAIN_COMMAND, Map.of(NAME_ARGUMENT, name));
  }

  /** If {@code isLeaving}, it completes a {@link #drainMember} unless that was cancelled. */
  public Topology removeMember(String name, boolean isLeaving) throws IOException {
    return callLeader(
        MemberCommands.REMOVE_COMMAND,
        Map.of(NAME_ARGUMENT, name, MemberCommands.LEAVING_ARGUMENT, Boolean.toString(isLeaving)));
  }

  public Topology retireName(String name) throws IOException {
    return callLeader(MemberCommands.RETIRE_COMMAND, Map.of(NAME_ARGUMENT, name));
  }

  public Topology exchangeMember(String oldName, NodeConfig successor) throws IOException {
    return callLeader(
        MemberCommands.EXCHANGE_COMMAND,
        Map.of(NAME_ARGUMENT, oldName, NODE_ARGUMENT, formatNode(successor)));
  }

  private static String formatNode(NodeConfig node) throws IOException {
    return AdminJson.MAPPER.writeValueAsString(Member.fromConfig(0, node));
  }

  private Topology callLeader(String command, Map<String, String> arguments) throws IOException {
    MemberCommands.Result result =
        AdminJson.MAPPER.treeToValue(
            client.callLeader(command, arguments, Duration.ofSeconds(4)),
            MemberCommands.Result.class);
    if (!result.refusal().isEmpty()) {
      throw new IllegalArgumentException(result.refusal());
    }
    return TopologyCodec.decodeTopology(result.topology());
  }
}
