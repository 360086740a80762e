package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.log.storage.LogTail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections in which the holder of the best log cannot win. All durations are virtual. */
class ForwardingTest {
  private SimulatedLogCluster cluster;
  private SimulatedReplica leader;
  private List<SimulatedReplica> followers;

  @Test
  void restartedReplicasElectBesideHungReplicaWithLongestDurableLog() {
    startReplicas(3);
    SimulatedReplica hung = followers.getLast();
    List<SimulatedReplica> restarted = List.of(leader, followers.getFirst());
    restarted.forEach(replica -> replica.setDiskHung(true));
    cluster.runForMs(30);
    hung.setDiskHung(true);

    restarted.forEach(cluster::restartReplica);

    assertTrue(cluster.awaitCommits(30) < 3000);
    hung.setDiskHung(false);
    cluster.verifyCompleteHistory();
  }

  @Test
  void followerLeadsWithCommitsOfReplicaWhoseApplicationHangs() {
    startReplicas(3);
    SimulatedReplica hung = followers.getLast();
    cluster.simulation.partitionHosts(leader.getName(), followers.getFirst().getName());
    cluster.awaitCommits(5);
    cluster.setApplicationStalled(hung, true);
    cluster.runForMs(150);

    leader.crash();

    cluster.runForMs(2000);
    assertEquals(followers.getFirst(), cluster.findLeader());
    repairReplicas();
  }

  /** With a lag of more than the tail's capacity, the copy begins with a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {1, (LogTail.SEGMENT_COUNT + 1) * SEGMENT_LENGTH})
  void onlyReplicaThatReachesMajorityLeadsDespiteShorterLog(int minLagLength) {
    startReplicas(5);
    SimulatedReplica lagging = followers.get(2);
    cluster.simulation.partitionHosts(followers.get(0).getName(), followers.get(1).getName());
    cluster.simulation.partitionHosts(leader.getName(), lagging.getName());
    cluster.awaitCommits(5);
    cluster.runUntil(
        () -> getEndPosition(followers.get(0)) - getEndPosition(lagging) >= minLagLength);

    leader.crash();
    followers.getLast().crash();

    assertTrue(cluster.awaitCommits(30) < 3000);
    assertEquals(lagging, cluster.findLeader());
    repairReplicas();
  }

  @Test
  void deposedLeaderReplacesConflictingRecordsWithCopy() {
    startReplicas(3);
    cluster.simulation.isolateHost(leader.getName());
    cluster.runForMs(100);
    assertTrue(getEndPosition(leader) > getEndPosition(followers.getFirst()));
    cluster.awaitCommits(5);
    SimulatedReplica hung =
        cluster.listFollowers().stream().filter(followers::contains).findFirst().orElseThrow();
    cluster.setApplicationStalled(hung, true);
    cluster.runForMs(150);

    cluster.findLeader().crash();
    cluster.simulation.healPartitions();

    cluster.runForMs(2000);
    assertEquals(leader, cluster.findLeader());
    repairReplicas();
  }

  @Test
  void copiesNothingFromFollowerOfLiveLeader() {
    startReplicas(3);
    SimulatedReplica partitioned = followers.getFirst();
    cluster.simulation.partitionHosts(leader.getName(), partitioned.getName());
    cluster.runForMs(50);
    long expectedPosition = getEndPosition(partitioned);

    cluster.runForMs(2000);

    assertEquals(expectedPosition, getEndPosition(partitioned));
  }

  private long getEndPosition(SimulatedReplica replica) {
    return cluster.getStatus(replica).lastIndex();
  }

  private void repairReplicas() {
    cluster.simulation.healPartitions();
    cluster.replicas.forEach(replica -> cluster.setApplicationStalled(replica, false));
    cluster.replicas.stream().filter(r -> !r.isRunning()).forEach(cluster::startReplica);
    cluster.verifyCompleteHistory();
  }

  private void startReplicas(int replicaCount) {
    cluster = SimulatedLogCluster.startCluster(replicaCount, SETTINGS);
    leader = cluster.findLeader();
    followers = cluster.listFollowers();
  }
}
