package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.TestRegistries;
import org.bilbrook.server.node.admin.TopologySubscriber;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.Announcement;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.MemberChanges;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.WitnessFile;
import org.bilbrook.transport.ExpectedFailure;
import org.bilbrook.transport.MemoryDisk;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Evidence holds whatever has changed since the copy, and a copy of the cluster gives none. */
class ChangedClusterRollbackTest {
  private ScriptedRun run;
  private SimulatedCluster cluster;
  private GatewayHost gateway;
  private List<MemoryDisk> oldDisks;

  @BeforeEach
  void copyDisks(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
    cluster = run.cluster;
    gateway = cluster.gateways.getFirst();
    oldDisks = copyReplicaDisks();
  }

  @ParameterizedTest
  @ValueSource(strings = {"token", "role", "gateway"})
  void receiptRevealsRollbackThatErasedCredentials(String erasedPart) {
    run.runForMs(500);
    stopCluster();
    eraseEvidenceExcept(gateway);
    List<Firm> firms = new ArrayList<>(cluster.registry.getFirms());
    firms.set(
        0,
        new Firm(
            0,
            "firm-0",
            FirmRegistry.hashToken(erasedPart.equals("token") ? "previous" : "token-0"),
            Set.of(erasedPart.equals("role") ? FirmRole.PARTICIPANT : FirmRole.GATEWAY),
            List.of(erasedPart.equals("gateway") ? 99 : 0)));
    cluster.registry = new FirmRegistry(1, firms);
    setReplicaDisks(oldDisks);
    startServices();

    gateway.start();

    assertLossIsReported();
    assertEquals(GatewayState.CONNECTING, gateway.getClient().getState());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeAddedAfterCopyRevealsRollback(boolean isRestoredFirst) {
    if (isRestoredFirst) {
      restoreBackup(oldDisks.getFirst());
    }
    ServiceHost added = addRelay();
    stopCluster();
    eraseEvidenceExcept(added);
    setReplicaDisks(oldDisks);

    startServices();

    assertLossIsReported();
    assertFalse(added.getContext().subscribedRegistry.get().isLoaded());
  }

  @Test
  void nodeAddedAfterCopyRevealsRollbackToFollower() {
    ServiceHost added = addRelay();
    stopCluster();
    eraseEvidenceExcept(added);
    setReplicaDisks(oldDisks);
    cluster.services.remove(added);
    startServices();
    String leaderName = run.findLeader().name;
    added.file =
        added.file.withNodes(
            added.file.getNodes().stream()
                .map(
                    it ->
                        it.name().equals(leaderName)
                            ? copyNode(it, leaderName, it.ports().basePort() + 1000)
                            : it)
                .toList());

    added.start();

    assertLossIsReported();
  }

  /** The restore erases the node's addition, and so would have erased its removal. */
  @Test
  void nonMemberThatNeverSawEpochStopsNothing() {
    ServiceHost added = addRelay();
    Lineage seen = added.getContext().getWitnessStore().getLineages().getLast();
    restoreBackup(oldDisks.getFirst());
    long term = run.getTerm();

    long epoch = run.findLeader().log.getLog().getEpoch();
    added.getContext().getWitnessStore().recordCommit(seen.withLeadership(epoch, 5).withEnd(1, 1));
    run.runForMs(3000);

    assertEquals(term, run.getTerm());
  }

  @Test
  void receiptRevealsPreviousEpochAfterReplicaHasMoved() {
    restoreBackup(oldDisks.getFirst());
    assertGatewayTrades();
    moveNodes(it -> it.name().equals("replica-3"), 1000);
    eraseEvidenceExcept(gateway);
    setReplicaDisks(oldDisks);
    startServices();

    gateway.start();

    assertLossIsReported();
  }

  /** The leader of the new epoch finds none of its addresses in the backup. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessRevealsPreviousEpochAfterRestoreOfBackupFromBeforeMove(boolean isGateway) {
    MemoryDisk backup = oldDisks.getFirst();
    moveNodes(it -> it.role() == NodeRole.REPLICA, 1000);
    startServices();
    stopCluster();
    oldDisks = copyReplicaDisks();
    restoreBackup(backup);
    assertGatewayTrades();
    stopCluster();
    eraseEvidenceExcept(isGateway ? gateway : cluster.services.getLast());
    setReplicaDisks(oldDisks);
    startServices();

    gateway.start();

    assertLossIsReported();
  }

  /** The two epochs have different sites, but run at the same addresses. */
  @ParameterizedTest
  @ValueSource(strings = {"relay", "new relay", "gateway"})
  void witnessRevealsPreviousEpochAtAddressesOfRestore(String witnessKind) {
    moveNodes(it -> it.role() == NodeRole.REPLICA, 1000);
    if (witnessKind.equals("new relay")) {
      eraseEvidenceExcept(gateway);
    }
    restoreBackup(oldDisks.getFirst());
    assertGatewayTrades();
    stopCluster();
    eraseEvidenceExcept(witnessKind.equals("gateway") ? gateway : cluster.services.getLast());
    setReplicaDisks(oldDisks);
    startServices();

    gateway.start();

    assertLossIsReported();
  }

  /** The witnesses of the drill have clones of the original's files, and then return to it. */
  @Test
  void witnessesOfRestoreAtOtherAddressesStopNothing() {
    long epoch = run.findLeader().log.getLog().getEpoch();
    stopCluster();
    oldDisks = copyReplicaDisks();
    moveNodes(it -> it.role() == NodeRole.REPLICA, 1000);
    restoreBackup(oldDisks.getFirst());
    assertGatewayTrades();
    assertNotEquals(epoch, run.findLeader().log.getLog().getEpoch());

    moveNodes(it -> it.role() == NodeRole.REPLICA, -1000);
    setReplicaDisks(oldDisks);
    startServices();

    assertGatewayTrades();
    assertEquals(epoch, run.findLeader().log.getLog().getEpoch());
  }

  @Test
  @ExpectedFailure("journal/bugs/drill-on-former-hosts.md")
  void receiptOfDrillOnFormerHostsStopsNothing() {
    MemoryDisk backup = oldDisks.getFirst();
    moveNodes(it -> it.role() == NodeRole.REPLICA, 1000);
    startServices();
    moveNodes(it -> it.role() == NodeRole.REPLICA, -1000);
    oldDisks = copyReplicaDisks();
    eraseEvidenceExcept(gateway);
    restoreBackup(backup);
    assertGatewayTrades();

    moveNodes(it -> it.role() == NodeRole.REPLICA, 1000);
    eraseEvidenceExcept(gateway);
    setReplicaDisks(oldDisks);
    startServices();

    assertGatewayTrades();
  }

  @Test
  void restoreAtOtherAddressesUsesNoAddressOfBackup() {
    ServiceHost unlisted = addRelay();
    MemoryDisk backup = copyReplicaDisks().getFirst();
    List<NodeConfig> originalNodes = cluster.services.stream().map(it -> it.config).toList();
    ServiceHost unchanged = cluster.services.get(cluster.replicas.size() + 1);
    moveNodes(it -> !it.equals(unchanged.config), 2000);
    cluster.services.removeAll(List.of(unlisted, unchanged));
    List<String> dialedNames = new ArrayList<>();
    for (NodeConfig node : originalNodes) {
      run.simulation
          .createNetwork("original-" + node.name())
          .listen(
              node.getBindAddress(node.ports().getAdminPort()),
              Security.PLAIN,
              connection -> {
                dialedNames.add(node.name());
                connection.close("the test only counts connections");
                return (_, _, _, _, _) -> {};
              });
    }
    restoreBackup(backup);
    // A restart applies the topologies of the backup again.
    stopCluster();
    startServices();

    assertEquals(List.of(), dialedNames);
    for (ServiceHost service : cluster.services) {
      Topology topology = service.getContext().getTopology().get();
      assertFalse(topology.findMember(unlisted.name).location().isKnown());
      assertFalse(topology.findMember(unchanged.name).location().isKnown());
    }
  }

  /** The third replica belongs to a drill, and is the first to answer the starting relay. */
  @Test
  void startingNodeFollowsEpochOfMostReplicas() {
    long epoch = run.findLeader().log.getLog().getEpoch();
    restoreBackup(oldDisks.getFirst());
    stopCluster();
    oldDisks = List.of(oldDisks.get(0), oldDisks.get(1), copyReplicaDisks().get(2));
    setReplicaDisks(oldDisks);
    eraseEvidenceExcept(gateway);
    cluster.replicas.forEach(SimulatedHost::start);
    run.runForMs(3000);
    ServiceHost relay = cluster.services.getLast();
    run.simulation.impairLinks(
        relay.name, List.of("replica-1", "replica-2"), 20_000_000, Long.MAX_VALUE);

    relay.start();

    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs++) {
      run.runForMs(1);
      long followedEpoch = relay.getContext().getTopology().getState().epoch();
      assertTrue(followedEpoch == 0 || followedEpoch == epoch);
    }
    assertEquals(epoch, relay.getContext().getTopology().getState().epoch());
  }

