package org.bilbrook.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.setup.ClusterInitializer;
import org.bilbrook.server.setup.CpuPlanner;
import org.bilbrook.server.setup.RelayTreePlanner;
import org.bilbrook.server.setup.RelayTreePlanner.ParticipantLocation;
import org.bilbrook.server.setup.RetentionLimits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    description = "Write the cluster file and the certificates of a new cluster.",
    sortOptions = false,
    showDefaultValues = true)
final class InitCommand implements Callable<Integer> {
  static final int PORT_ALIGNMENT = 100;
  static final int DEFAULT_BASE_PORT = 7100;

  /** The peak load for which the relay tree is planned. */
  static final class Load {
    @Option(
        names = "--rate",
        required = true,
        paramLabel = "N",
        showDefaultValue = Visibility.NEVER,
        description =
            "Peak orders a second. Sets the relays' threads, and whether they forward to each"
                + " other.")
    long ordersPerSecond;

    @Option(
        names = "--participants",
        required = true,
        paramLabel = "N",
        showDefaultValue = Visibility.NEVER,
        description = "Participants of the full feed.")
    int participantCount;

    @Option(
        names = "--payload-bytes",
        paramLabel = "N",
        defaultValue = "32",
        description = "Mean payload length.")
    int payloadLength;

    @Option(
        names = "--local-participants",
        showDefaultValue = Visibility.NEVER,
        description = "Participants run on their relay's host, and do not load its network link.")
    boolean hasLocalParticipants;
  }

  @Parameters(
      paramLabel = "HOST[@ZONE]",
      description = "Hosts that each run a replica, an ingress and a relay.",
      showDefaultValue = Visibility.NEVER)
  private List<String> sharedHosts = new ArrayList<>();

  @Option(
      names = "--retention",
      required = true,
      paramLabel = "POLICY",
      showDefaultValue = Visibility.NEVER,
      description = "What the log keeps: 'keep' (all), an age (30d), a size (2TiB) or 30d,2TiB.")
  private String retention = "";

  @Option(names = "--directory", paramLabel = "DIRECTORY", description = "Where to write.")
  private Path directory = Path.of(".");

  @Option(names = "--name", description = "Name of the cluster.")
  private String name = "bilbrook";

  @Option(
      names = "--replicas",
      split = ",",
      paramLabel = "HOST[@ZONE]",
      showDefaultValue = Visibility.NEVER,
      description = "Further hosts that run only a replica.")
  private List<String> replicaHosts = new ArrayList<>();

  @Option(
      names = "--ingresses",
      split = ",",
      paramLabel = "HOST[@ZONE]",
      showDefaultValue = Visibility.NEVER,
      description = "Further hosts that run only an ingress.")
  private List<String> ingressHosts = new ArrayList<>();

  @Option(
      names = "--relays",
      split = ",",
      paramLabel = "HOST[@ZONE]",
      showDefaultValue = Visibility.NEVER,
      description = "Further hosts that run only a relay.")
  private List<String> relayHosts = new ArrayList<>();

  @Option(names = "--ingress-threads", paramLabel = "N", description = "Workers of each ingress.")
  private int ingressThreadCount = 1;

  @Option(names = "--relay-threads", paramLabel = "N", description = "Workers of each relay.")
  private int relayThreadCount = 1;

  @ArgGroup(exclusive = false)
  private @Nullable Load load;

  @Option(
      names = "--host-cpus",
      paramLabel = "N",
      showDefaultValue = Visibility.NEVER,
      description = "CPUs of each host. From 16 on, each polling thread is assigned its own.")
  private int hostCpuCount;

  @Option(names = "--base-port", paramLabel = "PORT", description = "First port on each host.")
  private int basePort = DEFAULT_BASE_PORT;

  @Option(
      names = "--data-directory",
      paramLabel = "DIRECTORY",
      description = "Parent of the nodes' data directories, absolute or relative to the file.")
  private Path dataDirectory = Path.of("data");

  private final Map<String, Integer> nextPorts = new HashMap<>();

