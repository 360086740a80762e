package org.bilbrook.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.bilbrook.server.node.TopologyService;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminClient.Reply;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.setup.ClusterValues;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show the leader, replica lag, degraded gateways and late participants.",
      "Exit with 0 if a replica leads and every node is ready, and otherwise with 1."
    })
final class StatusCommand implements Callable<Integer> {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Option(names = "--json", description = "Print JSON, with each node's full status.")
  private boolean isJson;

  @Option(
      names = "--gateways",
      description = "List every gateway's correction, round trip and stamp position.")
  private boolean listsGateways;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Wait up to this long, such as 60s, for the cluster to be ready.")
  private Duration timeout = Duration.ZERO;

  @Option(
      names = "--except",
      paramLabel = "NODE",
      split = ",",
      description = "Leave out nodes that are not expected to run yet.")
  private List<String> excludedNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminClient client = clusterOptions.openAdminClient()) {
      long startTimeNs = System.nanoTime();
      ClusterStatus status = fetchStatus(client);
      while (!status.ready() && System.nanoTime() - startTimeNs < timeout.toNanos()) {
        Thread.sleep(POLL_INTERVAL);
        status = fetchStatus(client);
      }
      printStatus(status, fetchDifferences(client, status));
      return status.ready() ? 0 : 1;
    }
  }

  private void printStatus(ClusterStatus status, List<String> differences) {
    List<String> conflicts = ClusterComparison.findIdentityConflicts(status);
    if (isJson) {
      ObjectNode json = AdminJson.MAPPER.valueToTree(status);
      differences.forEach(json.putArray("configuration_differences")::add);
      conflicts.forEach(json.putArray("identity_conflicts")::add);
      System.out.println(json.toPrettyString());
      return;
    }
    System.out.print(status.formatText());
    if (listsGateways) {
      System.out.print("\n" + status.formatAllGateways());
    }
    conflicts.forEach(conflict -> System.out.println("Duplicate identity: " + conflict + "."));
    if (!differences.isEmpty()) {
      System.out.println("Some nodes started with another cluster file:");
      differences.forEach(difference -> System.out.println("  " + difference));
    }
  }

  private ClusterStatus fetchStatus(AdminClient client) throws IOException {
    ClusterConfig cluster = client.getCluster();
    List<NodeConfig> nodes = new ArrayList<>(cluster.getNodes());
    excludedNames.forEach(name -> nodes.remove(cluster.getNode(name)));
    var statuses = client.callNodes(nodes, NodeHealth.STATUS_COMMAND, Map.of(), REPLY_TIMEOUT);
    retryMovedNodes(client, statuses);
    ClusterComparison.addReachabilityConditions(statuses);
    return ClusterStatus.summarizeCluster(cluster.getName(), statuses);
  }

  /** Asks each node that has not replied at its address in the logged topology, if that differs. */
  private static void retryMovedNodes(AdminClient client, Map<NodeConfig, Reply> statuses)
      throws IOException {
    JsonNode members =
        statuses.values().stream()
            .map(Reply::result)
            .filter(Objects::nonNull)
            .map(status -> status.path(TopologyService.STATUS_SECTION))
            .max(Comparator.comparingLong(topology -> topology.path("version").asLong()))
            .orElse(MissingNode.getInstance())
            .path("members");
    for (JsonNode json : members) {
      Member member = AdminJson.MAPPER.treeToValue(json, Member.class);
      NodeConfig listed = client.getCluster().findNode(member.name());
      Reply reply = statuses.get(listed);
      NodeConfig moved = member.toConfig(client.getCluster());
      if (listed != null
          && reply != null
          && reply.result() == null
          && !(moved.host().equals(listed.host()) && moved.ports().equals(listed.ports()))) {
        statuses.put(
            listed,
            client
                .callNodes(List.of(moved), NodeHealth.STATUS_COMMAND, Map.of(), REPLY_TIMEOUT)
                .get(moved));
      }
    }
  }

  private static List<String> fetchDifferences(AdminClient client, ClusterStatus status)
      throws IOException {
    ClusterConfig cluster = client.getCluster();
    List<NodeConfig> runningNodes =
        status.nodes().stream()
            .filter(node -> !node.details().isMissingNode())
            .map(node -> cluster.getNode(node.name()))
            .toList();
    return ClusterComparison.findDifferences(
        cluster, client.callNodes(runningNodes, ClusterValues.COMMAND, Map.of(), REPLY_TIMEOUT));
  }
}
