package org.bilbrook.server.node.topology;

import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;

/**
 * What one node tells a command about the members and their addresses. The JSON form of a {@link
 * Topology} has the same keys, except for {@code epoch}.
 *
 * @param version that of the node's topology; 0 while it knows only its cluster file
 */
public record MemberView(
    long epoch, long version, List<Member> members, List<String> removedNames) {
  public static MemberView fromTopology(long epoch, Topology topology) {
    return new MemberView(epoch, topology.version(), topology.members(), topology.removedNames());
  }

  public Topology toTopology() {
    return new Topology(
        version,
        members,
        Topology.EMPTY.nextIds(),
        Topology.EMPTY.history(),
        removedNames,
        Topology.EMPTY.formatLevel());
  }

  /** Returns the entries of {@code file} that are neither members nor removed. */
  public List<NodeConfig> listUnknownNodes(ClusterConfig file) {
    return file.getNodes().stream()
        .filter(node -> !hasMember(node.name()) && !removedNames.contains(node.name()))
        .toList();
  }

  /**
   * Returns {@code file} with the nodes that an operator must hear from: the members, and each
   * ingress and relay of the file that a restore or a rollback may have erased from the log.
   */
  public ClusterConfig applyTo(ClusterConfig file) {
    return file.withNodes(
        listNodes(file)
            .filter(it -> it.role() != NodeRole.REPLICA || hasMember(it.name()))
            .toList());
  }

  /** Returns the replicas that are members, and those of {@code file}, which may be newer. */
  public List<NodeConfig> listReplicas(ClusterConfig file) {
    return listNodes(file).filter(it -> it.role() == NodeRole.REPLICA).toList();
  }

  public boolean hasMember(String name) {
    return members.stream().anyMatch(it -> it.name().equals(name));
  }

  private Stream<NodeConfig> listNodes(ClusterConfig file) {
    return Stream.concat(
        members.stream().map(it -> it.toConfig(file)), listUnknownNodes(file).stream());
  }
}
