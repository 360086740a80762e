package org.bilbrook.server.node.topology;

import static org.bilbrook.server.node.topology.ForwardingTree.STRIPE_COUNT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.replica.health.SimulatedPlacement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForwardingTreeTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 6, 16, 41, 77, 200})
  void takesEachStripeFromTheLeaderOnceAndFromDifferentEdges(int edgeCount) {
    Topology topology = createTopology(edgeCount);
    var tree = new ForwardingTree(topology);
    List<String> names = listNames(topology);

    assertEquals(STRIPE_COUNT, countLeaderFlows(tree, names));
    for (String name : names) {
      List<String> parents =
          IntStream.range(0, STRIPE_COUNT)
              .mapToObj(stripe -> tree.getParent(name, stripe))
              .toList();
      assertEquals(STRIPE_COUNT, new HashSet<>(parents).size(), name);
      assertTrue(tree.listChildren(name).size() <= 6, name);
    }
  }

  @Test
  void reachesEveryOf77EdgesInFourHops() {
    Topology topology = createTopology(77);
    var tree = new ForwardingTree(topology);

    for (String name : listNames(topology)) {
      for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
        assertTrue(listAncestors(tree, name, stripe).size() <= 3, name);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 41, 77})
  void bypassesAnyThirdOfEdgesWithinBoundedLoad(int edgeCount) {
    Topology healthy = createTopology(edgeCount);
    var random = new Random(edgeCount);
    List<String> names = new ArrayList<>(listNames(healthy));
    for (int trial = 0; trial < 200; trial++) {
      Collections.shuffle(names, random);
      Set<String> failed = Set.copyOf(names.subList(0, edgeCount / 3));
      List<String> remaining = names.subList(edgeCount / 3, edgeCount);

      var tree = new ForwardingTree(limitEdges(healthy, failed, Member.FAILED));

      assertEquals(STRIPE_COUNT, countLeaderFlows(tree, remaining), failed::toString);
      for (String name : remaining) {
        assertTrue(tree.listChildren(name).size() <= 10, () -> name + " without " + failed);
        for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
          assertTrue(Collections.disjoint(failed, listAncestors(tree, name, stripe)));
        }
      }
    }
  }

  @Test
  void observesTheLimitOfEachEdgeAndMovesFewLinks() {
    Topology healthy = createTopology(77);
    var healthyTree = new ForwardingTree(healthy);
    List<String> names = listNames(healthy);
    for (String limited : names) {
      var tree = new ForwardingTree(limitEdges(healthy, Set.of(limited), 2));

      assertTrue(tree.listChildren(limited).size() <= 2, limited);
      assertFalse(tree.isRoot(limited), limited);
      int movedCount = 0;
      for (String name : names) {
        for (int stripe = 0; stripe < STRIPE_COUNT; stripe++) {
          movedCount +=
              Objects.equals(tree.getParent(name, stripe), healthyTree.getParent(name, stripe))
                  ? 0
                  : 1;
        }
      }
      assertTrue(movedCount <= 15, limited + " moves " + movedCount + " of 385 links");
    }
  }

  private static Topology createTopology(int edgeCount) {
    return SimulatedPlacement.createTopology(1, edgeCount).get();
  }

  private static Topology limitEdges(Topology topology, Set<String> names, int limit) {
    return topology.updateMembers(it -> names.contains(it.name()) ? it.withChildLimit(limit) : it);
  }

  private static List<String> listNames(Topology topology) {
    return topology.getMembers(NodeRole.RELAY).stream().map(Member::name).toList();
  }

  private static long countLeaderFlows(ForwardingTree tree, List<String> names) {
    return names.stream()
        .flatMapToInt(
            name -> IntStream.range(0, STRIPE_COUNT).filter(it -> tree.getParent(name, it) == null))
        .count();
  }

  private static Set<String> listAncestors(ForwardingTree tree, String name, int stripe) {
    Set<String> ancestors = new HashSet<>();
    for (String parent = tree.getParent(name, stripe);
        parent != null;
        parent = tree.getParent(parent, stripe)) {
      assertTrue(ancestors.add(parent), "cycle above " + name);
    }
    return ancestors;
  }
}
