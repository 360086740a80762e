package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.TestRegistries;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.Receipt;
import org.bilbrook.server.node.witness.ReceiptKey;
import org.bilbrook.server.node.witness.WitnessFile;
import org.bilbrook.server.node.witness.WitnessStore;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Any witness reveals a rollback of every replica, and blocks no other start. */
class RollbackTest {
  private ScriptedRun run;
  private SimulatedCluster cluster;
  private List<ServiceHost> ingresses;
  private ServiceHost relay;
  private GatewayHost gateway;
  private List<MemoryDisk> oldDisks;
  private long initialEpoch;

  /** Copies the stopped replicas' disks, so that a start on the copies repeats the lost term. */
  @BeforeEach
  void tradeAfterCopyOfDisks(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
    cluster = run.cluster;
    ingresses =
        cluster.services.stream().filter(it -> it.config.role() == NodeRole.INGRESS).toList();
    relay = cluster.services.getLast();
    assertEquals(NodeRole.RELAY, relay.config.role());
    gateway = cluster.gateways.getFirst();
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
    long lostIndex = loadLastLineage(lateIngress).getLastIndex();
    eraseEvidenceExcept(List.of(lateIngress));
    rollBackReplicas();
    cluster.services.stream().filter(it -> !it.equals(lateIngress)).forEach(SimulatedHost::start);
    cluster.gateways.forEach(SimulatedHost::start);
    run.runForMs(5000);
    assertTrue(run.findLeader().log.getLog().getStatus().commitIndex() > lostIndex);

    lateIngress.start();

    run.runForMs(500);
    assertEquals(lostIndex, loadLineages(lateIngress).getFirst().getLastIndex());
    assertOnlyForcedRecoveryElectsLeader();
  }

  @Test
  void lateIngressStopsReplicasThatRestartedFromLaterSnapshots() {
    ServiceHost lateIngress = ingresses.getLast();
    long lostIndex = loadLastLineage(lateIngress).getLastIndex();
    eraseEvidenceExcept(List.of(lateIngress));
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
    eraseEvidenceExcept(ingresses);
    rollBackReplicas();
    cluster.services.stream().filter(it -> !ingresses.contains(it)).forEach(SimulatedHost::start);
    run.runForMs(3000);
    ingresses.forEach(SimulatedHost::start);
    run.runForMs(1500);
    assertNoLeader();
    var participant = new ParticipantHost(cluster, 0);

    participant.start();
    run.runForMs(3000);

    assertTrue(relay.getContext().subscribedRegistry.get().hasLostCommit());
    assertEquals(1, participant.getNextSequence());
  }

  @Test
  void relayThatSawLostCommitNeverLoadsOldRegistry() {
    eraseEvidenceExcept(List.of(relay));
    rollBackReplicas();
    cluster.hosts.stream().filter(it -> !it.equals(relay)).forEach(SimulatedHost::start);
    run.runForMs(5000);
    long commitIndex = run.findLeader().log.getLog().getStatus().commitIndex();
    assertTrue(commitIndex > loadLastLineage(relay).getLastIndex());

    relay.start();
    run.runForMs(500);

    assertNoLeader();
    assertFalse(relay.getContext().subscribedRegistry.get().isLoaded());
  }

  @Test
  void relaysThatStartBeforeIngressesServeNoFeed() {
    rollBackReplicas();
    cluster.services.stream().filter(it -> !ingresses.contains(it)).forEach(SimulatedHost::start);
    var participant = new ParticipantHost(cluster, 0);

    participant.start();
    run.runForMs(4000);

    assertEquals(1, participant.getNextSequence());
    assertNoLeader();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptAloneRevealsRollbackAndLimitsKeptSequence(boolean hasLogGrown) {
    eraseEvidenceExcept(List.of(gateway));
    rollBackReplicas();
    cluster.haltsAfterRestore = true;
    cluster.services.forEach(SimulatedHost::start);
    run.runForMs(3000);
    long copiedSequence = readLeaderStatus("committed_sequence");
    if (hasLogGrown) {
      cluster.gateways.stream().filter(it -> !it.equals(gateway)).forEach(SimulatedHost::start);
      run.runForMs(5000);
      assertTrue(readLeaderStatus("committed_sequence") > copiedSequence);
    }

    gateway.start();
    run.runForMs(500);

    assertNoLeader();
    assertEquals(GatewayState.CONNECTING, gateway.getClient().getState());
    // The ingress has stored the receipt, so the evidence outlasts the gateway and every process.
    cluster.hosts.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::crash);
    gateway.keepsReceipt = false;
    cluster.services.forEach(SimulatedHost::start);
    run.runForMs(500);
    assertOnlyForcedRecoveryElectsLeader();
    assertEquals(copiedSequence, readLeaderStatus("kept_sequence"));
  }

  @Test
  void receiptOfLaterEpochRevealsCompleteCopyOfEarlierEpoch() {
    oldDisks = cluster.replicas.stream().map(it -> it.log.getDisk().createCopy()).toList();
    restoreOldDisk();
    assertNewEpochIsStored();
    cluster.hosts.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::crash);
    eraseEvidenceExcept(List.of(gateway));

    rollBackReplicas();
    cluster.services.forEach(SimulatedHost::start);
    gateway.start();
    run.runForMs(4000);

