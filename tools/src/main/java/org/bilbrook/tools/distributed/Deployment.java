package org.bilbrook.tools.distributed;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.ClusterInitializer;
import org.bilbrook.server.setup.RelayTreePlanner;
import org.bilbrook.server.setup.RelayTreePlanner.ParticipantLocation;
import org.bilbrook.server.setup.RetentionLimits;
import org.bilbrook.tools.scenario.Scenario;

/**
 * A benchmark's cluster and the hosts of its load, in a directory of which every host has a copy.
 *
 * @param participantHosts empty if each edge relay shares its host with its participants
 */
public record Deployment(
    int version,
    String coordinatorHost,
    int coordinatorPort,
    List<String> gatewayHosts,
    List<String> participantHosts) {
  private static final int FORMAT_VERSION = 2;
  private static final String FILE_NAME = "deployment.json";
  private static final int MIN_NODE_COUNT = 2;
  private static final int GATEWAYS_PER_HOST = 120;

  /** Ingresses take at most one host in this many, and so do gateways. */
  private static final int HOSTS_PER_INGRESS = 5;

  /** A replica's log then fits a disk of 32 GB. */
  private static final RetentionLimits RETENTION = new RetentionLimits(0, 16L << 30);

  /**
   * Writes {@code directory}. In order, {@code hosts} become the coordinator, the replicas, the
   * ingresses, the gateways' hosts, the edge relays and the participants' hosts.
   *
   * @param participantHostCount 0 runs each participant on its edge relay's host
   * @param basePort the first port on every host
   * @param settings values by {@code table.key} that replace the service's defaults
   */
  public static Deployment createDeployment(
      Scenario scenario,
      List<String> hosts,
      int participantHostCount,
      int basePort,
      Map<String, String> settings,
      Path directory)
      throws IOException {
    if (participantHostCount < 0) {
      throw new IllegalArgumentException(
          "the number of participant hosts must not be negative, but got " + participantHostCount);
    }
    int replicaCount = scenario.service().replicaCount();
    int minHostCount = 1 + replicaCount + 3 * MIN_NODE_COUNT + participantHostCount;
    if (hosts.size() < minHostCount || Set.copyOf(hosts).size() < hosts.size()) {
      throw new IllegalArgumentException(
          "expected at least %d hosts, all different, but got %s".formatted(minHostCount, hosts));
    }
    int firstParticipantIndex = hosts.size() - participantHostCount;
    int ingressCount =
        Math.max(
            MIN_NODE_COUNT,
            Math.min(
                firstParticipantIndex / HOSTS_PER_INGRESS,
                Math.ceilDiv(scenario.load().gatewayCount(), GATEWAYS_PER_HOST)));
    int firstIngressIndex = 1 + replicaCount;
    int firstGatewayIndex = firstIngressIndex + ingressCount;
    int firstRelayIndex = firstGatewayIndex + ingressCount;
    List<NodeConfig> nodes = new ArrayList<>();
    nodes.addAll(createNodes(NodeRole.REPLICA, hosts.subList(1, firstIngressIndex), basePort, 1));
    nodes.addAll(
        createNodes(
            NodeRole.INGRESS, hosts.subList(firstIngressIndex, firstGatewayIndex), basePort, 2));
    List<String> relayHosts = hosts.subList(firstRelayIndex, firstParticipantIndex);
    RelayTreePlanner.Plan plan =
        planRelays(
            scenario,
            relayHosts.size(),
            participantHostCount == 0 ? ParticipantLocation.LOCAL : ParticipantLocation.REMOTE);

    Map<String, String> values = new HashMap<>(plan.settings());
    values.putAll(settings);
    int threadCount =
        Boolean.parseBoolean(values.get(RelayTreePlanner.FORWARDING_KEY))
            ? Math.max(NodePorts.MIN_FORWARDING_WORKER_COUNT, plan.threadCount())
            : plan.threadCount();
    nodes.addAll(createNodes(NodeRole.RELAY, relayHosts, basePort, threadCount));
    ClusterInitializer.initializeCluster(directory, "benchmark", nodes, RETENTION, values);
    var deployment =
        new Deployment(
            FORMAT_VERSION,
            hosts.getFirst(),
            basePort,
            List.copyOf(hosts.subList(firstGatewayIndex, firstRelayIndex)),
            List.copyOf(hosts.subList(firstParticipantIndex, hosts.size())));
    AdminJson.MAPPER.writeValue(directory.resolve(FILE_NAME).toFile(), deployment);
    return deployment;
  }

  /** Reads what {@link #createDeployment} has written to {@code directory}. */
  static Deployment readDeployment(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    Deployment deployment = AdminJson.MAPPER.readValue(Files.readString(file), Deployment.class);
    if (deployment.version() != FORMAT_VERSION) {
      throw new IOException(
          "%s has version %d, but this release reads version %d"
              .formatted(file, deployment.version(), FORMAT_VERSION));
    }
    return deployment;
  }

  /** Returns what the load process on {@code host} does. */
  LoadProcess.Assignment createAssignment(ClusterConfig cluster, String host, int coreCount) {
    List<String> nodeNames = selectNames(cluster.getNodes(), host);
    int gatewayIndex = gatewayHosts.indexOf(host);
    int participantIndex = participantHosts.indexOf(host);
    if (nodeNames.isEmpty() && gatewayIndex < 0 && participantIndex < 0) {
      throw new IllegalArgumentException("the deployment has no host named " + host);
    }
    List<String> localRelays =
        participantHosts.isEmpty() ? selectNames(cluster.getEdgeRelays(), host) : List.of();
    boolean hasParticipants = participantIndex >= 0 || !localRelays.isEmpty();
    // Polling on every core would starve the network stack.
    return new LoadProcess.Assignment(
        gatewayIndex < 0 ? null : new LoadProcess.Share(gatewayIndex, gatewayHosts.size()),
        participantIndex < 0
            ? null
            : new LoadProcess.Share(participantIndex, participantHosts.size()),
        localRelays,
        nodeNames,
        true,
        Math.max(1, coreCount * (hasParticipants ? 3 : 2) / 8));
  }

  private static List<String> selectNames(List<NodeConfig> nodes, String host) {
    return nodes.stream().filter(node -> node.host().equals(host)).map(NodeConfig::name).toList();
  }

  private static RelayTreePlanner.Plan planRelays(
      Scenario scenario, int edgeCount, ParticipantLocation location) {
    Scenario.Load load = scenario.withPeakLoad().load();
    return new RelayTreePlanner(
            Math.max(1, Math.round(load.ordersPerSecond())),
            (int) Math.ceil(load.payloadBytes().getMean()),
            scenario.participants().count(),
            location)
        .planTree(edgeCount);
  }

  private static List<NodeConfig> createNodes(
      NodeRole role, List<String> hosts, int basePort, int threadCount) {
    return IntStream.range(0, hosts.size())
        .mapToObj(
            index ->
                createNode(role + "-" + (index + 1), role, hosts.get(index), basePort, threadCount))
        .toList();
  }

  private static NodeConfig createNode(
      String name, NodeRole role, String host, int basePort, int threadCount) {
    return new NodeConfig(
        name,
        role,
        host,
        host,
        new NodePorts(basePort),
        name,
        threadCount,
        List.of(),
        Path.of("data", name));
  }
}
