package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.bilbrook.log.SimulatedLogCluster.startCluster;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.List;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.Security;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures of processes and networks. All durations are virtual. */
class ElectionTest {
  private static final long TIMEOUT_MS = SETTINGS.electionTimeoutMs();

  private final SimulatedLogCluster cluster = startCluster(3, SETTINGS);
  private final SimulatedReplica leader = cluster.findLeader();
  private final SimulatedReplica first = cluster.listFollowers().get(0);
  private final SimulatedReplica second = cluster.listFollowers().get(1);
  private final long term = cluster.getStatus(leader).term();

  @Test
  void closedConnectionStartsElectionBeforeTimeout() {
    leader.crash();

    assertTrue(cluster.awaitCommits(3) < TIMEOUT_MS / 4);
    assertEquals(term + 1, cluster.getStatus(first).term());
  }

  @Test
  void replacesPausedLeaderAfterOneTimeout() {
    leader.setPaused(true);

    assertTrue(cluster.awaitCommits(3) < TIMEOUT_MS * 5 / 4);
    leader.setPaused(false);
    cluster.verifyCompleteHistory();
    assertEquals(term + 1, cluster.getStatus(leader).term());
  }

  @Test
  void pausedOrIsolatedFollowerCausesNoElection() {
    first.setPaused(true);
    cluster.runForMs(3000);
    first.setPaused(false);
    cluster.runForMs(500);
    cluster.simulation.isolateHost(second.getName());
    cluster.runForMs(3000);
    cluster.simulation.healPartitions();
    // Two followers without a leader at the same time would rightly elect one.
    cluster.awaitConvergence();
    cluster.simulation.resetConnections(first.getName());

    cluster.verifyCompleteHistory();
    assertEquals(term, cluster.getStatus(leader).term());
  }

  @Test
  void pauseOfAllReplicasCausesNoElection() {
    cluster.replicas.forEach(replica -> replica.setPaused(true));
    cluster.runForMs(3000);
    cluster.replicas.forEach(replica -> replica.setPaused(false));

    cluster.awaitConvergence();
    assertEquals(term, cluster.getStatus(leader).term());
  }