  /** A relay of a drill reaches the leader while the relay with its name is down. */
  @Test
  void nodeOfAnotherEpochMovesNoMember() {
    ServiceHost relay = cluster.services.getLast();
    Topology topology = run.findLeader().getContext().getTopology().get();
    relay.crash();
    var drillTopology = new LiveTopology(cluster.config);
    drillTopology.adoptTopology(77, topology);
    SimulatedNetwork network = run.simulation.createNetwork(relay.name);

    network.addAgent(
        new TopologySubscriber(
            network,
            cluster.template.tlsMaterial(),
            drillTopology,
            relay.name,
            Announcement.fromConfig(1, copyNode(relay.config, relay.name, 1500)),
            () -> TestRegistries.withEpoch(cluster.registry, 77),
            Assertions::fail));
    run.runForMs(1500);

    assertEquals(
        topology.findMember(relay.name).location(),
        run.findLeader().getContext().getTopology().get().findMember(relay.name).location());
  }

  /** A replica of a drill reaches the leader before its restored log has an epoch. */
  @Test
  void restoredReplicaOfCopyNeitherMovesMemberNorAdoptsTopology() {
    ReplicaHost follower =
        cluster.replicas.stream().filter(it -> !it.isLeader()).findFirst().orElseThrow();
    Topology topology = run.findLeader().getContext().getTopology().get();
    follower.crash();
    var drillTopology = new LiveTopology(cluster.config);
    drillTopology.setLogEpochSource(() -> new Epoch(0, 1, false));
    SimulatedNetwork network = run.simulation.createNetwork(follower.name);

    network.addAgent(
        new TopologySubscriber(
            network,
            cluster.template.tlsMaterial(),
            drillTopology,
            follower.name,
            Announcement.fromConfig(1, copyNode(follower.config, follower.name, 1500)),
            () -> FirmRegistry.NOT_LOADED,
            Assertions::fail));
    run.runForMs(1500);
    Topology later = run.findLeader().getContext().getTopology().get();
    follower.start();
    run.runForMs(1500);

    assertEquals(
        topology.findMember(follower.name).location(), later.findMember(follower.name).location());
    assertEquals(0, drillTopology.getState().epoch());
    assertTrue(follower.isRunning());
  }

