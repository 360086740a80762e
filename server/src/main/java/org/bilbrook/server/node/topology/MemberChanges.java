package org.bilbrook.server.node.topology;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;

/**
 * An operator's changes to the members. Each returns its argument if that already has the change,
 * and throws {@link IllegalArgumentException} if the running nodes could not follow it.
 *
 * @param file any copy of the cluster file; its list of nodes is not used
 */
public record MemberChanges(ClusterConfig file) {
  /** Adds {@code node} as a joining member, or cancels its removal. */
  public Topology addMember(Topology topology, NodeConfig node) {
    Member member = topology.findMember(node.name());
    if (member == null) {
      return checkRelayTree(topology, appendMember(topology, node));
    }
    checkSameNode(member, node);
    return member.state() == Member.State.LEAVING
        ? topology.updateMember(
            node.name(), it -> it.withState(Member.State.ACTIVE).withDrained(false))
        : topology;
  }

  /** Tells the clients of the node {@code name} to move, if it can be removed afterwards. */
  public Topology drainMember(Topology topology, String name) {
    removeMember(topology, name);
    return topology.updateMember(name, it -> it.withState(Member.State.LEAVING).withDrained(true));
  }

  /** Removes the node {@code name}, and takes it from its children's parents. */
  public Topology removeMember(Topology topology, String name) {
    if (topology.removedNames().contains(name)) {
      return topology;
    }
    Member member = getMember(topology, name);
    checkNotReplica(member.role());
    List<Member> peers = topology.listServers(member.role());
    if (peers.contains(member)
        && peers.stream().noneMatch(it -> !it.equals(member) && it.isActive())) {
      throw new IllegalArgumentException(
          "%s is the last active %s that serves firms; add and start another first"
              .formatted(name, member.role()));
    }
    Topology updated = topology.updateMembers(it -> replaceParent(it, name, List.of()));
    return checkRelayTree(topology, updated.removeMembers(Set.of(name)));
  }

  /** Completes the removal that {@link #drainMember} has started. */
  public Topology removeLeavingMember(Topology topology, String name) {
    checkLeaving(topology, name);
    return removeMember(topology, name);
  }

  /** Throws {@link IllegalArgumentException} if {@code name} is a member that is not leaving. */
  public static void checkLeaving(Topology topology, String name) {
    Member member = topology.findMember(name);
    if (member != null && member.state() != Member.State.LEAVING) {
      throw new IllegalArgumentException("'member add' has cancelled the removal of " + name);
    }
  }

  /** Refuses for good the name of a node that is no member, such as one that a restore erased. */
  public Topology retireName(Topology topology, String name) {
    if (topology.findMember(name) != null) {
      throw new IllegalArgumentException(name + " has become a member; repeat the command");
    }
    return topology.removeMembers(Set.of(name));
  }

  /**
   * Gives {@code successor} the position and the children of the node {@code oldName} in one step,
   * so that every other relay keeps its stripes.
   */
  public Topology exchangeMember(Topology topology, String oldName, NodeConfig successor) {
    Member present = topology.findMember(successor.name());
    if (present != null && topology.removedNames().contains(oldName)) {
      checkSameNode(present, successor);
      return topology;
    }
    Member old = getMember(topology, oldName);
    checkNotReplica(old.role());
    checkSameRole(old, successor.role());
    Topology reduced =
        appendMember(topology, successor)
            .updateMembers(it -> replaceParent(it, oldName, List.of(successor.name())))
            .removeMembers(Set.of(oldName));
    List<Member> members = new ArrayList<>(reduced.members());
    members.add(topology.members().indexOf(old), members.removeLast());
    return checkRelayTree(topology, reduced.withMembers(members));
  }

  /** Returns the member {@code name}, or throws {@link IllegalArgumentException}. */
  public static Member getMember(Topology topology, String name) {
    Member member = topology.findMember(name);
    if (member == null) {
      throw new IllegalArgumentException(
          "%s is not a member; the members are %s"
              .formatted(name, topology.members().stream().map(Member::name).toList()));
    }
    return member;
  }

  /** Throws {@link IllegalArgumentException} unless {@code old} has {@code successorRole}. */
  public static void checkSameRole(Member old, NodeRole successorRole) {
    if (old.role() != successorRole) {
      throw new IllegalArgumentException(
          "%s has role %s, but its successor has role %s"
              .formatted(old.name(), old.role(), successorRole));
    }
  }

  private Topology appendMember(Topology topology, NodeConfig node) {
    if (topology.removedNames().contains(node.name())) {
      throw new IllegalArgumentException(
          node.name() + " was removed, and its old certificate may still exist; use a new name");
    }
    // A forwarding edge gets children once it reports, as after a failure.
    boolean isForwarding = node.role() == NodeRole.RELAY && file.hasEdgeForwarding();
    int childLimit = isForwarding ? Member.FAILED : Member.UNLIMITED;
    return topology
        .addMembers(List.of(node))
        .updateMember(
            node.name(), it -> it.withState(Member.State.JOINING).withChildLimit(childLimit));
  }

  private static void checkNotReplica(NodeRole role) {
    if (role == NodeRole.REPLICA) {
      throw new IllegalArgumentException(
          "a replica's successor must be added and started first, and then needs no --host");
    }
  }

  private static void checkSameNode(Member member, NodeConfig node) {
    if (member.role() != node.role() || !member.location().equals(Location.fromConfig(node))) {
      throw new IllegalArgumentException("the cluster already has " + member.describeState());
    }
  }

  private static Member replaceParent(Member member, String oldName, List<String> newNames) {
    List<String> parents = replaceName(member.parents(), oldName, newNames);
    if (parents.isEmpty() && !member.parents().isEmpty()) {
      throw new IllegalArgumentException(
          "%s is the only parent of %s; replace it instead".formatted(oldName, member.name()));
    }
    return member
        .withConfiguredParents(replaceName(member.configuredParents(), oldName, newNames))
        .withParents(parents);
  }

  private static List<String> replaceName(
      List<String> names, String oldName, List<String> newNames) {
    return names.stream()
        .flatMap(name -> (name.equals(oldName) ? newNames : List.of(name)).stream())
        .toList();
  }

  /** A running relay keeps its number of stripes, and stays an edge or an inner relay. */
  private Topology checkRelayTree(Topology previous, Topology updated) {
    List<Member> previousEdges = previous.listServers(NodeRole.RELAY);
    List<Member> edges = updated.listServers(NodeRole.RELAY);
    for (Member relay : previous.getMembers(NodeRole.RELAY)) {
      Member kept = updated.findMember(relay.name());
      if (kept != null && previousEdges.contains(relay) != edges.contains(kept)) {
        throw new IllegalArgumentException(
            edges.contains(kept)
                ? kept.name() + " would have no child relay"
                : kept.name() + " serves participants, so it cannot be a parent");
      }
    }
    int previousCount = previous.applyTo(file).computeDataStripeCount();
    int stripeCount = updated.applyTo(file).computeDataStripeCount();
    if (stripeCount != previousCount) {
      throw new IllegalArgumentException(
          ("the change would give the relay tree %d data stripes instead of %d; they are one fewer"
                  + " than the fewest parents of an edge relay")
              .formatted(stripeCount, previousCount));
    }
    return updated;
  }
}
