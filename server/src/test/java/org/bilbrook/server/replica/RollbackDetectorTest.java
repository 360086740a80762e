package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.server.node.witness.Lineage.Span;
import org.bilbrook.server.replica.state.RollbackDetector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollbackDetectorTest {
  /** In the log of epoch 1, leadership 5 ends at index 100, and leadership 6 has reached 300. */
  @ParameterizedTest
  @CsvSource({
    "1, 5, 100, true, false, 0",
    "1, 6, 300, true, false, 0",
    "1, 5, 101, false, true, 0",
    "1, 9, 300, false, true, 0",
    "1, 6, 301, false, false, 301",
    "1, 9, 301, false, false, 301",
    "2, 9, 200, true, false, 0"
  })
  void commitIsLostOnlyIfAnotherIsAppliedAtItsIndex(
      long epoch,
      long leadershipId,
      long index,
      boolean isVerified,
      boolean isLost,
      long expectedObservedIndex) {
    var log = new InMemoryLog();
    var detector = new RollbackDetector(log);
    detector.setAppliedLineage(
        Lineage.EMPTY.withLeadership(1, 5).withEnd(100, 3).withLeadership(1, 6).withEnd(300, 7));
    var commit = new Lineage(List.of(), new Span(epoch, leadershipId, index, 1));

    assertEquals(isVerified, detector.verifyReport("relay-1", List.of(commit)));
    assertEquals(isLost, log.hasLostCommit);
    assertEquals(expectedObservedIndex, log.observedIndex);
  }

  /** The last entry starts at index 300, and the delivered records end at position 400. */
  @ParameterizedTest
  @CsvSource({"301, true", "399, true", "400, false"})
  void commitBetweenLastEntryAndDeliveredPositionIsLost(long index, boolean isLost) {
    var log = new InMemoryLog();
    log.deliveredPosition = 400;
    var detector = new RollbackDetector(log);
    detector.setAppliedLineage(Lineage.EMPTY.withLeadership(1, 6).withEnd(300, 7));

    assertFalse(
        detector.verifyReport(
            "ingress-1", List.of(new Lineage(List.of(), new Span(1, 9, index, 1)))));
    assertEquals(isLost, log.hasLostCommit);
  }

  /** Two epochs that began on 0.4.0 derive their sites separately, from different addresses. */
  @ParameterizedTest
  @CsvSource({"0, true", "11, false"})
  void laterEpochOfAnySiteEndsEpochThatWasWitnessedWithoutSite(long seenSiteId, boolean isLost) {
    var log = new InMemoryLog();
    var detector = new RollbackDetector(log);
    Lineage seen = Lineage.EMPTY.withLeadership(1, 5).withEnd(100, 3).withSiteId(seenSiteId);
    detector.setAppliedLineage(seen.withLeadership(1, 6).withEnd(300, 7).withSiteId(11));

    detector.verifyReport("relay-1", List.of(seen, seen.withLeadership(2, 7).withSiteId(12)));

    assertEquals(isLost, log.hasLostCommit);
  }

  @Test
  void snapshotWithoutLineageContradictsNoCommit() {
    var log = new InMemoryLog();
    log.deliveredPosition = 400;
    var commit = new Lineage(List.of(), new Span(1, Lineage.UNIDENTIFIED_LEADERSHIP_ID, 300, 1));

    assertFalse(new RollbackDetector(log).verifyReport("ingress-1", List.of(commit)));
    assertFalse(log.hasLostCommit);
  }

  /**
   * Two fixtures with one seed are a leader and its resumed snapshot, until their inputs differ.
   */
  @Test
  void lateWitnessRevealsLeaderThatResumedFromMemorySnapshot() {
    var original = new SequencerFixture(1, 1);
    var resumed = new SequencerFixture(1, 1);
    original.logOn(original.sources.getFirst(), 0);
    Lineage lostCommit = original.getLineage();
    for (int gatewayId = 1;
        resumed.getLineage().getLastIndex() <= lostCommit.getLastIndex();
        gatewayId++) {
      resumed.logOn(resumed.sources.getFirst(), gatewayId);
    }

    resumed.reportLineages("relay-1", lostCommit);

    assertTrue(resumed.log.hasLostCommit);
  }

  @Test
  void forkAtIndexOfMarkerIsFoundOnceNextEntryIsReadable() {
    var fixture = new SequencerFixture(1, 1);
    fixture.logOn(fixture.sources.getFirst(), 0);
    Lineage last = fixture.getLineage();
    fixture.log.unreadableCount = 1;
    fixture.reportLineages("relay-1", last.withEnd(last.getLastIndex() - 1, 1).withFingerprint(1));
    fixture.log.unreadableCount = 0;

    fixture.sequencer.getCommitAuditor().checkPendingCommits();

    assertTrue(fixture.log.hasLostCommit);
  }

  @Test
  void forkIsFoundOnceBackfillHasReachedIt() {
    var fixture = new SequencerFixture(1, 1);
    Lineage commit = fixture.getLineage();
    fixture.logOn(fixture.sources.getFirst(), 0);
    fixture.log.firstRetainedEntry = fixture.log.committed.size() - 1;
    fixture.log.isBackfilling = true;
    fixture.reportLineages("relay-1", commit.withFingerprint(commit.fingerprint() ^ 2));
    fixture.log.firstRetainedEntry = 0;
    fixture.log.isBackfilling = false;

    fixture.sequencer.getCommitAuditor().checkPendingCommits();

    assertTrue(fixture.log.hasLostCommit);
  }

  @Test
  void commitThatRetentionHasDeletedIsNoFork() {
    var fixture = new SequencerFixture(1, 1);
    Lineage commit = fixture.getLineage();
    fixture.logOn(fixture.sources.getFirst(), 0);
    fixture.log.firstRetainedEntry = fixture.log.committed.size() - 1;

    assertTrue(fixture.reportLineages("relay-1", commit));
    assertFalse(fixture.log.hasLostCommit);
  }

  @Test
  void snapshotKeepsEndsOfEarlierLeaderships() {
    var fixture = new SequencerFixture(1, 1);
    fixture.logOn(fixture.sources.getFirst(), 0);
    Lineage commit = fixture.getLineage();
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      fixture.replaceLeader(true);
      fixture.runMilliseconds(10);
    }

    assertTrue(fixture.reportLineages("relay-1", commit));
    assertFalse(fixture.log.hasLostCommit);
    fixture.reportLineages("relay-1", commit.withEnd(commit.getLastIndex() + 1, 1));
    assertTrue(fixture.log.hasLostCommit);
  }
}
