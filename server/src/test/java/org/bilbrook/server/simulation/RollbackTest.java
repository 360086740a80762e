package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.storage.CommitCheckpoint;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.RegistryHolder;
import org.bilbrook.server.node.admin.RegistryPublisher;
import org.bilbrook.server.node.admin.RegistrySubscriber;
import org.bilbrook.server.node.admin.TestRegistries;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.ExpectedFailure;
import org.bilbrook.transport.MemoryDisk;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An ingress's disk reveals a rollback of every replica, and blocks no other start. */
class RollbackTest {
  private ScriptedRun run;
  private SimulatedCluster cluster;
  private List<ServiceHost> ingresses;
  private List<MemoryDisk> oldDisks;
  private long initialEpoch;

  /** Copies the stopped replicas' disks, so that a start on the copies repeats the lost term. */
  @BeforeEach
  void tradeAfterCopyOfDisks(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
    cluster = run.cluster;
    ingresses =
        cluster.services.stream().filter(it -> it.config.role() == NodeRole.INGRESS).toList();
    initialEpoch = run.findLeader().log.getLog().getEpoch();
    cluster.services.forEach(SimulatedHost::crash);
    oldDisks = cluster.replicas.stream().map(it -> it.log.getDisk().createCopy()).toList();
    cluster.services.forEach(SimulatedHost::start);
    long sequence = cluster.checker.getLastSequence();
    run.runForMs(2500);
    assertTrue(cluster.checker.getLastSequence() > sequence);
    cluster.hosts.forEach(SimulatedHost::crash);
  }

  @Test
  void rolledBackReplicasLeadOnlyAfterForcedRecovery() {
    rollBackReplicas();
    cluster.services.forEach(SimulatedHost::start);
    assertOnlyForcedRecoveryElectsLeader();

    // The ingresses have since stored a commit of the new epoch.
    cluster.hosts.forEach(SimulatedHost::crash);
    rollBackReplicas();
    cluster.services.forEach(SimulatedHost::start);
    assertNoLeader();
  }

  @Test
  void lateIngressStopsLogThatHasGrownPastItsCommit() {
    ServiceHost lateIngress = ingresses.getLast();
    long lostIndex = CommitCheckpoint.loadCheckpoints(lateIngress.dataDisk).getLast().index();
    ingresses.getFirst().dataDisk.deleteFile("commit");
    rollBackReplicas();
    cluster.services.stream().filter(it -> !it.equals(lateIngress)).forEach(SimulatedHost::start);
    cluster.gateways.forEach(SimulatedHost::start);
    run.runForMs(5000);
    assertTrue(run.findLeader().log.getLog().getStatus().commitIndex() > lostIndex);

    lateIngress.start();

    run.runForMs(500);
    assertEquals(
        lostIndex, CommitCheckpoint.loadCheckpoints(lateIngress.dataDisk).getLast().index());
    assertOnlyForcedRecoveryElectsLeader();
  }

  @Test
  void lateIngressStopsReplicasThatRestartedFromLaterSnapshots() {
    ServiceHost lateIngress = ingresses.getLast();
    long lostIndex = CommitCheckpoint.loadCheckpoints(lateIngress.dataDisk).getLast().index();
    ingresses.getFirst().dataDisk.deleteFile("commit");
    rollBackReplicas();
    cluster.hosts.stream().filter(it -> !it.equals(lateIngress)).forEach(SimulatedHost::start);
    runUntilSnapshotsExceed(lostIndex);
    cluster.hosts.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::crash);

    cluster.services.forEach(SimulatedHost::start);

