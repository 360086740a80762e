package org.bilbrook.server.replica.log;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.bilbrook.log.storage.CommitCheckpoint;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminCommand;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.config.NodeConfig;

/**
 * The admin commands that copy the ingresses' reported commits between replicas. A forced recovery
 * can elect a replica that has restarted since the ingresses stopped.
 */
public final class ReportedCommitCommands {
  private static final String GET_COMMAND = "log.get-reported-commits";
  private static final String SET_COMMAND = "log.set-reported-commits";
  private static final String COMMITS_ARGUMENT = "commits";

  private ReportedCommitCommands() {}

  /** Passes the name and the handler of each command to {@code addCommand}. */
  public static void addCommands(
      BiConsumer<String, AdminCommand> addCommand,
      Supplier<List<CommitCheckpoint>> getCommits,
      Consumer<List<CommitCheckpoint>> setCommits) {
    addCommand.accept(GET_COMMAND, _ -> getCommits.get());
    addCommand.accept(
        SET_COMMAND,
        arguments -> {
          setCommits.accept(
              AdminJson.MAPPER.readValue(
                  AdminCommand.getArgument(arguments, COMMITS_ARGUMENT),
                  new TypeReference<List<CommitCheckpoint>>() {}));
          return true;
        });
  }

  /** Gives each of {@code replicas} that answers the commits of all that answer. */
  static void copyCommits(AdminClient client, List<NodeConfig> replicas, Duration timeout)
      throws IOException {
    ArrayNode commits = AdminJson.MAPPER.createArrayNode();
    for (var reply : client.callNodes(replicas, GET_COMMAND, Map.of(), timeout).values()) {
      JsonNode result = reply.result();
      if (result != null) {
        result.forEach(commits::add);
      }
    }
    if (!commits.isEmpty()) {
      client.callNodes(
          replicas, SET_COMMAND, Map.of(COMMITS_ARGUMENT, commits.toString()), timeout);
    }
  }
}
