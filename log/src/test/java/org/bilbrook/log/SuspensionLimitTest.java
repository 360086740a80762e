package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bound on the outage of a majority that needs a suspended replica, in virtual time. */
class SuspensionLimitTest {
  private static final long MAX_RESUMPTION_MS = 2000;

  private SimulatedLogCluster cluster;

  @ParameterizedTest
  @CsvSource({
    "3, false, false",
    "3, false, true",
    "3, true, false",
    "3, true, true",
    "5, false, false",
    "5, false, true",
    "5, true, false",
    "5, true, true"
  })
  void tradesOnceReplicaReturnsThatFailedAfterSuspension(
      int replicaCount, boolean isDeclaredLost, boolean isDiskEmpty) {
    List<SimulatedReplica> suspended = stopMinority(replicaCount, false);
    SimulatedReplica failed = cluster.findLeader();
    failed.crash();
    suspended.forEach(cluster::startReplica);
    cluster.assertNoLeader();
    if (isDeclaredLost) {
      cluster.replicas.stream()
          .filter(SimulatedReplica::isRunning)
          .forEach(replica -> replica.getLog().getConsensus().declareLost(failed.getName()));
      cluster.assertNoLeader();
    }

    assertTradesOnceStarted(failed, isDiskEmpty);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false", "5, true"})
  void restartsOnceReplicaReturnsThatStoppedDuringHalt(int replicaCount, boolean isDiskEmpty) {
    List<SimulatedReplica> stopped = stopMinority(replicaCount, true);
    cluster.replicas.stream().filter(SimulatedReplica::isRunning).forEach(cluster::restartReplica);
    cluster.assertNoLeader();

    assertTradesOnceStarted(stopped.getLast(), isDiskEmpty);
  }

  private List<SimulatedReplica> stopMinority(int replicaCount, boolean isHalted) {
    cluster = SimulatedLogCluster.startCluster(replicaCount, SimulatedLogCluster.SETTINGS);
    cluster.setHalted(isHalted);
    List<SimulatedReplica> minority = cluster.listFollowers().subList(0, replicaCount / 2);
    for (SimulatedReplica replica : minority) {
      replica.crash();
      cluster.runForMs(3000);
    }
    return minority;
  }

  private void assertTradesOnceStarted(SimulatedReplica missing, boolean isDiskEmpty) {
    if (isDiskEmpty) {
      cluster.wipeDisk(missing);
    }
    cluster.startReplica(missing);

    long elapsedMs = cluster.awaitCommits(30);
    assertTrue(elapsedMs < MAX_RESUMPTION_MS, "elapsedMs " + elapsedMs);
    cluster.replicas.stream().filter(it -> !it.isRunning()).forEach(cluster::startReplica);
    cluster.verifyCompleteHistory();
  }
}
