package org.bilbrook.cli;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.setup.HostDefaults;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new node. */
final class MemberOptions {
  @Option(names = "--host", description = "The address at which other nodes reach the node.")
  private @Nullable String host;

  @Option(
      names = "--public-host",
      paramLabel = "HOST",
      description = "The address at which firms reach it (default: --host).")
  private @Nullable String publicHost;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The node's first port (default: the next free hundred on its host).")
  private @Nullable Integer basePort;

  @Option(names = "--zone", description = "Default: that of the host's other nodes.")
  private @Nullable String zone;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "Workers (default: as many as a node with the same role has).")
  private @Nullable Integer threadCount;

  @Option(
      names = "--parents",
      paramLabel = "RELAY",
      split = ",",
      description = "A relay's parents (default: those of an edge relay, in its zone if possible).")
  private @Nullable List<String> parents;

  boolean hasHost() {
    return host != null;
  }

  /**
   * Returns the entry of the node {@code name}. A repeated command takes its defaults from the
   * member or the file's entry with that name.
   *
   * @param predecessorName names the node that supplies the defaults; empty for none
   */
  NodeConfig createNode(
      String name, NodeRole role, String predecessorName, Topology topology, ClusterConfig file) {
    if (!NodeConfig.isValidName(name)) {
      throw new IllegalArgumentException(
          "expected a name of up to 63 letters, digits, '.', '_' or '-', but got " + name);
    }
    Member predecessor = topology.findMember(predecessorName);
    Member member = topology.findMember(name);
    NodeConfig present = member == null ? file.findNode(name) : member.toConfig(file);
    String newHost = host == null && present != null ? present.host() : host;
    if (newHost == null) {
      throw new IllegalArgumentException("--host is required for the new node " + name);
    }
    List<NodeConfig> hostNodes =
        Stream.concat(topology.applyTo(file).getNodes().stream(), file.getNodes().stream())
            .filter(it -> it.host().equals(newHost))
            .toList();
    String defaultZone =
        present != null
            ? present.zone()
            : hostNodes.stream()
                .map(NodeConfig::zone)
                .findFirst()
                .orElse(predecessor == null ? "default" : predecessor.location().zone());
    String newZone = Objects.requireNonNullElse(zone, defaultZone);
    NodeConfig template =
        present != null
            ? present
            : (predecessor != null ? predecessor : selectPeer(topology, role, newZone))
                .toConfig(file);
    int defaultPort = present != null ? present.ports().basePort() : findFreePort(hostNodes);
    String defaultPublicHost =
        present != null && present.host().equals(newHost) ? present.publicHost() : newHost;
    NodeConfig node =
        new NodeConfig(
                name,
                role,
                newHost,
                newHost,
                new NodePorts(Objects.requireNonNullElse(basePort, defaultPort)),
                newZone,
                Objects.requireNonNullElse(threadCount, template.threadCount()),
                Objects.requireNonNullElse(parents, template.parents()),
                Path.of(name))
            .withPublicHost(Objects.requireNonNullElse(publicHost, defaultPublicHost));
    return HostDefaults.applyDefaults(node, file.findNode(predecessorName), file);
  }

  private static Member selectPeer(Topology topology, NodeRole role, String zone) {
    return topology.listServers(role).stream()
        .min(Comparator.comparing(it -> !it.location().zone().equals(zone)))
        .orElseThrow();
  }

  private static int findFreePort(List<NodeConfig> hostNodes) {
    int endPort =
        hostNodes.stream()
            .mapToInt(node -> node.ports().basePort() + node.getPortCount())
            .max()
            .orElse(InitCommand.DEFAULT_BASE_PORT);
    return Math.ceilDiv(endPort, InitCommand.PORT_ALIGNMENT) * InitCommand.PORT_ALIGNMENT;
  }
}
