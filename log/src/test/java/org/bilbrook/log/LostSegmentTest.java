package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A forced recovery from the only remaining disk, one of whose old segments is damaged. */
class LostSegmentTest {
  private final SimulatedLogCluster cluster =
      SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);

  @BeforeEach
  void recoverFromDamagedDisk() {
    SimulatedReplica survivor = cluster.findLeader();
    cluster.listFollowers().forEach(cluster::wipeDisk);
    survivor.crash();
    survivor.getDisk().flipBit(LogFiles.getSegmentName(1), 200);
    cluster.replicas.forEach(cluster::startReplica);
    cluster.assertNoLeader();
    cluster.history.discardFromIndex(cluster.getStatus(survivor).lastIndex());
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().forceRecovery(1));
    cluster.awaitCommits(1);
    cluster.setProposalIntervalMs(0);
  }

  @Test
  @ExpectedFailure("journal/bugs/segment-lost-on-every-replica.md")
  void replicasBecomeReady() {
    cluster.runForMs(30_000);

    for (SimulatedReplica replica : cluster.replicas) {
      assertTrue(cluster.getStatus(replica).restored(), cluster.getStatus(replica).detail());
    }
  }
}
