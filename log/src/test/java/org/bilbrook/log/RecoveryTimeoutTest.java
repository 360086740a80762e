package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.bilbrook.log.SimulatedLogCluster.startCluster;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;

/** The timeouts of a recovery without a leader. */
class RecoveryTimeoutTest {
  private final SimulatedLogCluster cluster = startCluster(3, SETTINGS);
  private final SimulatedReplica leader = cluster.findLeader();
  private final SimulatedReplica follower = cluster.listFollowers().getFirst();

  @Test
  void oldDisksWaitForDelayedReportOfLaterCommit() {
    MemoryDisk oldDisk = follower.getDisk().createCopy();
    cluster.awaitCommits(100);
    long observedIndex = cluster.history.getCommit(cluster.history.getCommitCount() - 1).index();
    for (SimulatedReplica replica : cluster.replicas) {
      replica.crash();
      replica.setDisk(oldDisk.createCopy());
    }

    cluster.replicas.forEach(cluster::startReplica);
    cluster.runForMs(300);
    follower.getLog().reportObservedCommit(observedIndex);

    cluster.assertNoLeader();
    assertEquals(1, cluster.history.getLeadershipCount());
  }

  @Test
  void learnsFloorAgainAfterItsOnlyHolderLosesItsDisk() {
    cluster.simulation.isolateHost(leader.getName());
    cluster.runForMs(100);
    cluster.simulation.resetBlockedConnections();
    cluster.replicas.forEach(cluster::restartReplica);
    cluster.simulation.healPartitions();
    cluster.setApplicationStalled(leader, true);
    cluster.runForMs(800);
    String detail = cluster.getStatus(follower).detail();
    assertTrue(detail.startsWith("catching up to"), detail);

    cluster.wipeDisk(leader);
    cluster.startReplica(leader);

    cluster.verifyCompleteHistory();
  }
}