    assertOnlyForcedRecoveryElectsLeader();
  }

  @Test
  void receiptsOfEndedAndAbandonedEpochsStopNothing() {
    String lostReceipt = gateway.getClient().getReceipt();
    restoreOldDisk();
    assertNewEpochIsStored();
    String abandonedReceipt = gateway.getClient().getReceipt();
    cluster.hosts.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::crash);
    restoreOldDisk();
    assertNewEpochIsStored();

    assertNotEquals(lostReceipt, abandonedReceipt);
    assertTradesAfterLogonWith(lostReceipt);
    assertTradesAfterLogonWith(abandonedReceipt);
  }

  @Test
  void replayedAndInventedReceiptsStopNothing() {
    String oldReceipt = gateway.getClient().getReceipt();
    cluster.hosts.forEach(SimulatedHost::start);
    run.runForMs(4000);
    Lineage invented = loadLastLineage(relay).withLeadership(initialEpoch, 5).withEnd(1, 1);

    assertTradesAfterLogonWith(oldReceipt);
    assertTradesAfterLogonWith(
        new ReceiptKey(new byte[ReceiptKey.LENGTH], 0).createReceipt(new Receipt(invented, 0)));
    gateway.crash();
    gateway.startWithReceipt(oldReceipt.substring(0, oldReceipt.length() - 32) + "A".repeat(32));
    run.runForMs(1000);

    assertEquals(GatewayState.REJECTED, gateway.getClient().getState());
    assertTradesAfterLogonWith("");
  }

  /** The limit in principle: nobody can tell this start from one on the disks as they were. */
  @Test
  void rollbackWithoutWitnessKeepsEveryRecordOfCopy() {
    long copiedSequence = cluster.checker.getLastSequence();
    oldDisks = cluster.replicas.stream().map(it -> it.log.getDisk().createCopy()).toList();
    cluster.hosts.forEach(SimulatedHost::start);
    run.runForMs(4000);
    cluster.hosts.forEach(SimulatedHost::crash);
    eraseEvidenceExcept(List.of());

    rollBackReplicas();
    cluster.services.forEach(SimulatedHost::start);
    var participant = new ParticipantHost(cluster, 0);
    participant.start();
    run.runForMs(4000);

    assertEquals(initialEpoch, run.findLeader().log.getLog().getEpoch());
    assertTrue(participant.getNextSequence() > copiedSequence);
    assertTrue(participant.getNextSequence() < cluster.checker.getLastSequence());
  }

  /** The bound of that limit. */
  @Test
  void everyNodeAndGatewayWitnessesCommitWithin200Ms() throws IOException {
    cluster.hosts.forEach(SimulatedHost::start);
    run.runForMs(4000);
    var key = new ReceiptKey(new CertificateStore(cluster.config).loadReceiptKey("ingress-1"), 0);

    for (int round = 0; round < 10; round++) {
      run.runForMs(11);
      Lineage commit = run.findLeader().getSequencer().getLeaderCommit().lineage();
      run.runForMs(200);

      cluster.services.stream()
          .filter(it -> it.config.role() != NodeRole.REPLICA)
          .forEach(it -> assertTrue(loadLastLineage(it).coversLineage(commit), it.name));
      for (GatewayHost host : cluster.gateways) {
        Receipt receipt = key.openReceipt(host.getClient().getReceipt());
        assertTrue(receipt.lineage().coversLineage(commit), host.name);
        assertTrue(receipt.utcTimeMs() > 0, host.name);
      }
    }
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
    run.runForMs(5000);
    run.assertTrading();

    run.findLeader().crash();

    for (int step = 0; step < 300; step++) {
      run.runForMs(10);
      assertFalse(relay.getContext().subscribedRegistry.get().hasLostCommit());
    }
    run.assertTrading();
  }

  @Test
  void lateIngressJoinsReplicasThatLostNothing() {
    ServiceHost lateIngress = ingresses.getLast();
    long storedIndex = loadLastLineage(lateIngress).getLastIndex();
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

    long keptSequence = readLeaderStatus("kept_sequence");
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
    ingresses.getLast().dataDisk.flipBit(WitnessFile.FILE_NAME, 20);
    cluster.hosts.forEach(SimulatedHost::start);

    run.runForMs(4000);

    run.assertTrading();
    assertEquals(initialEpoch, run.findLeader().log.getLog().getEpoch());
    assertEquals(
        List.of("the witnessed commits are stored in data_directory"),
        ingresses.getFirst().getContext().findUnmetConditions());
    assertEquals(List.of(), ingresses.getLast().getContext().findUnmetConditions());
  }

  private static Lineage loadLastLineage(ServiceHost host) {
    return loadLineages(host).getLast();
  }

  private static List<Lineage> loadLineages(ServiceHost host) {
    var store = new WitnessStore();
    new WitnessFile(store, host.dataDisk::createCopy, () -> 0).syncDisk();
    return store.getLineages();
  }

  /** Leaves only {@code witnesses} with evidence. */
  private void eraseEvidenceExcept(List<? extends SimulatedHost> witnesses) {
    cluster.gateways.forEach(it -> it.keepsReceipt = witnesses.contains(it));
    cluster.services.stream()
        .filter(it -> it.config.role() != NodeRole.REPLICA && !witnesses.contains(it))
        .forEach(it -> it.dataDisk.deleteFile(WitnessFile.FILE_NAME));
  }

  private long readLeaderStatus(String fieldName) {
    JsonNode status = AdminJson.MAPPER.valueToTree(run.findLeader().getContext().collectStatus());
    return status.findValue(fieldName).asLong();
  }

  private void assertTradesAfterLogonWith(String receipt) {
    long term = run.getTerm();
    gateway.crash();
    gateway.startWithReceipt(receipt);
    run.runForMs(1000);
    long startNs = run.simulation.getTimeNs();
    run.runForMs(500);
    assertTrue(gateway.getLastAcknowledgedTrueTimeNs() > startNs, gateway::describeState);
    assertEquals(term, run.getTerm());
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
    assertEquals(epoch, loadLastLineage(ingresses.getLast()).getEpoch());
  }
}
