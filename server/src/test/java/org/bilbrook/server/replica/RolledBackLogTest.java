package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Random;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.WitnessStore;
import org.bilbrook.server.replica.state.LeadershipEndsFile;
import org.bilbrook.transport.ExpectedFailure;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log with 5 orders is rolled back to a copy with 2. */
class RolledBackLogTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();
  private Lineage copiedCommit;
  private Lineage lostCommit;

  @BeforeEach
  void rollBackLog() {
    fixture.logOn(source, 0);
    commitOrders(0, 2);
    copiedCommit = fixture.getLineage();
    int copiedCount = fixture.log.committed.size();
    commitOrders(0, 3);
    lostCommit = fixture.getLineage();
    fixture.log.committed.subList(copiedCount, fixture.log.committed.size()).clear();
    restartReplica(false);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "1, 20", "3, 1", "3, 20"})
  void keptSequenceExcludesOrdersAfterRollback(int termCount, int ordersPerTerm) {
    for (int gatewayId = 1; gatewayId <= termCount; gatewayId++) {
      fixture.logOn(source, gatewayId);
      commitOrders(gatewayId, ordersPerTerm);
      restartReplica(true);
    }
    reportCommits(lostCommit);

    fixture.forceRecovery();
    restartReplica(false);

    assertEquals(2 + termCount * ordersPerTerm, fixture.readFeed().size());
    assertEquals(2, getKeptSequence());
  }

  @ParameterizedTest
  @CsvSource({"0, 6", "2, 2"})
  void keptSequenceExcludesForkedLeadership(long fingerprintMask, long expectedSequence) {
    fixture.logOn(source, 1);
    commitOrders(1, 2);
    Lineage commit = fixture.getLineage();
    commitOrders(1, 2);
    fixture.forceRecovery();

    fixture.reportLineages(
        "relay-1", commit.withFingerprint(commit.fingerprint() ^ fingerprintMask));

    assertEquals(expectedSequence, getKeptSequence());
  }

  /** The lost history has elected another leader, whose commit is the witness's last. */
  @ParameterizedTest
  @CsvSource({"0, 4", "2, 2"})
  void keptSequenceExcludesForkBeforeLostElection(long fingerprintMask, long expectedSequence) {
    fixture.logOn(source, 1);
    commitOrders(1, 2);
    Lineage commit = fixture.getLineage();
    commitOrders(1, 2);
    var witness = new WitnessStore();
    witness.recordCommit(commit.withFingerprint(commit.fingerprint() ^ fingerprintMask));
    witness.recordCommit(
        commit.withLeadership(commit.getEpoch(), 99).withEnd(10_000, 50).withFingerprint(1));
    fixture.forceRecovery();

    reportCommits(witness.createReport("replica-1:1").toArray(Lineage[]::new));

    assertEquals(expectedSequence, getKeptSequence());
  }

  @Test
  void keptSequenceExcludesForkThatIsShorterThanLostHistory() {
    Lineage[] report = commitShortFork();
    fixture.forceRecovery();

    reportCommits(report);

    assertEquals(2, getKeptSequence());
  }

  @Test
  void keptSequenceExcludesShortForkAfterItsLeaderHasResignedAndRestarted() {
    Lineage[] report = commitShortFork();
    var disk = new MemoryDisk(new Random(0), () -> 0);
    fixture.sequencer.onLeadershipLost();
    new LeadershipEndsFile(fixture.sequencer.getLeadershipEnds(), () -> disk).syncDisk();
    restoreLog(fixture.log.committed.size());
    reportCommits(report);

    new LeadershipEndsFile(fixture.sequencer.getLeadershipEnds(), () -> disk).syncDisk();
    fixture.runMilliseconds(10);

    assertEquals(2, getKeptSequence());
  }

  @Test
  @ExpectedFailure("journal/bugs/short-fork-overstates-kept-sequence.md")
  void keptSequenceExcludesShortForkWhoseLeaderWasKilled() {
    Lineage[] report = commitShortFork();
    restoreLog(fixture.log.committed.size());

    reportCommits(report);

    assertEquals(2, getKeptSequence());
  }

  @Test
  void keptSequenceIncludesRestoredPartOfLeadershipThatHasEnded() {
    fixture.logOn(source, 1);
    commitOrders(1, 2);
    int backupCount = fixture.log.committed.size();
    commitOrders(1, 2);
    Lineage lastCommit = fixture.getLineage();
    fixture.sequencer.onLeadershipLost();
    Map<Long, Long> positions = fixture.sequencer.getLeadershipEnds().copyPositions();
    restoreLog(backupCount);
    fixture.sequencer.getLeadershipEnds().addPositions(positions);

    reportCommits(lastCommit);

    assertEquals(4, getKeptSequence());
  }

  @Test
  void keptSequenceExcludesOrdersAfterRollbackToEndedEpoch() {
    commitOrdersAfterRollback();
    reportCommits(copiedCommit, copiedCommit.withLeadership(77, 5).withEnd(1000, 6));

    fixture.forceRecovery();

    assertEquals(2, getKeptSequence());
  }

  @Test
  void keptSequenceExcludesOrdersAfterFirstOfTwoRollbacks() {
    commitOrdersAfterRollback();
    int copiedCount = fixture.log.committed.size();
    commitOrders(1, 3);
    Lineage secondLostCommit = fixture.getLineage();
    fixture.log.committed.subList(copiedCount, fixture.log.committed.size()).clear();
    restartReplica(false);
    reportCommits(lostCommit, secondLostCommit);

    fixture.forceRecovery();

    assertEquals(2, getKeptSequence());
  }

  @Test
  void reportAfterRecoveryLowersKeptSequenceDurably() {
    commitOrdersAfterRollback();
    restartReplica(true);
    fixture.forceRecovery();

    reportCommits(lostCommit);
    assertEquals(2, getKeptSequence());
    restartReplica(true);

    assertEquals(2, getKeptSequence());
  }

  @Test
  void recoveryThatIsRepeatedFromCopyOfLogExcludesOrdersAfterRollback() {
    commitOrdersAfterRollback();
    var witness = new WitnessStore();
    witness.recordCommit(lostCommit);
    witness.recordCommit(fixture.getLineage());
    int copiedCount = fixture.log.committed.size();
    fixture.forceRecovery();
    fixture.haltTrading();
    witness.recordCommit(fixture.getLineage());

    restoreLog(copiedCount);
    reportCommits(witness.getLineages().toArray(Lineage[]::new));

    assertEquals(2, getKeptSequence());
  }

  @ParameterizedTest
  @CsvSource({"0, 6", "1, 2"})
  void undoneRestoreLowersKeptSequenceOnlyIfItTraded(int orderCount, long expectedSequence) {
    commitOrdersAfterRollback();
    Lineage restored = copiedCommit.withLeadership(77, 5).withEnd(1000, 3 + orderCount);
    reportCommits(copiedCommit, restored);
    assertTrue(fixture.log.hasLostCommit);

    fixture.forceRecovery();

    assertEquals(expectedSequence, getKeptSequence());
  }

  @Test
  void keptSequenceIsEndOfBackupAfterManyLostLeaderships() {
    commitOrdersAfterRollback();
    int copiedCount = fixture.log.committed.size();
    for (int gatewayId = 2; gatewayId < 40; gatewayId++) {
      restartReplica(true);
      fixture.logOn(source, gatewayId);
      commitOrders(gatewayId, 1);
    }
    Lineage lastCommit = fixture.getLineage();

    restoreLog(copiedCount);
    reportCommits(lastCommit);

    assertEquals(6, getKeptSequence());
  }

  @Test
  void historyOfAnotherClusterDoesNotLowerKeptSequence() {
    reportCommits(Lineage.EMPTY.withLeadership(77, 5).withEnd(1000, 50));

    fixture.forceRecovery();

    assertFalse(fixture.log.hasLostCommit);
    assertEquals(2, getKeptSequence());
  }

  @Test
  void secondRecoveryIgnoresCommitsOfFirstEpoch() {
    commitOrdersAfterRollback();
    reportCommits(lostCommit);
    fixture.forceRecovery();
    fixture.haltTrading();

    fixture.forceRecovery();

    assertEquals(6, getKeptSequence());
  }

  @Test
  void secondRecoveryBeforeHaltExcludesOrdersAfterRollback() {
    commitOrdersAfterRollback();
    reportCommits(lostCommit);
    fixture.forceRecovery();
    restartReplica(true);

    fixture.forceRecovery();

    assertEquals(2, getKeptSequence());
  }

  @Test
  void keptSequenceIsEndOfLogThatLacksOnlyLaterCommits() {
    commitOrdersAfterRollback();
    Lineage lastCommit = fixture.getLineage();
    fixture.reportLineages("ingress-2", copiedCommit);
    reportCommits(lastCommit.withEnd(lastCommit.getLastIndex() + 10, 9));
    // The leader has proposed the witnessed entry, which the kept log lacks.
    fixture.log.uncommitted.add(new byte[1]);

    fixture.forceRecovery();

    assertEquals(6, getKeptSequence());
  }

  /** The source closes no slot, so the entries of its logons keep the horizon of the copy. */
  @Test
  void detectsLossInLogThatGrewWithoutAdvancingHorizon() {
    for (int gatewayId = 1; gatewayId <= 5; gatewayId++) {
      fixture.logOn(source, gatewayId);
    }
    Lineage lastCommit = fixture.getLineage();
    assertTrue(lastCommit.getLastIndex() > lostCommit.getLastIndex());

    reportCommits(copiedCommit, lastCommit);
    assertFalse(fixture.log.hasLostCommit);
    reportCommits(lostCommit);

    assertTrue(fixture.log.hasLostCommit);
  }

  private void commitOrdersAfterRollback() {
    fixture.logOn(source, 1);
    commitOrders(1, 4);
  }

  private void commitOrders(int gatewayId, int orderCount) {
    for (int index = 0; index < orderCount; index++) {
      source.addOrder(gatewayId, fixture.getTimeNs());
      fixture.closeAllSlots();
    }
  }

  /** The resumed leader commits orders 3 and 4. Returns the report of a witness of 47 others. */
  private Lineage[] commitShortFork() {
    fixture.logOn(source, 1);
    Lineage snapshotCommit = fixture.getLineage();
    commitOrders(1, 2);
    Lineage resumedCommit = fixture.getLineage();
    var witness = new WitnessStore();
    witness.recordCommit(snapshotCommit);
    witness.recordCommit(resumedCommit.withFingerprint(resumedCommit.fingerprint() ^ 2));
    witness.recordCommit(resumedCommit.withEnd(10_000, 50).withFingerprint(1));
    return witness.createReport("replica-1:1").toArray(Lineage[]::new);
  }

  private void restartReplica(boolean isFromSnapshot) {
    fixture.replaceLeader(isFromSnapshot);
    fixture.awaitResumption();
  }

  private void restoreLog(int entryCount) {
    fixture.log.restoreEntries(entryCount);
    restartReplica(false);
  }

  private void reportCommits(Lineage... commits) {
    fixture.reportLineages("ingress-1", commits);
  }

  private Long getKeptSequence() {
    return fixture.sequencer.getCounters().getKeptSequence();
  }
}