  @Test
  void timeoutAdaptsToLeaderThatIsOftenLate() {
    for (int pauseMs : new int[] {100, 300, 500, 500}) {
      leader.setPaused(true);
      cluster.runForMs(pauseMs);
      leader.setPaused(false);
      cluster.runForMs(300);
    }

    assertEquals(term, cluster.getStatus(leader).term());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesLeaderBehindOneWayPartition(boolean isOutboundBlocked) {
    cluster.simulation.partitionOneWay(
        isOutboundBlocked ? leader.getName() : "*", isOutboundBlocked ? "*" : leader.getName());

    assertTrue(cluster.awaitCommits(60) < 5 * TIMEOUT_MS);
    cluster.simulation.healPartitions();
    cluster.verifyCompleteHistory();
  }

  @Test
  void followerThatCannotReachLeaderDoesNotDeposeIt() {
    cluster.simulation.partitionHosts(leader.getName(), first.getName());

    cluster.awaitCommits(1000);
    assertEquals(term, cluster.getStatus(leader).term());
  }

  @Test
  void minorityCommitsNothing() {
    first.crash();
    second.crash();
    cluster.runForMs(20);
    int commitCount = cluster.history.getCommitCount();

    cluster.runForMs(3000);
    assertEquals(commitCount, cluster.history.getCommitCount());
    assertFalse(cluster.getApplication(leader).isLeader());
  }

  @Test
  void formerLeaderWithUnreplicatedTailRestartsWhileThirdReplicaLags() {
    cluster.simulation.partitionHosts(leader.getName(), second.getName());
    cluster.awaitCommits(20);
    cluster.simulation.isolateHost(leader.getName());
    cluster.runForMs(60);
    assertTrue(cluster.getStatus(leader).lastIndex() > cluster.getStatus(first).lastIndex());
    assertTrue(cluster.getStatus(first).lastIndex() > cluster.getStatus(second).lastIndex());

    cluster.restartReplica(leader);
    cluster.awaitCommits(5);
    cluster.simulation.healPartitions();

    assertEquals(first, cluster.findLeader());
    cluster.verifyCompleteHistory();
  }

  @Test
  void followerAheadOfMajorityRestarts() {
    SimulatedLogCluster five = startCluster(5, SETTINGS);
    SimulatedReplica oldLeader = five.findLeader();
    List<SimulatedReplica> followers = five.listFollowers();
    followers.stream()
        .skip(1)
        .forEach(r -> five.simulation.partitionHosts(oldLeader.getName(), r.getName()));
    five.runForMs(60);
    assertTrue(
        five.getStatus(followers.get(0)).lastIndex()
            > five.getStatus(followers.get(1)).lastIndex());

    oldLeader.crash();
    five.restartReplica(followers.get(0));
    five.awaitCommits(10);
    five.simulation.healPartitions();
    five.startReplica(oldLeader);

    five.verifyCompleteHistory();
  }

  @Test
  void followerThatLagsInApplyingLeadsOnlyAfterItHasCaughtUp() {
    cluster.setApplicationStalled(first, true);
    cluster.awaitCommits(5);
    leader.getLog().getConsensus().transferLeadership(first.getName());
    cluster.runUntil(() -> first.equals(cluster.findLeader()));
    assertTrue(cluster.getApplication(first).getCommitCount() < cluster.history.getCommitCount());

    cluster.setApplicationStalled(first, false);

    cluster.verifyCompleteHistory();
    assertTrue(cluster.getApplication(first).isLeader());
  }

  @Test
  void replicaDoesNotStandBeforeItsApplicationRuns() {
    var starting = new SimulatedLogCluster(1, 3, SETTINGS);
    starting.replicas.forEach(starting::startReplica);
    starting.replicas.stream().limit(2).forEach(r -> starting.setApplicationStalled(r, true));

    starting.awaitCommits(10);
    assertEquals(starting.replicas.getLast(), starting.findLeader());
    assertEquals(1, starting.getStatus(starting.findLeader()).term());
  }

  @Test
  void leaderWithStalledApplicationResigns() {
    cluster.runUntil(() -> cluster.getApplication(leader).proposeEntry(10));
    cluster.setApplicationStalled(leader, true);

    cluster.awaitCommits(20);
    assertNotEquals(leader, cluster.findLeader());
  }

  @Test
  void leaderWhoseApplicationHangsWhileLogIsIdleResigns() {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(100);
    cluster.setApplicationStalled(leader, true);
    cluster.setProposalIntervalMs(4);

    assertTrue(cluster.awaitCommits(3) < SETTINGS.diskTimeoutMs() + TIMEOUT_MS);
  }

  /** Storing a term takes two syncs. */
  @ParameterizedTest
  @ValueSource(ints = {80, 300})
  void electsLeaderInOneTermWithSlowSyncsOnOneFollower(int syncDurationMs) {
    second.setWriteLatencyNs(SimulatedLogCluster.toNanos(2L * syncDurationMs));
    cluster.awaitCommits(5);
    leader.crash();

    cluster.awaitCommits(5);
    assertEquals(term + 1, cluster.getStatus(first).term());
  }

  @Test
  void transfersLeadershipWithoutLosingAcceptedEntries() {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(20);
    int expectedCount = cluster.history.getCommitCount() + 2;
    assertTrue(cluster.getApplication(leader).proposeEntry(100));
    assertTrue(cluster.getApplication(leader).proposeEntry(100));

    leader.getLog().getConsensus().transferLeadership(second.getName());
    assertFalse(cluster.getApplication(leader).proposeEntry(100));
    cluster.runUntil(() -> cluster.getApplication(second).isLeader());

    assertEquals(expectedCount, cluster.getApplication(second).getCommitCount());
  }

  @Test
  void leaderResignsIfRequestedTransferTimesOut() {
    second.setDiskHung(true);
    cluster.awaitCommits(3);

    leader.getLog().requestTransfer(second.getName());

    cluster.runUntil(() -> first.equals(cluster.findLeader()));
    cluster.awaitCommits(20);
  }

  @Test
  void resumesAppendsIfTransferTargetFails() {
    leader.getLog().getConsensus().transferLeadership(second.getName());
    second.crash();

    cluster.awaitCommits(20);
    assertEquals(term, cluster.getStatus(leader).term());
    assertThrows(
        IllegalArgumentException.class,
        () -> leader.getLog().getConsensus().transferLeadership(second.getName()));
  }

  @ParameterizedTest
  @ValueSource(ints = {SimulatedReplica.LOG_PORT, SimulatedReplica.HISTORY_PORT})
  void closesConnectionOfNodeThatIsNotReplica(int port) {
    Connection connection =
        cluster
            .simulation
            .createNetwork("relay-1")
            .connect(
                InetSocketAddress.createUnresolved(leader.getName(), port),
                Security.PLAIN,
                (_, _, _, _, _) -> {});

    cluster.runUntil(connection::isClosed);
    cluster.awaitConvergence();
    assertNull(leader.getFailure());
  }
}
