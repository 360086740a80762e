package org.bilbrook.server.node.topology;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next topology from the leader's cluster file and the running processes. A process
 * decides only its own location, because the keys of ingresses and relays face firms.
 */
public final class TopologyReconciler {
  private TopologyReconciler() {}

  /**
   * Adds the nodes that only {@code file} lists, applies the announcements, and removes the nodes
   * that it does not list. Even a running one is removed, because that revokes a lost key.
   *
   * @param announcements of the processes that hold an identity, by node name
   */
  public static Topology reconcileTopology(
      Topology topology, ClusterConfig file, Map<String, Announcement> announcements) {
    Set<String> removedNames =
        topology.members().stream()
            .filter(
                it -> file.getNodes(it.role()).stream().noneMatch(n -> n.name().equals(it.name())))
            .map(Member::name)
            .collect(Collectors.toSet());
    List<String> orphanNames =
        topology.members().stream()
            .filter(it -> !Collections.disjoint(it.parents(), removedNames))
            .map(Member::name)
            .toList();
    Topology reduced =
        topology
            .updateMembers(it -> orphanNames.contains(it.name()) ? it.withParents(List.of()) : it)
            .removeMembers(removedNames);
    return reduced
        .addMembers(
            file.getNodes().stream().filter(it -> reduced.findMember(it.name()) == null).toList())
        .updateMembers(
            member -> {
              NodeConfig listed = file.getNode(member.name());
              return applyAnnouncement(
                  orphanNames.contains(member.name())
                      ? member.withConfiguredParents(listed.parents())
                      : member,
                  listed,
                  announcements.get(member.name()));
            });
  }

  private static Member applyAnnouncement(
      Member member, NodeConfig listed, @Nullable Announcement announcement) {
    if (announcement == null) {
      return member;
    }
    Member moved = member.withLocation(announcement.location());
    boolean hasNewParents =
        listed.parents().equals(announcement.parents())
            && !listed.parents().equals(member.configuredParents());
    return hasNewParents ? moved.withConfiguredParents(announcement.parents()) : moved;
  }
}
