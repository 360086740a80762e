package org.bilbrook.server.node.topology;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next topology from the running processes. A process decides only its own location,
 * because the keys of ingresses and relays face firms. {@link MemberChanges} adds and removes them.
 */
public final class TopologyReconciler {
  private TopologyReconciler() {}

  /**
   * Applies the announcements.
   *
   * @param file the leader's cluster file, whose replicas are those of the log
   * @param announcements of the processes that hold an identity, by node name
   */
  public static Topology reconcileTopology(
      Topology topology, ClusterConfig file, Map<String, Announcement> announcements) {
    return reconcileReplicas(topology, file.getNodes(NodeRole.REPLICA))
        .updateMembers(
            member ->
                applyAnnouncement(
                    topology,
                    member,
                    file.findNode(member.name()),
                    announcements.get(member.name())));
  }

  /** A log may be restored on other replicas. */
  private static Topology reconcileReplicas(Topology topology, List<NodeConfig> replicas) {
    Set<String> absentNames =
        topology.getMembers(NodeRole.REPLICA).stream()
            .map(Member::name)
            .filter(name -> replicas.stream().noneMatch(it -> it.name().equals(name)))
            .collect(Collectors.toSet());
    return topology
        .removeMembers(absentNames)
        .addMembers(
            replicas.stream().filter(it -> topology.findMember(it.name()) == null).toList());
  }

  private static Member applyAnnouncement(
      Topology topology,
      Member member,
      @Nullable NodeConfig listed,
      @Nullable Announcement announcement) {
    if (announcement == null) {
      return member;
    }
    Member moved = member.withLocation(announcement.location());
    if (member.state() == Member.State.JOINING) {
      moved = moved.withState(Member.State.ACTIVE);
    }
    boolean hasNewParents =
        listed != null
            && listed.parents().equals(announcement.parents())
            && !listed.parents().equals(member.configuredParents())
            && listed.parents().stream().allMatch(it -> topology.hasMember(it, NodeRole.RELAY));
    return hasNewParents ? moved.withConfiguredParents(announcement.parents()) : moved;
  }
}
