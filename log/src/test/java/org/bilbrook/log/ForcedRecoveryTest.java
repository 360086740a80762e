package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.log.storage.LogVersion;
import org.junit.jupiter.api.Test;

/** A forced recovery among replicas that cannot all reach each other. */
class ForcedRecoveryTest {
  private final SimulatedLogCluster cluster = SimulatedLogCluster.startCluster(3, SETTINGS);
  private final SimulatedReplica leader = cluster.findLeader();
  private final List<SimulatedReplica> followers = cluster.listFollowers();

  @Test
  void forcedRecoveryWaitsForAnnouncedLog() {
    followers.forEach(cluster::wipeDisk);
    followers.forEach(cluster::startReplica);
    cluster.assertNoLeader();
    LogStatus status = cluster.getStatus(leader);
    var keptVersion = new LogVersion(status.lastTerm(), status.lastIndex());
    cluster.history.discardFromIndex(Long.MAX_VALUE);
    cluster.simulation.isolateHost(leader.getName());
    leader.getLog().getConsensus().forceRecovery(77, keptVersion);
    cluster.assertNoLeader();

    followers.forEach(replica -> replica.getLog().getConsensus().forceRecovery(77, keptVersion));

    cluster.assertNoLeader();
    cluster.simulation.healPartitions();
    cluster.verifyCompleteHistory();
  }

  @Test
  void interruptedRecoveryCanBeRepeated() {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(1000);
    long epoch = cluster.getStatus(leader).epoch();
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().reportLostCommit(epoch));
    cluster.assertNoLeader();
    cluster.history.discardFromIndex(Long.MAX_VALUE);
    leader.getLog().getConsensus().forceRecovery(76);
    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(leader).awaitsRecovery());
    assertFalse(cluster.getStatus(followers.getFirst()).awaitsRecovery());

    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().forceRecovery(77));

    cluster.setProposalIntervalMs(4);
    cluster.verifyCompleteHistory();
    assertFalse(cluster.getStatus(leader).awaitsRecovery());
  }

  @Test
  void replicaThatGetsCommandAfterElectionCatchesUp() {
    followers.forEach(cluster::wipeDisk);
    followers.forEach(cluster::startReplica);
    cluster.assertNoLeader();
    cluster.history.discardFromIndex(Long.MAX_VALUE);
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().forceRecovery(76));
    cluster.verifyCompleteHistory();
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(1000);
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().reportLostCommit(76));
    cluster.assertNoLeader();
    cluster.history.discardFromIndex(Long.MAX_VALUE);
    List.of(leader, followers.getFirst())
        .forEach(replica -> replica.getLog().getConsensus().forceRecovery(77));
    cluster.setProposalIntervalMs(4);
    cluster.awaitCommits(50);

    followers.getLast().getLog().getConsensus().forceRecovery(77);

    cluster.verifyCompleteHistory();
  }
}
