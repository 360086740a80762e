package org.bilbrook.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.bilbrook.server.node.admin.AdminClient;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.topology.MemberChanges;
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
      printStatus(
          status,
          fetchDifferences(client, status),
          ClusterComparison.findMemberDifferences(client.getFile(), client.getMembers()));
      return status.ready() ? 0 : 1;
    }
  }

  private void printStatus(
      ClusterStatus status, List<String> differences, List<String> memberDifferences) {
    List<String> conflicts = ClusterComparison.findIdentityConflicts(status);
    if (isJson) {
      ObjectNode json = AdminJson.MAPPER.valueToTree(status);
      differences.forEach(json.putArray("configuration_differences")::add);
      memberDifferences.forEach(json.putArray("member_differences")::add);
      conflicts.forEach(json.putArray("identity_conflicts")::add);
      System.out.println(json.toPrettyString());
      return;
    }
    System.out.print(status.formatText());
    if (listsGateways) {
      System.out.print("\n" + status.formatAllGateways());
    }
    conflicts.forEach(conflict -> System.out.println("Duplicate identity: " + conflict + "."));
    System.out.print(ClusterComparison.formatMemberDifferences(memberDifferences));
    if (!differences.isEmpty()) {
      System.out.println("Some nodes started with another cluster file:");
      differences.forEach(difference -> System.out.println("  " + difference));
    }
  }

  private ClusterStatus fetchStatus(AdminClient client) throws IOException {
    AdminClient.Resolution resolution = client.resolveMembers(REPLY_TIMEOUT);
    ClusterConfig cluster = resolution.view().applyTo(client.getFile());
    List<NodeConfig> nodes = new ArrayList<>(cluster.getNodes());
    for (String name : excludedNames) {
      if (client.getFile().findNode(name) == null && resolution.view().version() > 0) {
        MemberChanges.getMember(resolution.view().toTopology(), name);
      }
      nodes.removeIf(node -> node.name().equals(name));
    }
    var statuses = client.callMembers(nodes, NodeHealth.STATUS_COMMAND, REPLY_TIMEOUT);
    ClusterComparison.addMembershipConditions(resolution.view(), statuses);
    ClusterComparison.addReachabilityConditions(statuses);
    ClusterStatus status = ClusterStatus.summarizeCluster(cluster.getName(), statuses);
    if (resolution.leader() == null && status.leader() != null) {
      // Only the leader is sure to know every member.
      AdminClient.Resolution repeated = client.resolveMembers(REPLY_TIMEOUT);
      if (repeated.leader() != null && !repeated.view().equals(resolution.view())) {
        return fetchStatus(client);
      }
    }
    return status;
  }

  private static List<String> fetchDifferences(AdminClient client, ClusterStatus status)
      throws IOException {
    ClusterConfig cluster = client.getMembers().applyTo(client.getFile());
    List<NodeConfig> runningNodes =
        status.nodes().stream()
            .filter(node -> !node.details().isMissingNode())
            .map(node -> cluster.findNode(node.name()))
            .filter(Objects::nonNull)
            .toList();
    return ClusterComparison.findDifferences(
        client.getFile(),
        client.getMembers(),
        client.callNodes(runningNodes, ClusterValues.COMMAND, Map.of(), REPLY_TIMEOUT));
  }
}
