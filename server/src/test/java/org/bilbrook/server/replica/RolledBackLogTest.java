package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.log.storage.CommitCheckpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log with 5 orders is rolled back to a copy with 2. */
class RolledBackLogTest {
  private final SequencerFixture fixture = new SequencerFixture(1, 1);
  private final ScriptedSource source = fixture.sources.getFirst();
  private CommitCheckpoint copiedCommit;
  private CommitCheckpoint lostCommit;

  @BeforeEach
  void rollBackLog() {
    fixture.logOn(source, 0);
    commitOrders(0, 2);
    copiedCommit = fixture.log.getLastCommit();
    int copiedCount = fixture.log.committed.size();
    commitOrders(0, 3);
    lostCommit = fixture.log.getLastCommit();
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
    reportCommit(lostCommit, false);

    fixture.forceRecovery();
    restartReplica(false);

    assertEquals(2 + termCount * ordersPerTerm, fixture.readFeed().size());
    assertEquals(2, getKeptSequence());
  }

  @Test
  void keptSequenceExcludesOrdersAfterRollbackToEndedEpoch() {
    commitOrdersAfterRollback();
    reportCommit(copiedCommit, true);

    fixture.forceRecovery();

    assertEquals(2, getKeptSequence());
  }

  @Test
  void keptSequenceExcludesOrdersAfterFirstOfTwoRollbacks() {
    commitOrdersAfterRollback();
    int copiedCount = fixture.log.committed.size();
    commitOrders(1, 3);
    CommitCheckpoint secondLostCommit = fixture.log.getLastCommit();
    fixture.log.committed.subList(copiedCount, fixture.log.committed.size()).clear();
    restartReplica(false);
    fixture.sequencer.getReportedCommits().setPeerCommits(List.of(lostCommit, secondLostCommit));

    fixture.forceRecovery();

    assertEquals(2, getKeptSequence());
  }

  @Test
  void restartedLeaderUsesCommitsOfPeersOnceLogIsReadable() {
    commitOrdersAfterRollback();
    restartReplica(true);
    fixture
        .sequencer
        .getReportedCommits()
        .setPeerCommits(List.of(fixture.log.getLastCommit(), lostCommit, copiedCommit));
    fixture.log.isReadable = false;

    fixture.forceRecovery();
    assertNull(getKeptSequence());
    fixture.log.isReadable = true;
    fixture.runMilliseconds(10);

    assertEquals(2, getKeptSequence());
  }

  @Test
  void secondRecoveryIgnoresCommitsOfFirstEpoch() {
    commitOrdersAfterRollback();
    reportCommit(lostCommit, false);
    fixture.forceRecovery();
    fixture.haltTrading();

    fixture.forceRecovery();

    assertEquals(6, getKeptSequence());
  }

  @Test
  void secondRecoveryBeforeHaltExcludesOrdersAfterRollback() {
    commitOrdersAfterRollback();
    reportCommit(lostCommit, false);
    fixture.forceRecovery();
    restartReplica(true);

    fixture.forceRecovery();

    assertEquals(2, getKeptSequence());
  }

  /** Without a rollback, the lost commit's horizon can precede the last entry's proposal time. */
  @Test
  void keptSequenceIsEndOfLogThatLacksOnlyLaterCommits() {
    commitOrdersAfterRollback();
    CommitCheckpoint lastCommit = fixture.log.getLastCommit();
    fixture.sequencer.getReportedCommits().setPeerCommits(List.of(copiedCommit));
    reportCommit(new CommitCheckpoint(1, lastCommit.index() + 10, lastCommit.horizonNs()), false);

    fixture.forceRecovery();

    assertEquals(6, getKeptSequence());
  }

  /** The source closes no slot, so the entries of its logons keep the horizon of the copy. */
  @Test
  void detectsLossInLogThatGrewWithoutAdvancingHorizon() {
    for (int gatewayId = 1; gatewayId <= 5; gatewayId++) {
      fixture.logOn(source, gatewayId);
    }
    CommitCheckpoint lastCommit = fixture.log.getLastCommit();
    assertTrue(lastCommit.index() > lostCommit.index());
    assertEquals(copiedCommit.horizonNs(), lastCommit.horizonNs());

    reportCommit(copiedCommit, false);
    reportCommit(lastCommit, false);
    assertFalse(fixture.log.hasLostCommit);
    reportCommit(lostCommit, false);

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

  private void restartReplica(boolean isFromSnapshot) {
    fixture.replaceLeader(isFromSnapshot);
    fixture.awaitResumption();
  }

  private void reportCommit(CommitCheckpoint commit, boolean hasEpochEnded) {
    source.reportStoredCommit(commit, hasEpochEnded);
    fixture.runMilliseconds(10);
  }

  private Long getKeptSequence() {
    return fixture.sequencer.getCounters().getKeptSequence();
  }
}
