package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class EndPositionTest {
  @Test
  void formerLeaderBoundsEveryCommitOfItsTerm() {
    var cluster = SimulatedLogCluster.startCluster(3, SETTINGS);
    SimulatedReplica leader = cluster.findLeader();
    long term = cluster.getStatus(leader).term();
    cluster.awaitCommits(50);
    cluster.simulation.isolateHost(leader.getName());
    long followerPosition = cluster.getStatus(cluster.listFollowers().getFirst()).lastIndex();
    cluster.runUntil(() -> !cluster.getApplication(leader).isLeader());

    long endPosition = leader.getLog().getEndPosition(term);

    assertEquals(cluster.getStatus(leader).lastIndex(), endPosition);
    assertTrue(endPosition >= followerPosition);
    assertEquals(Long.MAX_VALUE, leader.getLog().getEndPosition(term + 1));
  }
}