    run.runForMs(1500);
    assertOnlyForcedRecoveryElectsLeader();
  }

  /** The rollback may have undone a revocation. */
  @Test
  void relayServesNoFeedAfterLateIngressRevealsRollback() {
    rollBackReplicas();
    cluster.services.stream().filter(it -> !ingresses.contains(it)).forEach(SimulatedHost::start);
    startRegistryDistribution();
    run.runForMs(3000);
    ingresses.forEach(SimulatedHost::start);
    run.runForMs(1500);
    assertNoLeader();
    var participant = new ParticipantHost(cluster, 0);

    participant.start();
    run.runForMs(3000);

    assertTrue(cluster.registry.hasLostCommit());
    assertEquals(1, participant.getNextSequence());
  }

  @Test
  void relayEndsOpenSessionAtReportedLoss() {
    cluster.services.forEach(SimulatedHost::start);
    cluster.gateways.forEach(SimulatedHost::start);
    var participant = new ParticipantHost(cluster, 0);
    participant.start();
    run.runForMs(4000);
    assertTrue(participant.getNextSequence() > 1);

    cluster.registry = TestRegistries.withLostCommit(cluster.registry);
    run.runForMs(200);
    long nextSequence = participant.getNextSequence();
    run.runForMs(500);

    assertTrue(cluster.checker.getLastSequence() > nextSequence);
    assertEquals(nextSequence, participant.getNextSequence());
  }

  @Test
  void clusterTradesAfterRestartAndFailoverWithIngressDown() {
    cluster.hosts.stream()
        .filter(it -> !it.equals(ingresses.getLast()))
        .forEach(SimulatedHost::start);
    startRegistryDistribution();
    run.runForMs(5000);
    run.assertTrading();

    run.findLeader().crash();

    for (int step = 0; step < 300; step++) {
      run.runForMs(10);
      assertFalse(cluster.registry.hasLostCommit());
    }
    run.assertTrading();
  }

  @Test
  void lateIngressJoinsReplicasThatLostNothing() {
    ServiceHost lateIngress = ingresses.getLast();
    long storedIndex = CommitCheckpoint.loadCheckpoints(lateIngress.dataDisk).getLast().index();
    cluster.hosts.stream().filter(it -> !it.equals(lateIngress)).forEach(SimulatedHost::start);
    runUntilSnapshotsExceed(storedIndex);
    cluster.hosts.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::crash);

    cluster.hosts.forEach(SimulatedHost::start);

    run.runForMs(4000);
    run.assertTrading();
    assertEquals(initialEpoch, run.findLeader().log.getLog().getEpoch());
  }

  @Test
  void completeCopyOfEarlierEpochLeadsOnlyAfterForcedRecovery() {
    oldDisks = cluster.replicas.stream().map(it -> it.log.getDisk().createCopy()).toList();
    restoreOldDisk();
    assertNewEpochIsStored();
    cluster.hosts.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::crash);

    rollBackReplicas();
    cluster.services.forEach(SimulatedHost::start);

    assertOnlyForcedRecoveryElectsLeader();
  }

  @Test
  void runningIngressRevealsCompleteCopyOfEarlierEpoch() {
    oldDisks = cluster.replicas.stream().map(it -> it.log.getDisk().createCopy()).toList();
    restoreOldDisk();
    assertNewEpochIsStored();
    cluster.replicas.forEach(SimulatedHost::crash);

    rollBackReplicas();
    cluster.replicas.forEach(SimulatedHost::start);

    run.runForMs(1500);
    assertNoLeader();
  }

  @Test
  @ExpectedFailure("journal/bug-stale-ingress-confirms-rollback.md")
  void keptSequenceIncludesTermsThatRevealingIngressMissed() {
    ServiceHost staleIngress = ingresses.getLast();
    long staleSequence = cluster.checker.getLastSequence();
    cluster.hosts.stream().filter(it -> !it.equals(staleIngress)).forEach(SimulatedHost::start);
    run.runForMs(5000);
    long acknowledgedSequence = cluster.checker.getLastSequence();
    assertTrue(acknowledgedSequence > staleSequence);
    cluster.hosts.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::crash);
    oldDisks = cluster.replicas.stream().map(it -> it.log.getDisk().createCopy()).toList();
    cluster.haltsAfterRestore = true;
    restoreOldDisk();
    ingresses.getFirst().crash();
    run.runForMs(3000);
    cluster.hosts.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::crash);

    rollBackReplicas();
    cluster.services.forEach(SimulatedHost::start);
    assertOnlyForcedRecoveryElectsLeader();

    JsonNode status = AdminJson.MAPPER.valueToTree(run.findLeader().getContext().collectStatus());
    long keptSequence = status.findValue("kept_sequence").asLong();
    assertTrue(keptSequence >= acknowledgedSequence, keptSequence + " < " + acknowledgedSequence);
  }

  @Test
  void restoredBackupStarts() {
    restoreOldDisk();

    assertNewEpochIsStored();
  }

  @Test
  void newClusterStartsBesideUsedIngressDirectories() {
    cluster.replicas.forEach(it -> it.log.setDisk(it.log.createNewLogDisk()));
    cluster.services.forEach(SimulatedHost::start);

    assertNewEpochIsStored();
  }

  @Test
  void clusterTradesAfterPowerLossWithUnusableIngressDisks() {
    cluster.replicas.forEach(it -> it.log.getDisk().cutPower());
    ingresses.getFirst().dataDisk.setFailing(true);
    ingresses.getLast().dataDisk.flipBit("commit", 20);
    cluster.hosts.forEach(SimulatedHost::start);

    run.runForMs(4000);

    run.assertTrading();
    assertEquals(initialEpoch, run.findLeader().log.getLog().getEpoch());
  }

  /**
   * Gives every node the registry state that a subscriber receives, with the simulation's firms.
   */
  private void startRegistryDistribution() {
    for (ReplicaHost replica : cluster.replicas) {
      SimulatedNetwork network = replica.createNetwork();
      var publisher =
          new RegistryPublisher(replica.getSequencer(), new RegistryHolder(), network.getClock());
      network.listen(
          replica.config.getBindAddress(replica.config.ports().getAdminPort()),
          Security.PLAIN,
          _ -> publisher);
      network.addAgent(publisher);
    }
    var holder = new RegistryHolder();
    SimulatedNetwork network = run.simulation.createNetwork("subscriber");
    network.addAgent(
        new RegistrySubscriber(
            network,
            cluster.config.getNodes(NodeRole.REPLICA),
            _ -> Security.PLAIN,
            holder,
            () -> 1));
    network.addAgent(
        new Agent() {
          private FirmRegistry appliedRegistry;

          @Override
          public int doWork() {
            if (!holder.get().equals(appliedRegistry)) {
              appliedRegistry = holder.get();
              cluster.registry =
                  TestRegistries.withFirms(appliedRegistry, cluster.registry.getFirms());
            }
            return 0;
          }

          @Override
          public String roleName() {
            return "registry-copier";
          }
        });
  }

  private void restoreOldDisk() {
    for (ReplicaHost replica : cluster.replicas) {
      replica.log.setDisk(replica.log.createEmptyDisk());
      new LogCopier(oldDisks.getFirst(), replica.log.getDisk(), cluster.limits.segmentLength())
          .copyLog();
    }
    cluster.services.forEach(SimulatedHost::start);
  }

  private void runUntilSnapshotsExceed(long index) {
    for (int elapsedMs = 0;
        cluster.replicas.stream()
            .anyMatch(it -> it.log.getLog().getStatus().snapshotIndex() <= index);
        elapsedMs += 500) {
      assertTrue(elapsedMs < 60_000, "no snapshot beyond index " + index);
      run.runForMs(500);
    }
  }

  private void rollBackReplicas() {
    for (int index = 0; index < oldDisks.size(); index++) {
      cluster.replicas.get(index).log.setDisk(oldDisks.get(index).createCopy());
    }
  }

  private void assertNoLeader() {
    for (int step = 0; step < 100; step++) {
      run.runForMs(20);
      assertFalse(cluster.replicas.stream().anyMatch(ReplicaHost::isLeader));
    }
    for (ReplicaHost replica : cluster.replicas) {
      LogStatus status = replica.log.getLog().getStatus();
      assertTrue(status.detail().contains("bilbrook log recover"), status.detail());
      assertTrue(status.observedIndex() > status.lastIndex(), status::toString);
    }
  }

  private void assertOnlyForcedRecoveryElectsLeader() {
    assertNoLeader();
    cluster.replicas.forEach(it -> it.log.getLog().getConsensus().forceRecovery(77));
    assertNewEpochIsStored();
  }

  private void assertNewEpochIsStored() {
    cluster.gateways.stream().filter(it -> !it.isRunning()).forEach(SimulatedHost::start);
    run.runForMs(3000);
    long epoch = run.findLeader().log.getLog().getEpoch();
    assertNotEquals(initialEpoch, epoch);
    assertEquals(
        epoch, CommitCheckpoint.loadCheckpoints(ingresses.getLast().dataDisk).getLast().epoch());
  }
}
