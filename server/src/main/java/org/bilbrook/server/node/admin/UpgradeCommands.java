package org.bilbrook.server.node.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.bilbrook.protocol.FormatLevels;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Topology;
import org.jspecify.annotations.Nullable;

/** Both ends of the leader's admin commands that show and raise the logged format level. */
public final class UpgradeCommands {
  private static final String STATUS_COMMAND = "upgrade.status";
  private static final String FINALIZE_COMMAND = "upgrade.finalize";
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(4);

  /**
   * One member.
   *
   * @param levels those of its process; null unless that is connected to the leader
   */
  public record Node(String name, @Nullable FormatLevels levels) {}

  /**
   * The progress of an upgrade.
   *
   * @param nodes all members, since one that has never started may have the earlier release
   */
  public record Status(int formatLevel, List<Node> nodes) {
    static Status create(Topology topology, Map<String, FormatLevels> levelsByName) {
      return new Status(
          topology.formatLevel(),
          topology.members().stream()
              .map(it -> new Node(it.name(), levelsByName.get(it.name())))
              .toList());
    }

    /** Returns the highest level that any running node supports. */
    public int findTargetLevel() {
      return nodes.stream()
          .mapToInt(node -> node.levels == null ? 0 : node.levels.newest())
          .reduce(formatLevel, Math::max);
    }

    /** Returns why the target level cannot start; empty if it can. */
    public String describeObstacle() {
      int targetLevel = findTargetLevel();
      Map<String, List<String>> namesByProblem = new LinkedHashMap<>();
      namesByProblem.put(
          "not connected to the leader",
          nodes.stream().filter(node -> node.levels == null).map(Node::name).toList());
      namesByProblem.put(
          "without format level " + targetLevel,
          nodes.stream()
              .filter(node -> node.levels != null && !node.levels.hasLevel(targetLevel))
              .map(Node::name)
              .toList());
      return String.join(
          "; ",
          namesByProblem.entrySet().stream()
              .filter(entry -> !entry.getValue().isEmpty())
              .map(entry -> "nodes " + entry.getKey() + ": " + String.join(", ", entry.getValue()))
              .toList());
    }
  }

  /** The leader's decision; {@code refusal} is empty if the command is committed. */
  public record Result(String refusal, Status status) {}

  private UpgradeCommands() {}

  public static Status fetchStatus(AdminClient client) throws IOException {
    return callLeader(client, STATUS_COMMAND);
  }

  /**
   * Commits the target level.
   *
   * @throws IllegalArgumentException unless every node runs and supports it
   */
  public static Status finalizeUpgrade(AdminClient client) throws IOException {
    return callLeader(client, FINALIZE_COMMAND);
  }

  /** Passes each command and its name to {@code registry}; {@code levels} must be thread-safe. */
  public static void addCommands(
      BiConsumer<String, AdminCommand> registry,
      LiveTopology live,
      Supplier<Map<String, FormatLevels>> levels) {
    Map.<String, UnaryOperator<Topology>>of(
            STATUS_COMMAND,
            UnaryOperator.identity(),
            FINALIZE_COMMAND,
            topology -> raiseLevel(topology, levels.get()))
        .forEach(
            (name, update) ->
                registry.accept(
                    name,
                    _ ->
                        new Result(
                            MemberCommands.awaitChange(live, update),
                            Status.create(live.get(), levels.get()))));
  }

  private static Topology raiseLevel(Topology topology, Map<String, FormatLevels> levelsByName) {
    Status status = Status.create(topology, levelsByName);
    if (!status.describeObstacle().isEmpty()) {
      throw new IllegalArgumentException(
          "the format level stays " + status.formatLevel + "; " + status.describeObstacle());
    }
    return topology.withFormatLevel(status.findTargetLevel());
  }

  private static Status callLeader(AdminClient client, String command) throws IOException {
    Result result =
        AdminJson.MAPPER.treeToValue(
            client.callLeader(command, Map.of(), REPLY_TIMEOUT), Result.class);
    if (!result.refusal.isEmpty()) {
      throw new IllegalArgumentException(result.refusal);
    }
    return result.status;
  }
}
