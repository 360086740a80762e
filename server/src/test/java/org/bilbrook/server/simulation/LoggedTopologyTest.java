package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.relay.TreeAgent.TreeStatus;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedTopologyTest {
  private ScriptedRun run;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    run =
        new ScriptedRun(
            ClusterTemplate.create(directory, LocalTopology.createDefault().withRootRelays(3)),
            1,
            RunLimits.DEFAULTS);
  }

  @Test
  void relayFollowsReassignedParentsWhileMarketTrades() {
    List<String> parents = getTopology(run.findLeader()).findMember("relay-1").parents();
    String rootName = parents.getFirst();
    assertEquals(2, getChildCount(findService(rootName)));

    // The root becomes a child of another root, so the leader's stripe takes one more hop.
    CompletableFuture<Boolean> result =
        submitChange(it -> it.updateMember(rootName, m -> m.withParents(List.of(parents.get(1)))));
    run.runForMs(1000);

    assertTrue(result.getNow(false));
    assertEquals(3, getChildCount(findService(parents.get(1))));
    run.cluster.services.forEach(
        it -> assertEquals(getTopology(run.findLeader()), getTopology(it)));
    run.assertTrading();
    run.assertPromisesKept();
  }

  @Test
  void keepsChangeAcrossRestartOfAllNodes() {
    String rootName = getTopology(run.findLeader()).findMember("relay-1").parents().getFirst();
    String parentName = getTopology(run.findLeader()).findMember("relay-1").parents().getLast();
    var result =
        submitChange(it -> it.updateMember(rootName, m -> m.withParents(List.of(parentName))));
    run.runForMs(200);
    assertTrue(result.getNow(false));
    Topology expected = getTopology(run.findLeader());

    run.cluster.services.forEach(ServiceHost::crash);
    run.cluster.services.forEach(ServiceHost::start);
    run.runForMs(5000);

    assertEquals(List.of(parentName), expected.findMember(rootName).parents());
    run.cluster.services.forEach(it -> assertEquals(expected, getTopology(it)));
  }

  @Test
  void newLeaderKeepsDrainOfSlowIngress() {
    List<String> replicaNames = run.cluster.replicas.stream().map(it -> it.name).toList();
    run.simulation.impairLinks("ingress-1", replicaNames, 20_000_000, Long.MAX_VALUE);
    run.runForMs(1500);
    Topology expected = getTopology(run.findLeader());
    assertEquals(Set.of("ingress-1"), expected.findDrainedNames());

    run.findLeader().crash();
    run.runForMs(3000);

    assertEquals(expected, getTopology(run.findLeader()));
    run.assertTrading();
  }

  @Test
  void refusesInvalidChangeAndChangeOnFollower() {
    Topology expected = getTopology(run.findLeader());
    ReplicaHost follower =
        run.cluster.replicas.stream().filter(it -> !it.isLeader()).findAny().orElseThrow();

    var invalid =
        submitChange(it -> it.updateMember("relay-1", m -> m.withParents(List.of("relay-1"))));
    var misplaced = follower.getContext().getTopology().submitChange(it -> it.withVersion(9));
    run.runForMs(200);

    assertTrue(invalid.isCompletedExceptionally());
    assertFalse(misplaced.getNow(true));
    assertEquals(expected, getTopology(run.findLeader()));
    run.assertTrading();
  }

  private CompletableFuture<Boolean> submitChange(UnaryOperator<Topology> update) {
    return run.findLeader().getContext().getTopology().submitChange(update);
  }

  private ServiceHost findService(String name) {
    return run.cluster.services.stream().filter(it -> it.name.equals(name)).findAny().orElseThrow();
  }

  private static Topology getTopology(ServiceHost host) {
    return host.getContext().getTopology().get();
  }

  private static int getChildCount(ServiceHost relay) {
    return relay.getContext().collectStatus().stream()
        .filter(TreeStatus.class::isInstance)
        .mapToInt(status -> ((TreeStatus) status).childCount())
        .sum();
  }
}
