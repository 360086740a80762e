package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.bilbrook.log.MemberRequest;
import org.bilbrook.server.node.admin.CertificateAuthority;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.MemberChanges;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.relay.TreeAgent.TreeStatus;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoggedTopologyTest {
  private ScriptedRun run;
  private MemberChanges changes;
  private int nextPort = 1000;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    run =
        new ScriptedRun(
            ClusterTemplate.create(directory, LocalTopology.createDefault().withRootRelays(3)),
            1,
            RunLimits.DEFAULTS);
    changes = new MemberChanges(run.cluster.config);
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
  void replicaThatWasCutOffDuringItsRemovalExits() throws IOException {
    addReplica("replica-4");
    ServiceHost removed = findService("replica-4");
    removed.expectedFailures = new HashSet<>();
    run.simulation.isolateHost(removed.name);
    completeRequest(new MemberRequest.Remove(removed.name, ""));
    run.runForMs(5000);
    assertEquals(Set.of(), removed.expectedFailures);

    run.simulation.healPartitions();
    run.runForMs(5000);

    assertEquals(Set.of("replica-4 has been removed from the cluster"), removed.expectedFailures);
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

  @Test
  void replacesEveryIngressAndEdgeRelayWithoutRefusalOrLateBatch() throws IOException {
    long startNs = run.simulation.getTimeNs();
    for (String name : List.of("ingress-1", "ingress-2", "relay-1", "relay-2")) {
      ServiceHost added = addService(name + "b", findService(name).config);
      assertEquals(List.of(), added.getContext().findUnmetConditions());
      commitChange(it -> changes.drainMember(it, name));
      runWithoutPause(3000);
      removeService(name);
      findService(name).crash();
    }

    assertTrue(run.cluster.checker.getLastDegradationTimeNs() < startNs);
    run.assertTrading();
    // Every remaining replica has the first cluster file.
    Topology expected = getTopology(run.findLeader());
    run.findLeader().crash();
    assertTrue(run.awaitTrading(5000));
    assertEquals(expected.members(), getTopology(run.findLeader()).members());
    run.assertPromisesKept();
  }

  @ParameterizedTest
  @ValueSource(strings = {"relay", "ingress"})
  void drainsLeavingNodeAgainOnceItsOnlyPeerReturns(String role) {
    String name = role + "-1";
    findService(role + "-2").setPaused(true);
    CompletableFuture<Boolean> result = submitChange(it -> changes.drainMember(it, name));
    run.runForMs(3000);
    assertTrue(result.getNow(false));
    run.assertTrading();

    findService(role + "-2").setPaused(false);
    run.runForMs(5000);

    assertEquals(Set.of(name), getTopology(run.findLeader()).findDrainedNames());
    run.assertTrading();
    run.assertPromisesKept();
  }

  @Test
  void replacesForwardingEdgeWithoutPause(@TempDir Path directory) throws IOException {
    LocalTopology topology =
        LocalTopology.createDefault()
            .withRelays(6, 2)
            .withSetting("release.edge_forwarding", "true");
    run = new ScriptedRun(ClusterTemplate.create(directory, topology), 1, RunLimits.DEFAULTS);
    changes = new MemberChanges(run.cluster.config);

    ServiceHost added = addService("relay-7", findService("relay-1").config);
    commitChange(it -> changes.drainMember(it, "relay-1"));
    runWithoutPause(3000);
    removeService("relay-1");
    findService("relay-1").crash();
    runWithoutPause(1000);

    assertEquals(List.of(), added.getContext().findUnmetConditions());
    run.assertTrading();
    run.assertPromisesKept();
  }

  @Test
  void replacesEveryReplicaThroughFiveWithContinuousMarketTime() throws IOException {
    long initialRefusalCount = countRefusals();
    addReplica("replica-4");
    removeReplica("replica-1", "replica-4");
    addReplica("replica-5");
    addReplica("replica-6");
    assertEquals(5, getTopology(run.findLeader()).listCoreNames().size());
    removeReplica("replica-2", "");
    removeReplica("replica-3", "");

    List<String> expectedNames = List.of("replica-4", "replica-5", "replica-6");
    assertEquals(expectedNames, getTopology(findService("ingress-1")).listCoreNames());
    assertEquals(initialRefusalCount, countRefusals());
    run.assertTrading();
    run.findLeader().crash();
    assertTrue(run.awaitTrading(5000));
    run.assertPromisesKept();
  }

  @Test
  void disconnectsRemovedRelayThatKeepsRunning() {
    ServiceHost root =
        findService(getTopology(run.findLeader()).findMember("relay-1").parents().getFirst());
    assertEquals(2, getChildCount(root));

    findService("relay-1").expectedFailures = new HashSet<>();
    var result = submitChange(it -> changes.removeMember(it, "relay-1"));
    run.runForMs(500);

    assertTrue(result.getNow(false));
    assertEquals(1, getChildCount(root));
    long nowNs = run.findLeader().monotonicClock.nanoTime();
    assertTrue(
        run.findLeader().getContext().getPeerTable().getDelayNs("relay-1", nowNs) > 300_000_000);
  }

  /** Adds and starts a node like {@code template}, whose file alone lists it. */
  private ServiceHost addService(String name, NodeConfig template) throws IOException {
    nextPort += 100;
    var node =
        new NodeConfig(
            name,
            template.role(),
            template.host(),
            template.host(),
            new NodePorts(nextPort),
            template.zone(),
            template.threadCount(),
            template.parents(),
            Path.of(name));
    commitChange(it -> changes.addMember(it, node));
    ClusterConfig file = run.findLeader().getContext().getTopology().getCluster();
    ServiceHost host =
        node.role() == NodeRole.REPLICA
            ? new ReplicaHost(run.cluster, file, file.getNode(name), 10_000)
            : new ServiceHost(run.cluster, file.getNode(name), 500_000);
    host.file = file;
    if (host instanceof ReplicaHost replica) {
      replica.log.setDisk(replica.log.createEmptyDisk());
      completeRequest(new MemberRequest.Add(replica.log.getMember()));
      run.cluster.replicas.add(replica);
    }
    new CertificateAuthority(new CertificateStore(host.file)).issueCertificate(name);
    host.start();
    run.cluster.services.add(host);
    run.cluster.hosts.add(host);
    runWithoutPause(3000);
    return host;
  }

  private void addReplica(String name) throws IOException {
    ServiceHost added = addService(name, findService("replica-1").config);
    assertEquals(List.of(), added.getContext().findUnmetConditions());
  }

  private void removeReplica(String name, String successorName) {
    ServiceHost removed = findService(name);
    removed.expectedFailures = new HashSet<>();
    completeRequest(new MemberRequest.Remove(name, successorName));
    runWithoutPause(600);
    assertEquals(Set.of(name + " has been removed from the cluster"), removed.expectedFailures);
    removed.crash();
  }

  private void completeRequest(MemberRequest request) {
    for (int attempt = 0; attempt < 50; attempt++) {
      if (run.findLeader().log.getLog().getConsensus().pollRequest(request).isEmpty()) {
        return;
      }
      runWithoutPause(100);
    }
    throw new AssertionError(request + " is not complete\n" + run.cluster.describeState());
  }

  private long countRefusals() {
    return run.cluster.gateways.stream().mapToLong(GatewayHost::getRefusalCount).sum();
  }

  private void removeService(String name) {
    findService(name).expectedFailures = new HashSet<>();
    commitChange(it -> changes.removeMember(it, name));
    runWithoutPause(500);
    assertEquals(
        Set.of(name + " has been removed from the cluster"), findService(name).expectedFailures);
  }

  private void commitChange(UnaryOperator<Topology> update) {
    CompletableFuture<Boolean> result = submitChange(update);
    runWithoutPause(100);
    assertTrue(result.getNow(false));
  }

  /** Requires an acknowledgement, and a batch for each participant, every 100 ms. */
  private void runWithoutPause(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      long startNs = run.simulation.getTimeNs();
      run.runForMs(100);
      assertTrue(
          run.cluster.gateways.stream().anyMatch(it -> it.getLastAcknowledgedTrueTimeNs() > startNs)
              && run.cluster.participants.stream()
                  .allMatch(it -> it.getLastOnTimeTrueTimeNs() > startNs),
          run.cluster::describeState);
      assertTrue(
          run.cluster.services.stream()
              .filter(
                  it ->
                      it.isRunning()
                          && run.cluster.config.findNode(it.name) != null
                          && it.expectedFailures == null)
              .allMatch(
                  it -> it.getMarketClock().isSynchronized() && !it.getMarketClock().isDoubtful()),
          run.cluster::describeState);
    }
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
