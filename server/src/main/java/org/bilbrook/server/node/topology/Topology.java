package org.bilbrook.server.node.topology;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bilbrook.core.health.PlacementAction;
import org.bilbrook.core.health.PlacementHistory;
import org.bilbrook.log.Configuration;
import org.bilbrook.protocol.FormatLevels;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.jspecify.annotations.Nullable;

/**
 * An immutable version of the cluster's members. A method that would return an invalid topology
 * throws {@link IllegalArgumentException}. See journal/logged-topology.md.
 *
 * @param version 0 for one that is derived from the cluster file, and greater after each change in
 *     the log
 * @param members in the order in which they joined
 * @param nextIds for each role, the id of the next node that joins
 * @param removedNames of former members, whose certificates may still exist
 * @param formatLevel selects the formats that nodes write; see {@link FormatLevels}
 */
public record Topology(
    long version,
    List<Member> members,
    Map<NodeRole, Integer> nextIds,
    PlacementHistory history,
    List<String> removedNames,
    int formatLevel) {
  public static final Topology EMPTY =
      new Topology(
          0, List.of(), Map.of(), PlacementHistory.EMPTY, List.of(), FormatLevels.INITIAL_LEVEL);

  /** Checks that the names are unique, and that the relays' parents form no cycle. */
  public Topology {
    members = List.copyOf(members);
    nextIds = Map.copyOf(nextIds);
    removedNames = List.copyOf(removedNames);
    Set<String> names = new HashSet<>();
    for (Member member : members) {
      if (!names.add(member.name())) {
        throw new IllegalArgumentException("two nodes are named " + member.name());
      }
    }
    checkParents(members);
  }

  /** Numbers each role's nodes in file order, as the logs of releases before 0.4.0 do. */
  public static Topology fromCluster(ClusterConfig cluster) {
    int voterCount = Configuration.countInitialVoters(cluster.getNodes(NodeRole.REPLICA).size());
    return EMPTY
        .addMembers(cluster.getNodes())
        .updateMembers(
            it ->
                it.role() == NodeRole.REPLICA && it.id() >= voterCount
                    ? it.withState(Member.State.LEARNER)
                    : it);
  }

  public @Nullable Member findMember(String name) {
    for (int index = 0; index < members.size(); index++) {
      if (members.get(index).name().equals(name)) {
        return members.get(index);
      }
    }
    return null;
  }

  public List<Member> getMembers(NodeRole role) {
    return members.stream().filter(member -> member.role() == role).toList();
  }

  /** Returns the members with {@code role} that are no relay's parent, and so serve clients. */
  public List<Member> listServers(NodeRole role) {
    return getMembers(role).stream()
        .filter(server -> members.stream().noneMatch(it -> it.parents().contains(server.name())))
        .toList();
  }

  /** Returns the replicas of which a majority decides outside the log, sorted by name. */
  public List<String> listCoreNames() {
    return getMembers(NodeRole.REPLICA).stream()
        .filter(Member::isActive)
        .map(Member::name)
        .sorted()
        .toList();
  }

  public boolean hasMember(@Nullable String name, NodeRole role) {
    Member member = name == null ? null : findMember(name);
    return member != null && member.role() == role;
  }

  /** Returns whether {@code name} is that of a member or of a removed node. */
  public boolean hasName(String name) {
    return findMember(name) != null || removedNames.contains(name);
  }

  public boolean isRemoved(@Nullable String name) {
    return name != null && removedNames.contains(name) && findMember(name) == null;
  }

  /** Appends {@code nodes}, each with the next id of its role. */
  public Topology addMembers(List<NodeConfig> nodes) {
    List<Member> newMembers = new ArrayList<>(members);
    Map<NodeRole, Integer> newIds = new EnumMap<>(NodeRole.class);
    newIds.putAll(nextIds);
    for (NodeConfig node : nodes) {
      newMembers.add(Member.fromConfig(newIds.merge(node.role(), 1, Integer::sum) - 1, node));
    }
    return new Topology(version, newMembers, newIds, history, removedNames, formatLevel);
  }

  /** Removes the nodes with {@code names}. No later node gets their ids. */
  public Topology removeMembers(Set<String> names) {
    return new Topology(
        version,
        members.stream().filter(it -> !names.contains(it.name())).toList(),
        nextIds,
        history,
        Stream.concat(removedNames.stream(), names.stream().sorted()).distinct().toList(),
        formatLevel);
  }

  /** Applies {@code update} to the node {@code name}, if it is a member. */
  public Topology updateMember(String name, UnaryOperator<Member> update) {
    return updateMembers(member -> member.name().equals(name) ? update.apply(member) : member);
  }

  /** Applies {@code update} to all nodes, and validates only the result. */
  public Topology updateMembers(UnaryOperator<Member> update) {
    return withMembers(members.stream().map(update).toList());
  }

  /** Records {@code action}, and sets the drain state of its node. */
  public Topology applyAction(PlacementAction action) {
    Topology updated =
        updateMember(
            action.name(), it -> it.withDrained(action.kind() == PlacementAction.Kind.DRAIN));
    return new Topology(
        version, updated.members, nextIds, history.addAction(action), removedNames, formatLevel);
  }

  public Set<String> findDrainedNames() {
    return members.stream().filter(Member::isDrained).map(Member::name).collect(Collectors.toSet());
  }

  public boolean isDrained(String name) {
    Member member = findMember(name);
    return member != null && member.isDrained();
  }

  public Topology withVersion(long newVersion) {
    return new Topology(newVersion, members, nextIds, history, removedNames, formatLevel);
  }

  public Topology withFormatLevel(int level) {
    return new Topology(version, members, nextIds, history, removedNames, level);
  }

  Topology withMembers(List<Member> newMembers) {
    return new Topology(version, newMembers, nextIds, history, removedNames, formatLevel);
  }

  /** Returns {@code file} with these members as its nodes. */
  public ClusterConfig applyTo(ClusterConfig file) {
    return file.withNodes(members.stream().map(member -> member.toConfig(file)).toList());
  }

  private static void checkParents(List<Member> members) {
    Set<String> rootedRelayNames = new HashSet<>();
    List<Member> unrooted = new ArrayList<>(members);
    unrooted.removeIf(member -> member.role() != NodeRole.RELAY && member.parents().isEmpty());
    while (!unrooted.isEmpty()) {
      List<Member> level =
          unrooted.stream()
              .filter(it -> it.role() == NodeRole.RELAY)
              .filter(it -> rootedRelayNames.containsAll(it.parents()))
              .toList();
      if (level.isEmpty()) {
        throw new IllegalArgumentException(
            "the parents %s of %s are not all relays, or form a cycle"
                .formatted(unrooted.getFirst().parents(), unrooted.getFirst().name()));
      }
      level.forEach(member -> rootedRelayNames.add(member.name()));
      unrooted.removeIf(member -> rootedRelayNames.contains(member.name()));
    }
  }
}