  /** The removed relay is still in the restarting replica's cluster file. */
  @Test
  void removedNodeStopsNothingWhileReplicaStarts() {
    ServiceHost removed = cluster.services.getLast();
    ReplicaHost follower =
        cluster.replicas.stream().filter(it -> !it.isLeader()).findFirst().orElseThrow();
    Lineage seen = removed.getContext().getWitnessStore().getLineages().getLast();
    removed.crash();
    var changes = new MemberChanges(cluster.config);
    var result =
        run.findLeader()
            .getContext()
            .getTopology()
            .submitChange(it -> changes.removeMember(it, removed.name));
    run.runForMs(500);
    assertTrue(result.getNow(false));
    follower.crash();

    follower.start();
    Lineage laterEpoch = seen.withLeadership(77, 5);
    for (int elapsedMs = 0; elapsedMs < 1000; elapsedMs++) {
      assertFalse(follower.getSequencer().verifyLineages(removed.name, List.of(seen, laterEpoch)));
      run.runForMs(1);
    }

    assertFalse(follower.log.getLog().isCommitLost());
  }

  private ServiceHost addRelay() {
    NodeConfig template = cluster.config.getNode("relay-1");
    NodeConfig node = copyNode(template, "relay-9", 1500);
    var changes = new MemberChanges(cluster.config);
    UnaryOperator<Topology> update = it -> changes.addMember(it, node);
    var result = run.findLeader().getContext().getTopology().submitChange(update);
    run.runForMs(100);
    assertTrue(result.getNow(false));
    var host = new ServiceHost(cluster, node, 500_000);
    host.file = run.findLeader().getContext().getTopology().getCluster();
    host.start();
    cluster.services.add(host);
    cluster.hosts.add(host);
    run.runForMs(2000);
    assertFalse(host.getContext().getWitnessStore().getLineages().isEmpty());
    return host;
  }

