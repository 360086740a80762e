package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.server.ingress.IngressStatus;
import org.bilbrook.server.node.admin.TestRegistries;
import org.bilbrook.server.relay.TreeAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader is paused during a forced recovery, and returns while the new epoch has no leader. */
class PreviousEpochTest {
  private static final long NEW_EPOCH = 77;

  @Test
  void ingressesAndRelaysIgnoreLeaderOfPreviousEpoch(@TempDir Path directory) throws IOException {
    var run = new ScriptedRun(directory);
    SimulatedCluster cluster = run.cluster;
    ReplicaHost oldLeader = run.findLeader();
    List<ReplicaHost> others =
        cluster.replicas.stream().filter(it -> !it.equals(oldLeader)).toList();
    oldLeader.setPaused(true);
    others.forEach(ReplicaHost::crash);
    others.forEach(ReplicaHost::start);
    run.runForMs(1000);
    others.forEach(it -> it.log.getLog().getConsensus().forceRecovery(NEW_EPOCH));
    cluster.registry = TestRegistries.withEpoch(cluster.registry, NEW_EPOCH);
    run.runForMs(3000);
    assertTrue(
        listStatuses(cluster, IngressStatus.class).stream().allMatch(IngressStatus::isReady));
    others.forEach(ReplicaHost::crash);
    run.runForMs(1500);

    oldLeader.setPaused(false);

    assertTrue(oldLeader.isLeader());
    for (int elapsedMs = 0; oldLeader.isLeader(); elapsedMs += 10) {
      assertTrue(elapsedMs < 5000, "oldLeader has not resigned after " + elapsedMs + " ms");
      run.runForMs(10);
      for (TreeAgent.TreeStatus relay : listStatuses(cluster, TreeAgent.TreeStatus.class)) {
        assertEquals(NEW_EPOCH, relay.epoch());
      }
      assertFalse(
          listStatuses(cluster, IngressStatus.class).stream().anyMatch(IngressStatus::isReady));
    }
  }

  private static <T> List<T> listStatuses(SimulatedCluster cluster, Class<T> type) {
    return cluster.services.stream()
        .flatMap(service -> service.getContext().collectStatus().stream())
        .<Object>flatMap(
            status -> (status instanceof List<?> list ? list : List.of(status)).stream())
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }
}
