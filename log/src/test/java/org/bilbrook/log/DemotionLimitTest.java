package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bound on the outage of a majority that needs a demoted replica, in virtual time. */
class DemotionLimitTest {
  private static final long MAX_RESUMPTION_MS = 2000;

  private SimulatedLogCluster cluster;

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false", "5, true"})
  void tradesOnceReplicaReturnsThatFailedAfterDemotion(int replicaCount, boolean isDiskEmpty) {
    List<SimulatedReplica> demoted = stopMinority(replicaCount);
    SimulatedReplica failed = cluster.findLeader();
    failed.crash();
    demoted.forEach(cluster::startReplica);
    cluster.assertNoLeader();
    for (SimulatedReplica replica : cluster.replicas) {
      if (replica.isRunning() && !demoted.contains(replica)) {
        String detail = cluster.getStatus(replica).detail();
        assertTrue(
            detail.startsWith("start [" + failed.getName() + "], on an empty disk if need be"),
            detail);
      }
    }

    assertTradesOnceStarted(failed, isDiskEmpty);
  }

  private List<SimulatedReplica> stopMinority(int replicaCount) {
    cluster = SimulatedLogCluster.startCluster(replicaCount, SimulatedLogCluster.SETTINGS);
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
