package org.bilbrook.server.node.topology;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.bilbrook.server.node.config.NodeRole;
import org.jspecify.annotations.Nullable;

/**
 * Each edge relay's parent for each stripe, with {@code release.edge_forwarding}. An edge forwards
 * one stripe, and is a leaf of the other stripes' trees.
 *
 * <p>Every node computes it from the topology, so this algorithm is part of the node protocol. The
 * {@link Member#childLimit} of an edge changes only the links near that edge. See
 * journal/edge-forwarding.md.
 */
public final class ForwardingTree {
  /** Four data stripes and their parity. */
  public static final int STRIPE_COUNT = 5;

  /** A stripe whose forwarders would have more children takes a forwarder from another stripe. */
  private static final int MAX_MEAN_CHILD_COUNT = 7;

  private static final int LEADER = -1;

  private final List<Member> edges;
  private final List<String> names;

  /** For each edge, the stripe that it forwards. */
  private final int[] stripeIndexes;

  /** For each stripe and edge, the index of the parent, or {@link #LEADER}. */
  private final int[][] parentIndexes;

  public ForwardingTree(Topology topology) {
    edges = topology.getMembers(NodeRole.RELAY);
    names = edges.stream().map(Member::name).toList();
    stripeIndexes = IntStream.range(0, edges.size()).map(edge -> edge % STRIPE_COUNT).toArray();
    parentIndexes = new int[STRIPE_COUNT][edges.size()];
    List<List<Integer>> orders = orderEdges();
    moveForwarders(orders);
    for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
      assignParents(stripe, orders.get(stripe));
    }
  }

  /** Returns the parent of {@code edgeName} for a stripe, or null if that is the leader. */
  public @Nullable String getParent(String edgeName, int stripeIndex) {
    int parent = parentIndexes[stripeIndex][names.indexOf(edgeName)];
    return parent == LEADER ? null : names.get(parent);
  }

  /** Returns whether {@code edgeName} takes a stripe from the leader. */
  public boolean isRoot(String edgeName) {
    return IntStream.range(0, STRIPE_COUNT).anyMatch(stripe -> getParent(edgeName, stripe) == null);
  }

  /** Returns the children of {@code edgeName} that have not failed. */
  public List<String> listChildren(String edgeName) {
    int parent = names.indexOf(edgeName);
    return IntStream.range(0, edges.size())
        .filter(edge -> parentIndexes[stripeIndexes[parent]][edge] == parent && getLoad(edge) > 0)
        .mapToObj(names::get)
        .toList();
  }

  /**
   * Returns each stripe's edges in breadth-first order, without regard to limits: its forwarders,
   * and then its leaves, starting with those that are deepest in the other stripes.
   */
  private List<List<Integer>> orderEdges() {
    int[] depthSums = new int[edges.size()];
    for (int edge = 0; edge < edges.size(); edge++) {
      depthSums[edge] = computeDepth(stripeIndexes[edge], edge / STRIPE_COUNT);
    }
    List<List<Integer>> orders = new ArrayList<>();
    for (int index = 0; index < STRIPE_COUNT; index++) {
      int stripe = index;
      List<Integer> order = new ArrayList<>(IntStream.range(0, edges.size()).boxed().toList());
      order.sort(
          Comparator.comparingInt(
              edge -> stripeIndexes[edge] == stripe ? Integer.MIN_VALUE : -depthSums[edge]));
      for (int position = countInnerPositions(stripe); position < order.size(); position++) {
        depthSums[order.get(position)] += computeDepth(stripe, position);
      }
      orders.add(order);
    }
    return orders;
  }

  /** Replaces failed forwarders of the stripes that have too few, from those that have most. */
  private void moveForwarders(List<List<Integer>> orders) {
    int totalLoad = IntStream.range(0, edges.size()).map(this::getLoad).sum();
    Comparator<Integer> byCount = Comparator.comparingInt(stripe -> listForwarders(stripe).size());
    List<Integer> stripes = IntStream.range(0, STRIPE_COUNT).boxed().toList();
    while (true) {
      int target = Collections.min(stripes, byCount);
      int forwarderCount = listForwarders(target).size();
      List<Integer> donors = listForwarders(Collections.max(stripes, byCount));
      if (donors.size() < forwarderCount + 2
          || forwarderCount * MAX_MEAN_CHILD_COUNT >= totalLoad) {
        return;
      }
      stripeIndexes[donors.getLast()] = target;
      List<Integer> order = orders.get(target);
      for (int position = 0; position < countInnerPositions(target); position++) {
        if (getLimit(target, order.get(position)) == 0) {
          Collections.swap(order, position, order.indexOf(donors.getLast()));
          break;
        }
      }
    }
  }

  /** A parent always precedes its child in {@code order}, which excludes cycles. */
  private void assignParents(int stripe, List<Integer> order) {
    demoteLimitedEdges(stripe, order);
    int[] parents = parentIndexes[stripe];
    int[] loads = new int[edges.size()];
    Arrays.fill(parents, LEADER);
    for (int position = 1; position < order.size(); position++) {
      int parentPosition = findParentPosition(stripe, position);
      int parent = parentPosition == LEADER ? LEADER : order.get(parentPosition);
      if (parent != LEADER && loads[parent] < getLimit(stripe, parent)) {
        parents[order.get(position)] = parent;
        loads[parent] += getLoad(order.get(position));
      }
    }
    // If all forwarders are at their limits, exceeding one is better than loading the leader.
    Comparator<Integer> byLoad =
        Comparator.comparing((Integer edge) -> loads[edge] >= getLimit(stripe, edge))
            .thenComparingInt(edge -> loads[edge]);
    for (int position = 1; position < order.size(); position++) {
      int child = order.get(position);
      if (parents[child] == LEADER) {
        order.subList(0, position).stream()
            .filter(edge -> getLimit(stripe, edge) > 0)
            .min(byLoad)
            .ifPresent(
                parent -> {
                  parents[child] = parent;
                  loads[parent] += getLoad(child);
                });
      }
    }
  }

  /** Swaps each limited edge that is a root or has forwarders as children with a deeper one. */
  private void demoteLimitedEdges(int stripe, List<Integer> order) {
    int innerCount = countInnerPositions(stripe);
    int lastUpperPosition = innerCount < 2 ? 0 : findParentPosition(stripe, innerCount - 1);
    for (int position = 0; position <= lastUpperPosition; position++) {
      int best = position;
      for (int other = innerCount - 1; other > position; other--) {
        if (getLimit(stripe, order.get(other)) > getLimit(stripe, order.get(best))) {
          best = other;
        }
      }
      Collections.swap(order, position, best);
    }
  }

  /** The inner positions share the children evenly, and the first ones take the remainder. */
  private int findParentPosition(int stripe, int position) {
    int innerCount = countInnerPositions(stripe);
    if (position == 0 || innerCount == 0) {
      return LEADER;
    }
    int childCount = (edges.size() - 1) / innerCount;
    int remainder = (edges.size() - 1) % innerCount;
    return position <= remainder * (childCount + 1)
        ? (position - 1) / (childCount + 1)
        : (position - 1 - remainder) / childCount;
  }

  private int computeDepth(int stripe, int position) {
    return position == LEADER ? 0 : 1 + computeDepth(stripe, findParentPosition(stripe, position));
  }

  private int countInnerPositions(int stripe) {
    return Math.ceilDiv(edges.size() - stripe, STRIPE_COUNT);
  }

  private List<Integer> listForwarders(int stripe) {
    return IntStream.range(0, edges.size()).filter(it -> getLimit(stripe, it) > 0).boxed().toList();
  }

  private int getLimit(int stripe, int edge) {
    return stripeIndexes[edge] == stripe ? Math.max(0, edges.get(edge).childLimit()) : 0;
  }

  /** A failed edge keeps parents for its return, but takes none of their uplink. */
  private int getLoad(int edge) {
    return edges.get(edge).childLimit() == Member.FAILED ? 0 : 1;
  }
}
