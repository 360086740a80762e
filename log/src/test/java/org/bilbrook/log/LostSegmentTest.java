package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.log.storage.LogFiles;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced recovery from the only remaining disk, one of whose old segments is damaged. */
class LostSegmentTest {
  private final SimulatedLogCluster cluster =
      SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);
  private final SimulatedReplica survivor = cluster.findLeader();
  private byte[] undamagedContent;

  @BeforeEach
  void recoverFromDamagedDisk() {
    cluster.listFollowers().forEach(cluster::wipeDisk);
    survivor.crash();
    undamagedContent = survivor.getDisk().readAll(LogFiles.getSegmentName(1)).clone();
    survivor.getDisk().flipBit(LogFiles.getSegmentName(1), 200);
    cluster.replicas.forEach(cluster::startReplica);
    cluster.assertNoLeader();
    cluster.history.discardFromIndex(cluster.getStatus(survivor).lastIndex());
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().forceRecovery(1));
    cluster.awaitCommits(1);
    cluster.setProposalIntervalMs(0);
    survivor.getLog().getHistoryAgent().requestScrub();
  }

  @Test
  void replicasBecomeReady() {
    cluster.runForMs(5000);
    cluster.replicas.forEach(replica -> replica.getLog().getHistoryAgent().abandonSegment(1));

    assertReplicasBecomeReady();

    assertTrue(survivor.getDisk().hasFile(LogFiles.getSegmentName(0) + ".rejected"));
    assertTrue(survivor.getDisk().hasFile(LogFiles.getSegmentName(1) + ".rejected"));
    cluster.replicas.forEach(SimulatedReplica::crash);
    cluster.replicas.forEach(cluster::startReplica);
    assertReplicasBecomeReady();
    for (SimulatedReplica replica : cluster.replicas) {
      var copier =
          new LogCopier(
              replica.getDisk(), replica.createEmptyDisk(), SimulatedLogCluster.SEGMENT_LENGTH);
      assertEquals(2L * SimulatedLogCluster.SEGMENT_LENGTH, copier.copyLog().firstPosition());
    }
  }

  @Test
  void replicasWaitForUndamagedCopy() {
    cluster.runForMs(30_000);
    cluster.replicas.forEach(replica -> assertFalse(cluster.getStatus(replica).restored()));

    survivor.getDisk().replaceFile(LogFiles.getSegmentName(1), undamagedContent);

    assertReplicasBecomeReady();
    cluster.replicas.forEach(replica -> assertEquals(0, cluster.getStatus(replica).firstIndex()));
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 2, Long.MAX_VALUE})
  void refusesToAbandonOtherSegment(long segmentNumber) {
    cluster.runForMs(5000);

    for (SimulatedReplica replica : cluster.replicas) {
      var agent = replica.getLog().getHistoryAgent();
      assertThrows(IllegalArgumentException.class, () -> agent.abandonSegment(segmentNumber));
    }
  }

  private void assertReplicasBecomeReady() {
    cluster.runForMs(25_000);
    for (SimulatedReplica replica : cluster.replicas) {
      assertTrue(cluster.getStatus(replica).restored(), cluster.getStatus(replica).detail());
    }
  }
}
