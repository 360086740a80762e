package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.transport.ExpectedFailure;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;

/** The correct behaviour for each open bug of consensus, and for its two limits in principle. */
class OpenLogBugsTest {
  private final SimulatedLogCluster cluster = SimulatedLogCluster.startCluster(3, SETTINGS);
  private final SimulatedReplica leader = cluster.findLeader();
  private final List<SimulatedReplica> followers = cluster.listFollowers();

  @Test
  @ExpectedFailure("journal/bugs/suspended-replica-in-majority.md")
  void demotedReplicaReplacesFailedLeaderWithoutOperator() {
    followers.getFirst().setPaused(true);
    cluster.runForMs(3000);
    leader.crash();
    followers.getFirst().setPaused(false);

    cluster.runForMs(5000);

    assertNotNull(cluster.findLeader());
  }

  @Test
  @ExpectedFailure("journal/bugs/recovery-needs-removed-replicas.md")
  void recoversFromLogThatPrecedesTwoReplacements() {
    SimulatedReplica survivor = followers.getFirst();
    MemoryDisk oldDisk = survivor.getDisk().createCopy();
    for (SimulatedReplica old : List.of(followers.getLast(), leader)) {
      cluster.removeReplica(old, cluster.addLearner().getName());
      old.crash();
    }
    cluster.replicas.forEach(replica -> replica.setReplicaNames(cluster.listNames()));
    cluster.replicas.forEach(cluster::wipeDisk);
    survivor.setDisk(oldDisk);
    cluster.replicas.forEach(cluster::startReplica);
    cluster.assertNoLeader();

    assertDoesNotThrow(() -> survivor.getLog().getConsensus().forceRecovery(77));
  }

  @Test
  @ExpectedFailure("journal/bugs/rollback-of-every-disk.md")
  void rollbackOfEveryDiskEndsEpoch() {
    long previousEpoch = leader.getLog().getEpoch();
    MemoryDisk oldDisk = leader.getDisk().createCopy();
    cluster.awaitCommits(30);
    cluster.setProposalIntervalMs(0);
    for (SimulatedReplica replica : cluster.replicas) {
      replica.crash();
      replica.setDisk(oldDisk.createCopy());
    }
    cluster.history.discardFromIndex(Long.MAX_VALUE);
    cluster.replicas.forEach(cluster::startReplica);

    cluster.runForMs(5000);

    assertTrue(cluster.findLeader() == null || leader.getLog().getEpoch() != previousEpoch);
  }
}
