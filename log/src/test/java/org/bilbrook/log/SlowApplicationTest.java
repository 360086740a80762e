package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower's disk and network work, but the proposals exceed its four segments in memory. */
class SlowApplicationTest {
  private final SimulatedLogCluster cluster = SimulatedLogCluster.startCluster(3, SETTINGS);
  private final SimulatedReplica leader = cluster.findLeader();
  private final List<SimulatedReplica> followers = cluster.listFollowers();
  private final SimulatedReplica slow = followers.getFirst();
  private final SimulatedReplica other = followers.getLast();

  @Test
  void commitsDoNotWaitForApplicationOfRestartedFollower() {
    cluster.restartReplica(slow);
    cluster.awaitConvergence();
    cluster.setApplicationStalled(slow, true);
    other.crash();

    assertCommitsContinue();
  }

  /** The follower's tail can be full before its log has reached the leader's latest snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void commitsDoNotWaitForApplicationOfFollowerThatCatchesUp(int missedSegmentCount) {
    cluster.setApplicationStalled(slow, true);
    slow.setDiskHung(true);
    long endPosition = getCommitPosition() + (long) missedSegmentCount * SEGMENT_LENGTH;
    cluster.runUntil(() -> getCommitPosition() > endPosition);
    other.crash();
    slow.setDiskHung(false);

    assertCommitsContinue();
  }

  @Test
  void followerKeepsRecordsThatItsApplicationHasSkipped() {
    cluster.replicas.forEach(it -> it.setHungAgentName("history"));
    cluster.setApplicationStalled(slow, true);
    other.crash();
    cluster.awaitCommits(200);
    cluster.startReplica(other);
    cluster.awaitCommits(100);

    cluster.wipeDisk(leader);
    cluster.replicas.forEach(it -> it.setHungAgentName(""));
    cluster.replicas.forEach(cluster::restartReplica);

    cluster.verifyCompleteHistory();
  }

  /** The leader then keeps only its latest snapshot in memory. */
  @Test
  void followerAdoptsSnapshotsOfOver32MiB() {
    cluster.getApplication(leader).setSnapshotLength(33 << 20);
    cluster.setApplicationStalled(slow, true);
    other.crash();
    long term = cluster.getStatus(leader).term();
    long endPosition = getCommitPosition() + 6L * SEGMENT_LENGTH;

    cluster.runUntil(() -> getCommitPosition() > endPosition);
    cluster.getApplication(leader).setSnapshotLength(Integer.BYTES);
    cluster.setApplicationStalled(slow, false);
    cluster.runUntil(() -> cluster.getApplication(slow).getRestoreCount() > 0);

    assertEquals(term, cluster.getStatus(leader).term());
    cluster.restartReplica(slow);
    cluster.startReplica(other);
    cluster.verifyCompleteHistory();
  }

  @Test
  void followerThatKeepsUpAppliesEveryRecord() {
    cluster.awaitCommits(500);

    followers.forEach(it -> assertEquals(0, cluster.getApplication(it).getRestoreCount()));
  }

  private void assertCommitsContinue() {
    int initialCommitCount = cluster.history.getCommitCount();
    cluster.runForMs(2000);

    int commitCount = cluster.history.getCommitCount() - initialCommitCount;
    assertTrue(commitCount > 400, commitCount + " of about 500 proposals were committed");
  }

  private long getCommitPosition() {
    return cluster.getStatus(leader).commitIndex();
  }
}
