package org.bilbrook.server.node.topology;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bilbrook.log.Configuration;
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
   * @param file the leader's cluster file
   * @param announcements of the processes that hold an identity, by node name
   */
  public static Topology reconcileTopology(
      Topology topology, ClusterConfig file, Map<String, Announcement> announcements) {
    return topology.updateMembers(
        member ->
            applyAnnouncement(
                topology, member, file.findNode(member.name()), announcements.get(member.name())));
  }

  /**
   * Makes the replicas those of the committed {@code configuration}, and those that an operator is
   * adding to it. After a restore, the new ones are in the leader's {@code file}.
   */
  public static Topology reconcileReplicas(
      Topology topology, ClusterConfig file, Configuration configuration) {
    Set<String> retiredNames =
        topology.getMembers(NodeRole.REPLICA).stream()
            .map(Member::name)
            .filter(configuration::isRetired)
            .collect(Collectors.toSet());
    Topology reduced = topology.removeMembers(retiredNames);
    return reduced
        .withMembers(
            reduced.members().stream()
                .filter(
                    it ->
                        it.role() != NodeRole.REPLICA
                            || it.state() == Member.State.JOINING
                            || configuration.hasMember(it.name()))
                .toList())
        .addMembers(
            file.getNodes(NodeRole.REPLICA).stream()
                .filter(it -> configuration.hasMember(it.name()))
                .filter(it -> topology.findMember(it.name()) == null)
                .toList())
        .updateMembers(
            it ->
                configuration.hasMember(it.name())
                    ? it.withState(
                        configuration.coreNames().contains(it.name())
                            ? Member.State.ACTIVE
                            : Member.State.LEARNER)
                    : it);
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
    if (member.state() == Member.State.JOINING && member.role() != NodeRole.REPLICA) {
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
