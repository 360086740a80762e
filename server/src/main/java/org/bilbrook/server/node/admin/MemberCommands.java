package org.bilbrook.server.node.admin;

import static org.bilbrook.server.node.admin.AdminCommand.getArgument;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.MemberChanges;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.node.topology.TopologyCodec;

/** The leader's admin commands for {@link MemberChanges}. Each replies with a {@link Result}. */
public final class MemberCommands {
  static final String LIST_COMMAND = "member.list";
  static final String ADD_COMMAND = "member.add";
  static final String DRAIN_COMMAND = "member.drain";
  static final String REMOVE_COMMAND = "member.remove";
  static final String RETIRE_COMMAND = "member.retire";
  static final String EXCHANGE_COMMAND = "member.exchange";
  static final String NAME_ARGUMENT = "name";

  /** If true, a removal is refused unless the member is leaving. 0.4.0 ignores it. */
  static final String LEAVING_ARGUMENT = "is_leaving";

  /** A {@link Member} as JSON. */
  static final String NODE_ARGUMENT = "node";

  private static final long COMMIT_TIMEOUT_SECONDS = 3;

  /**
   * The leader's decision. After an error reply, the result is unknown.
   *
   * @param refusal empty if the change is committed
   * @param topology the document of the committed topology
   */
  @SuppressWarnings("ArrayRecordComponent") // Results are not compared.
  public record Result(String refusal, byte[] topology) {}

  private final LiveTopology live;

  private MemberCommands(LiveTopology live) {
    this.live = live;
  }

  /** Passes each command and its name to {@code registry}. */
  public static void addCommands(BiConsumer<String, AdminCommand> registry, LiveTopology live) {
    var commands = new MemberCommands(live);
    var changes = new MemberChanges(live.getFile());
    registry.accept(LIST_COMMAND, _ -> commands.commitChange(UnaryOperator.identity()));
    registry.accept(
        ADD_COMMAND,
        arguments -> {
          NodeConfig node = commands.parseNode(arguments);
          return commands.commitChange(it -> changes.addMember(it, node));
        });
    registry.accept(
        DRAIN_COMMAND,
        arguments ->
            commands.commitChange(
                it -> changes.drainMember(it, getArgument(arguments, NAME_ARGUMENT))));
    registry.accept(
        REMOVE_COMMAND,
        arguments -> {
          String name = getArgument(arguments, NAME_ARGUMENT);
          return commands.commitChange(
              it ->
                  Boolean.parseBoolean(arguments.get(LEAVING_ARGUMENT))
                      ? changes.removeLeavingMember(it, name)
                      : changes.removeMember(it, name));
        });
    registry.accept(
        RETIRE_COMMAND,
        arguments ->
            commands.commitChange(
                it -> changes.retireName(it, getArgument(arguments, NAME_ARGUMENT))));
    registry.accept(
        EXCHANGE_COMMAND,
        arguments -> {
          NodeConfig node = commands.parseNode(arguments);
          return commands.commitChange(
              it -> changes.exchangeMember(it, getArgument(arguments, NAME_ARGUMENT), node));
        });
  }

  private NodeConfig parseNode(Map<String, String> arguments) throws IOException {
    Member member = AdminJson.MAPPER.readValue(getArgument(arguments, NODE_ARGUMENT), Member.class);
    if (!NodeConfig.isValidName(member.name())) {
      throw new IllegalArgumentException("invalid node name " + member.name());
    }
    return member.toConfig(live.getFile());
  }

  private Result commitChange(UnaryOperator<Topology> update) throws Exception {
    return new Result(awaitChange(live, update), TopologyCodec.encodeTopology(live.get()));
  }

  /** Commits {@code update} on the leader, and returns its refusal; empty for none. */
  static String awaitChange(LiveTopology live, UnaryOperator<Topology> update) throws Exception {
    try {
      if (!live.submitChange(update).get(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException("this replica does not lead");
      }
    } catch (ExecutionException e) {
      return String.valueOf((e.getCause() == null ? e : e.getCause()).getMessage());
    }
    return "";
  }
}
