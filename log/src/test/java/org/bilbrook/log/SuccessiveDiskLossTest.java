package org.bilbrook.log;

import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One follower's disk is wiped before the other has caught up from an old disk. */
class SuccessiveDiskLossTest {
  private static final int RESTART_DELAY_MS = 700;

  /** A {@code downtimeMs} of 4000 demotes the follower with the old disk. */
  @ParameterizedTest
  @CsvSource({"500, 0, false", "500, 20, true", "4000, 0, true", "4000, 20, false"})
  void keepsEveryCommitAndResumes(int downtimeMs, int wipeDelayMs, boolean areAllRestarted) {
    var cluster = SimulatedLogCluster.startCluster(3, SimulatedLogCluster.SETTINGS);
    SimulatedReplica rolledBack = cluster.listFollowers().getFirst();
    SimulatedReplica wiped = cluster.listFollowers().getLast();
    MemoryDisk oldDisk = rolledBack.getDisk().createCopy();
    cluster.awaitCommits(20);
    rolledBack.crash();
    rolledBack.setDisk(oldDisk);
    cluster.runForMs(downtimeMs);
    cluster.startReplica(rolledBack);
    cluster.runForMs(wipeDelayMs);

    cluster.wipeDisk(wiped);
    cluster.runForMs(RESTART_DELAY_MS);
    cluster.startReplica(wiped);
    if (areAllRestarted) {
      cluster.replicas.forEach(cluster::restartReplica);
    }

    cluster.verifyCompleteHistory();
  }
}
