package org.bilbrook.server.replica.log;

import static org.bilbrook.server.node.admin.AdminCommand.getArgument;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.bilbrook.log.MemberRequest;
import org.bilbrook.log.replica.LogReplica;
import org.bilbrook.log.replica.LogService;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.MemberChanges;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of the admin commands that poll a {@link MemberRequest} or a loss on the leader. Each
 * poll returns what the request waits for, or null once it is complete, and throws {@link
 * IllegalArgumentException} if it is refused.
 */
public final class ReplicaRequests {
  private static final String ADD_COMMAND = "log.add";
  private static final String REMOVE_COMMAND = "log.remove";
  private static final String FENCE_COMMAND = "log.fence";
  private static final String LOSS_COMMAND = "log.accept-loss";
  private static final String SEGMENT_ARGUMENT = "segment";
  private static final String NAME_ARGUMENT = "name";
  private static final String SUCCESSOR_ARGUMENT = "successor";
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);

  /** At most one of the two is not empty. */
  public record Result(String refusal, String obstacle) {}

  private ReplicaRequests() {}

  /** Adds the replica {@code name}, which the topology must have, as a learner. */
  public static @Nullable String pollAddition(AdminClient client, String name) throws IOException {
    return callLeader(client, ADD_COMMAND, Map.of(NAME_ARGUMENT, name));
  }

  /** See {@link MemberRequest.Remove}. */
  public static @Nullable String pollRemoval(AdminClient client, String name, String successorName)
      throws IOException {
    return callLeader(
        client, REMOVE_COMMAND, Map.of(NAME_ARGUMENT, name, SUCCESSOR_ARGUMENT, successorName));
  }

  /** Polls only the fence of the last change. */
  public static @Nullable String pollFence(AdminClient client) throws IOException {
    return callLeader(client, FENCE_COMMAND, Map.of());
  }

  /** Releases every segment up to {@code segmentNumber}, which no replica has intact. */
  static @Nullable String pollLoss(AdminClient client, long segmentNumber) throws IOException {
    return callLeader(client, LOSS_COMMAND, Map.of(SEGMENT_ARGUMENT, Long.toString(segmentNumber)));
  }

  static void addCommands(NodeContext context, LogService service) {
    LiveTopology topology = context.getTopology();
    context.addAdminCommand(
        ADD_COMMAND,
        arguments -> {
          NodeConfig node =
              MemberChanges.getMember(topology.get(), getArgument(arguments, NAME_ARGUMENT))
                  .toConfig(topology.getFile());
          return pollRequest(
              service, new MemberRequest.Add(LogNodeService.createMember(node, false)));
        });
    context.addAdminCommand(
        REMOVE_COMMAND,
        arguments ->
            pollRequest(
                service,
                new MemberRequest.Remove(
                    getArgument(arguments, NAME_ARGUMENT),
                    getArgument(arguments, SUCCESSOR_ARGUMENT))));
    context.addAdminCommand(
        LOSS_COMMAND,
        arguments ->
            awaitResult(
                service.pollLoss(Long.parseLong(getArgument(arguments, SEGMENT_ARGUMENT)))));
    context.addAdminCommand(
        FENCE_COMMAND,
        _ -> {
          LogReplica log = service.getLog();
          // In this order, because a replica that has stopped leading has no pending change.
          String obstacle = log.describePendingChange();
          return new Result("", log.getConfiguration() == null ? "no replica leads" : obstacle);
        });
  }

  private static Result pollRequest(LogService service, MemberRequest request) throws Exception {
    return awaitResult(service.pollRequest(request));
  }

  private static Result awaitResult(Future<String> obstacle) throws Exception {
    try {
      return new Result("", obstacle.get(REPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IllegalArgumentException refusal) {
        return new Result(String.valueOf(refusal.getMessage()), "");
      }
      throw e;
    }
  }

  private static @Nullable String callLeader(
      AdminClient client, String command, Map<String, String> arguments) throws IOException {
    Result result =
        AdminJson.MAPPER.treeToValue(
            client.callLeader(command, arguments, REPLY_TIMEOUT), Result.class);
    if (!result.refusal().isEmpty()) {
      throw new IllegalArgumentException(result.refusal());
    }
    return result.obstacle().isEmpty() ? null : result.obstacle();
  }
}
