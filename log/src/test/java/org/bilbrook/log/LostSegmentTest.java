package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.StoredRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A forced recovery from the only remaining disk, one of whose old segments is damaged. */
class LostSegmentTest {
  private static final String FIRST_NAME = LogFiles.getSegmentName(0);
  private static final String LOST_NAME = LogFiles.getSegmentName(1);

  private final SimulatedLogCluster cluster =
      SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);
  private final SimulatedReplica survivor = cluster.findLeader();
  private final byte[] undamagedContent = survivor.getDisk().readAll(LOST_NAME);

  @BeforeEach
  void recoverFromDamagedDisk() {
    cluster.listFollowers().forEach(cluster::wipeDisk);
    survivor.crash();
    survivor.getDisk().flipBit(LOST_NAME, 200);
    cluster.replicas.forEach(cluster::startReplica);
    cluster.assertNoLeader();
    cluster.history.discardFromIndex(cluster.getStatus(survivor).lastIndex());
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().forceRecovery(1));
    cluster.awaitCommits(1);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(30_000);
  }

  @Test
  void replicasBecomeReadyOnlyOnceLossIsAccepted() {
    byte[] expected = survivor.getDisk().readAll(FIRST_NAME);
    cluster.listFollowers().forEach(it -> assertFalse(cluster.getStatus(it).restored()));

    cluster.runUntil(() -> pollLoss(1).isEmpty());
    cluster.runForMs(2000);

    assertHistoryStartsAt(2);
    assertArrayEquals(expected, survivor.getDisk().readAll(FIRST_NAME));
    assertTrue(survivor.getDisk().hasFile(LOST_NAME + ".rejected"));
  }

  @Test
  void acceptedLossSurvivesRestartsAndReplacement() {
    cluster.runUntil(() -> pollLoss(1).isEmpty());
    cluster.wipeDisk(cluster.listFollowers().getFirst());
    cluster.replicas.forEach(cluster::restartReplica);
    cluster.runForMs(10_000);

    assertHistoryStartsAt(2);
    assertTrue(survivor.getDisk().hasFile(FIRST_NAME));
  }

  @Test
  void copyFromBackupRestoresWholeHistory() {
    survivor.getDisk().replaceFile(LOST_NAME, undamagedContent);
    cluster.runForMs(10_000);

    assertHistoryStartsAt(0);
    assertThrows(IllegalArgumentException.class, () -> pollLoss(1));
  }

  @Test
  void refusesLossOfAvailableSegment() {
    var error = assertThrows(IllegalArgumentException.class, () -> pollLoss(2));
    assertTrue(error.getMessage().contains(LogFiles.getSegmentName(2)), error.getMessage());
  }

  @Test
  void refusesLossWhileReplicaIsDown() {
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.crash();
    cluster.runForMs(5000);

    var error = assertThrows(IllegalArgumentException.class, () -> pollLoss(1));
    assertTrue(error.getMessage().contains(follower.getName()), error.getMessage());
  }

  private String pollLoss(long segmentNumber) {
    return cluster.findLeader().getLog().getConsensus().pollLoss(segmentNumber);
  }

  private void assertHistoryStartsAt(long segmentNumber) {
    for (SimulatedReplica replica : cluster.replicas) {
      assertTrue(cluster.getStatus(replica).restored(), cluster.getStatus(replica).detail());
      assertEquals(segmentNumber * SEGMENT_LENGTH, cluster.getStatus(replica).firstIndex());
      assertTrue(cluster.history.verifyReader(replica.getLog().openReader()) > 0);
      assertEquals(
          segmentNumber * SEGMENT_LENGTH,
          StoredRange.load(cluster.createBackup(replica), SEGMENT_LENGTH).getFirstPosition());
    }
  }
}