  @Override
  public Integer call() throws IOException {
    int replicaCount = sharedHosts.size() + replicaHosts.size();
    if (replicaCount != 3 && replicaCount != 5) {
      throw new IllegalArgumentException(
          "a cluster needs 3 or 5 replica hosts, but got " + replicaCount);
    }
    List<NodeConfig> nodes = new ArrayList<>(createNodes(NodeRole.REPLICA, replicaHosts, 1));
    nodes.addAll(createNodes(NodeRole.INGRESS, ingressHosts, ingressThreadCount));
    RelayTreePlanner.Plan relayPlan = planRelays();
    nodes.addAll(createNodes(NodeRole.RELAY, relayHosts, relayPlan.threadCount()));
    List<Integer> assignableCpus =
        CpuPlanner.selectAssignableCpus(IntStream.range(0, hostCpuCount).boxed().toList());
    ClusterConfig cluster =
        ClusterInitializer.initializeCluster(
            directory,
            name,
            CpuPlanner.assignCpus(nodes, assignableCpus),
            RetentionLimits.parse(retention),
            relayPlan.settings());

    printNextSteps(cluster);
    return 0;
  }

  private static void printNextSteps(ClusterConfig cluster) {
    System.out.printf(
        """
        Wrote %s and certificates/ beside it. Keep ca.key and admin.key off the hosts.
        Give each host cluster.toml, certificates/ca.pem, and NAME.pem and NAME.key of its nodes.
        Then create each replica's log once, and start the nodes:
        """,
        cluster.getFile());
    for (String host : cluster.getNodes().stream().map(NodeConfig::host).distinct().toList()) {
      System.out.printf("%n  # On %s%n", host);
      for (NodeConfig node : cluster.getNodes()) {
        if (node.host().equals(host)) {
          if (node.role() == NodeRole.REPLICA) {
            System.out.println("  bilbrook log create " + node.name());
          }
          System.out.println("  bilbrook node --name " + node.name() + " &");
        }
      }
    }
  }

  private List<String> listHosts(List<String> roleHosts) {
    return Stream.concat(sharedHosts.stream(), roleHosts.stream()).toList();
  }

  private RelayTreePlanner.Plan planRelays() {
    if (load == null) {
      return new RelayTreePlanner.Plan(relayThreadCount, Map.of());
    }
    int hostCount = listHosts(relayHosts).size();
    var planner =
        new RelayTreePlanner(
            load.ordersPerSecond,
            load.payloadLength,
            load.participantCount,
            load.hasLocalParticipants ? ParticipantLocation.LOCAL : ParticipantLocation.REMOTE);
    if (hostCount < planner.computeMinHostCount()) {
      throw new IllegalArgumentException(
          "%d orders a second to %d participants need %d relay hosts, but got %d; add hosts with --relays"
              .formatted(
                  load.ordersPerSecond,
                  load.participantCount,
                  planner.computeMinHostCount(),
                  hostCount));
    }
    return planner.planTree(hostCount);
  }

  private List<NodeConfig> createNodes(NodeRole role, List<String> roleHosts, int threadCount) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (String host : listHosts(roleHosts)) {
      nodes.add(createNode(role + "-" + (nodes.size() + 1), role, host, threadCount));
    }
    return nodes;
  }

  private NodeConfig createNode(
      String nodeName, NodeRole role, String hostAndZone, int threadCount) {
    String[] parts = hostAndZone.split("@", 2);
    String host = parts[0];
    if (!NodeConfig.isValidHost(host)) {
      throw new IllegalArgumentException(
          "expected HOST or HOST@ZONE, without a port (see --base-port), but got " + hostAndZone);
    }
    // Without a stated zone, each host counts as its own failure domain.
    String zone = parts.length == 2 ? parts[1] : host.replaceAll("^:+", "").replace(':', '-');
    int port = nextPorts.getOrDefault(host, basePort);
    int portCount = NodePorts.getPortCount(role, threadCount);
    nextPorts.put(host, port + Math.ceilDiv(portCount, PORT_ALIGNMENT) * PORT_ALIGNMENT);
    return new NodeConfig(
        nodeName,
        role,
        host,
        host,
        new NodePorts(port),
        zone,
        threadCount,
        List.of(),
        dataDirectory.resolve(nodeName));
  }
}