  /** Stops the cluster, and gives every host a file in which the selected nodes have moved. */
  private void moveNodes(Predicate<NodeConfig> isSelected, int portOffset) {
    stopCluster();
    ClusterConfig previous = cluster.replicas.getFirst().file;
    ClusterConfig file =
        previous.withNodes(
            previous.getNodes().stream()
                .map(
                    it ->
                        isSelected.test(it)
                            ? copyNode(it, it.name(), it.ports().basePort() + portOffset)
                            : it)
                .toList());
    for (ServiceHost service : cluster.services) {
      if (file.findNode(service.name) != null) {
        service.file = file;
        service.config = file.getNode(service.name);
      }
    }
  }

  private static NodeConfig copyNode(NodeConfig node, String name, int basePort) {
    return new NodeConfig(
        name,
        node.role(),
        node.host(),
        node.host(),
        new NodePorts(basePort),
        node.zone(),
        node.threadCount(),
        node.parents(),
        Path.of(name));
  }

  private void restoreBackup(MemoryDisk backup) {
    stopCluster();
    for (ReplicaHost replica : cluster.replicas) {
      replica.log.setDisk(replica.log.createEmptyDisk());
      new LogCopier(backup, replica.log.getDisk(), cluster.limits.segmentLength()).copyLog();
    }
    startServices();
  }

  private List<MemoryDisk> copyReplicaDisks() {
    return cluster.replicas.stream().map(it -> it.log.getDisk().createCopy()).toList();
  }

  private void setReplicaDisks(List<MemoryDisk> disks) {
    for (int index = 0; index < disks.size(); index++) {
      cluster.replicas.get(index).log.setDisk(disks.get(index).createCopy());
    }
  }

  private void eraseEvidenceExcept(SimulatedHost witness) {
    cluster.gateways.forEach(it -> it.keepsReceipt = it.equals(witness));
    cluster.services.stream()
        .filter(it -> !it.equals(witness))
        .forEach(it -> it.dataDisk.deleteFile(WitnessFile.FILE_NAME));
  }

  private void stopCluster() {
    cluster.hosts.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::crash);
  }

  private void startServices() {
    cluster.services.forEach(SimulatedHost::start);
    run.runForMs(3000);
  }

  private void assertGatewayTrades() {
    gateway.start();
    run.runForMs(1500);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(300);
    assertTrue(gateway.getLastAcknowledgedTrueTimeNs() > startNs, cluster::describeState);
  }

  private void assertLossIsReported() {
    run.runForMs(1000);
    for (ReplicaHost replica : cluster.replicas) {
      assertFalse(replica.isLeader(), replica.name);
      assertTrue(replica.log.getLog().isCommitLost(), replica.name);
    }
  }
}
