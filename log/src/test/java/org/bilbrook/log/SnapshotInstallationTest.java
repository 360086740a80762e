package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Loses the leader's disk after both followers have installed a snapshot. */
class SnapshotInstallationTest {
  private final SimulatedLogCluster cluster = SimulatedLogCluster.startCluster(3, SETTINGS);
  private final SimulatedReplica leader = cluster.findLeader();
  private final List<SimulatedReplica> followers = cluster.listFollowers();

  @Test
  void snapshotInstallationKeepsConfirmedSegment() {
    SimulatedReplica lagging = followers.getFirst();
    SimulatedReplica confirming = followers.getLast();
    followers.forEach(replica -> replica.setHungAgentName("history"));
    disconnectReplica(lagging);
    cluster.awaitCommits(200);
    cluster.runUntil(() -> getCommitSegmentNumber(leader) > getCommitSegmentNumber(confirming));
    disconnectReplica(confirming);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(20);
    awaitSnapshotInstallation(lagging);
    cluster.setProposalIntervalMs(4);
    cluster.awaitCommits(200);
    awaitSnapshotInstallation(confirming);

    cluster.wipeDisk(leader);

    followers.forEach(replica -> replica.setHungAgentName(""));
    cluster.replicas.forEach(cluster::restartReplica);
    cluster.verifyCompleteHistory();
    for (SimulatedReplica replica : followers) {
      replica.getDisk().visitNames(name -> assertFalse(name.endsWith(".unverified"), name));
    }
  }

  private void disconnectReplica(SimulatedReplica replica) {
    replica.setPaused(true);
    cluster.simulation.resetConnections(replica.getName());
  }

  private void awaitSnapshotInstallation(SimulatedReplica replica) {
    replica.setPaused(false);
    cluster.runUntil(() -> cluster.getApplication(replica).getRestoreCount() == 1);
    cluster.runForMs(100);
  }

  private long getCommitSegmentNumber(SimulatedReplica replica) {
    return cluster.getStatus(replica).commitIndex() / SEGMENT_LENGTH;
  }
}
