package org.bilbrook.server.node.topology;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;

/** One thread's link to each replica of the topology, learners included. */
public final class ReplicaLinks<T> {
  private final LiveTopology topology;
  private final String ownName;
  private final boolean includesLogged;
  private final Function<NodeConfig, T> factory;
  private final Consumer<T> closer;
  private final Map<String, T> linksByName = new LinkedHashMap<>();
  private List<T> links = List.of();
  private LiveTopology.State state;

  /** Creates the links to the replicas other than {@code ownName}. */
  public ReplicaLinks(
      LiveTopology topology, String ownName, Function<NodeConfig, T> factory, Consumer<T> closer) {
    this(topology, ownName, false, factory, closer);
  }

  /**
   * With {@code includesLogged}, it also links to the logged replicas while those of the cluster
   * file apply, because one of them may lead.
   */
  public ReplicaLinks(
      LiveTopology topology,
      String ownName,
      boolean includesLogged,
      Function<NodeConfig, T> factory,
      Consumer<T> closer) {
    this.includesLogged = includesLogged;
    this.topology = topology;
    this.ownName = ownName;
    this.factory = factory;
    this.closer = closer;
    state = topology.getState();
    followState();
  }

  /** Returns an immutable list, which only {@link #updateLinks} replaces. */
  public List<T> getLinks() {
    return links;
  }

  /** Follows the topology. Cheap enough to poll. */
  @SuppressWarnings("ReferenceEquality") // Each change replaces the instance.
  public void updateLinks() {
    if (state != topology.getState()) {
      state = topology.getState();
      followState();
    }
  }

  private void followState() {
    Map<String, T> previous = new LinkedHashMap<>(linksByName);
    linksByName.clear();
    List<NodeConfig> replicas = new ArrayList<>(state.cluster().getNodes(NodeRole.REPLICA));
    if (includesLogged) {
      replicas.addAll(state.topology().applyTo(topology.getFile()).getNodes(NodeRole.REPLICA));
    }
    for (NodeConfig replica : replicas) {
      if (!replica.name().equals(ownName) && !linksByName.containsKey(replica.name())) {
        T link = previous.remove(replica.name());
        linksByName.put(replica.name(), link == null ? factory.apply(replica) : link);
      }
    }
    links = List.copyOf(linksByName.values());
    previous.values().forEach(closer);
  }
}
