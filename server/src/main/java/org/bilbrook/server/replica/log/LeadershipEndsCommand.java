package org.bilbrook.server.replica.log;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminCommand;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.replica.state.LeadershipEnds;

/**
 * Adds its arguments, which are end positions by leadership identifier, to a replica's {@link
 * LeadershipEnds}, and returns all of those.
 */
public final class LeadershipEndsCommand implements AdminCommand {
  public static final String NAME = "log.leadership_ends";

  private final LeadershipEnds ends;

  public LeadershipEndsCommand(LeadershipEnds ends) {
    this.ends = ends;
  }

  /**
   * Gives each of {@code replicas} the ends that the others know, since any can lead the next
   * epoch. A replica of 0.4.0 refuses the command, and is skipped.
   */
  static void exchangeEnds(AdminClient client, List<NodeConfig> replicas, Duration timeout)
      throws IOException {
    Map<String, String> arguments = new LinkedHashMap<>();
    for (AdminClient.Reply reply : client.callNodes(replicas, NAME, Map.of(), timeout).values()) {
      if (reply.result() != null) {
        reply
            .result()
            .properties()
            .forEach(it -> arguments.put(it.getKey(), it.getValue().asText()));
      }
    }
    client.callNodes(replicas, NAME, arguments, timeout);
  }

  @Override
  public Map<Long, Long> executeCommand(Map<String, String> arguments) {
    Map<Long, Long> positions = new LinkedHashMap<>();
    arguments.forEach((id, position) -> positions.put(Long.valueOf(id), Long.valueOf(position)));
    ends.addPositions(positions);
    return ends.copyPositions();
  }
}
