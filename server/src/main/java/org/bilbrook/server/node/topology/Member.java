package org.bilbrook.server.node.topology;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Locale;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;

/**
 * One node of a {@link Topology}.
 *
 * @param id permanent, and unique among all past and present nodes with {@code role}
 * @param parents a relay's parent relays in force, preferred first; empty for a root relay
 * @param configuredParents the parents in the cluster file. A change of them replaces {@code
 *     parents}
 * @param isDrained whether the leader has told the node's clients to move
 * @param childLimit the most children that a relay has in the {@link ForwardingTree}
 */
public record Member(
    int id,
    String name,
    NodeRole role,
    Location location,
    List<String> parents,
    List<String> configuredParents,
    boolean isDrained,
    int childLimit,
    State state) {
  /** The {@code childLimit} of a relay that is not known to be slow. */
  public static final int UNLIMITED = Short.MAX_VALUE;

  /** The {@code childLimit} of a relay that does not report. */
  public static final int FAILED = -1;

  /** Clients are given only the endpoints of active members. */
  public enum State {
    /** Added, but never started. */
    JOINING,
    ACTIVE,
    /** An operator has begun its removal. */
    LEAVING,
    /** A replica that is not a core member of the log. */
    LEARNER
  }

  /** Copies the lists. */
  public Member {
    parents = List.copyOf(parents);
    configuredParents = List.copyOf(configuredParents);
  }

  /** Returns the member that the cluster file's entry {@code node} describes. */
  public static Member fromConfig(int id, NodeConfig node) {
    return new Member(
        id,
        node.name(),
        node.role(),
        Location.fromConfig(node),
        node.parents(),
        node.parents(),
        false,
        UNLIMITED,
        State.ACTIVE);
  }

  /** Returns this member as an entry of {@code file}, from which it takes the host's own values. */
  public NodeConfig toConfig(ClusterConfig file) {
    NodeConfig listed = file.findNode(name);
    return new NodeConfig(
        name,
        role,
        location.host(),
        listed == null ? location.host() : listed.bindHost(),
        new NodePorts(location.basePort()),
        location.zone(),
        location.threadCount(),
        parents,
        listed == null ? file.getDirectory() : listed.dataDirectory(),
        listed == null ? List.of() : listed.cpus(),
        location.publicHost());
  }

  /** Returns the identifier in the log of this ingress's worker {@code workerIndex}. */
  public int getSourceId(int workerIndex) {
    return id * ClusterConfig.MAX_THREAD_COUNT + workerIndex;
  }

  public Member withLocation(Location newLocation) {
    return new Member(
        id, name, role, newLocation, parents, configuredParents, isDrained, childLimit, state);
  }

  public Member withParents(List<String> newParents) {
    return new Member(
        id, name, role, location, newParents, configuredParents, isDrained, childLimit, state);
  }

  public Member withDrained(boolean isNowDrained) {
    return new Member(
        id, name, role, location, parents, configuredParents, isNowDrained, childLimit, state);
  }

  public Member withChildLimit(int newLimit) {
    return new Member(
        id, name, role, location, parents, configuredParents, isDrained, newLimit, state);
  }

  public Member withState(State newState) {
    return new Member(
        id, name, role, location, parents, configuredParents, isDrained, childLimit, newState);
  }

  @JsonIgnore
  public boolean isActive() {
    return state == State.ACTIVE;
  }

  public String describeState() {
    return "%s (%s %d at %s, zone %s, parents %s%s%s%s)"
        .formatted(
            name,
            role,
            id,
            location.formatAddress(),
            location.zone(),
            parents,
            isDrained ? ", drained" : "",
            childLimit == UNLIMITED ? "" : ", at most " + Math.max(0, childLimit) + " children",
            isActive() ? "" : ", " + state.name().toLowerCase(Locale.ROOT));
  }

  Member withConfiguredParents(List<String> newParents) {
    return new Member(
        id, name, role, location, newParents, newParents, isDrained, childLimit, state);
  }
}
