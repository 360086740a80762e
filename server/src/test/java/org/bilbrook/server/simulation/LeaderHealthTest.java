package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader is replaced when a follower would do clearly better, and only then. */
class LeaderHealthTest {
  private ScriptedRun run;
  private SimulatedCluster cluster;
  private ReplicaHost leader;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
    cluster = run.cluster;
    leader = run.findLeader();
  }

  @AfterEach
  void checkPromises() {
    run.assertPromisesKept();
  }

  @ParameterizedTest
  @CsvSource({
    "PARTITION, INGRESS",
    "BLOCK_INBOUND, INGRESS",
    "PARTITION, RELAY",
    "BLOCK_OUTBOUND, RELAY",
    "THROTTLE, RELAY",
    "THROTTLE, REPLICA",
    "SLOW_CPU, REPLICA",
    "SLOW_DISK, REPLICA"
  })
  void replacesSlowOrPartlyConnectedLeader(GreyFault fault, NodeRole role) {
    fault.injectFault(leader, role);

    assertLeaderIsReplaced();
  }

  @ParameterizedTest
  @EnumSource
  void replacesLeaderWithDelayedLinks(NodeRole role) {
    run.simulation.impairLinks(leader.name, listNames(role), 10 * MILLISECOND_NS, Long.MAX_VALUE);

    assertLeaderIsReplaced();
  }

  @ParameterizedTest
  @ValueSource(strings = {"release", "sequencer"})
  void replacesLeaderWithHungThread(String threadName) {
    leader.getContext().pauseThread(threadName);

    assertLeaderIsReplaced();
  }

  @Test
  void replacesLeaderWithFullDisk() {
    leader.fillDisk();

    assertLeaderIsReplaced();
  }

  @Test
  void replacesLeaderWithFlappingLinksOnce() {
    long term = run.getTerm();
    for (int cycle = 0; cycle < 8; cycle++) {
      GreyFault.PARTITION.injectFault(leader, NodeRole.RELAY);
      run.runForMs(200);
      run.simulation.healPartitions();
      run.runForMs(400);
    }

    assertNotEquals(leader, run.findLeader());
    assertEquals(term + 1, run.getTerm());
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "cpu", "disk", "network", "one ingress"})
  void keepsLeaderUnlessFollowersAreFaster(String slowPart) {
    long term = run.getTerm();
    List<String> names = cluster.services.stream().map(it -> it.name).toList();
    long delayNs = 15 * MILLISECOND_NS;
    switch (slowPart) {
      case "cpu" -> names.forEach(name -> run.simulation.setCpuShare(name, 0.5));
      case "disk" -> cluster.replicas.forEach(it -> it.log.setWriteLatencyNs(3 * delayNs));
      case "network" ->
          names.forEach(name -> run.simulation.impairLinks(name, names, delayNs, Long.MAX_VALUE));
      case "one ingress" -> run.simulation.impairLinks("ingress-1", names, delayNs, Long.MAX_VALUE);
      default -> {}
    }
    run.runForMs(8000);

    assertEquals(term, run.getTerm());
  }

  @Test
  void keepsLeaderWhoseOwnTrafficQueuesOnItsLinks() {
    long term = run.getTerm();
    for (int step = 0; step < 250; step++) {
      long delayNs = run.simulation.getRandom().nextLong(2 * MILLISECOND_NS, 80 * MILLISECOND_NS);
      cluster.services.forEach(it -> run.simulation.setDelay(leader.name, it.name, delayNs, 0));
      run.runForMs(20);
    }

    assertEquals(term, run.getTerm());
    cluster.services.forEach(it -> run.simulation.setDelay(leader.name, it.name, 50_000, 0));
  }

  @Test
  void replacesLeaderOnlyOnceIfLeadingMakesAnyReplicaSlow() {
    long term = run.getTerm();
    for (int step = 0; step < 80; step++) {
      cluster.replicas.forEach(it -> run.simulation.setCpuShare(it.name, it.isLeader() ? 0.3 : 1));
      run.runForMs(100);
    }
    run.simulation.endImpairments();

    assertEquals(term + 1, run.getTerm());
  }

  @ParameterizedTest
  @ValueSource(longs = {5_365_733, 10_000_000, 20_000_000})
  void replacesSuccessorThatBecomesSlowForAnotherCause(long delayNs) {
    GreyFault.SLOW_DISK.injectFault(leader, NodeRole.REPLICA);
    run.runForMs(1000);
    assertNotEquals(leader, run.findLeader());
    leader = run.findLeader();

    run.simulation.impairLinks(leader.name, listNames(NodeRole.RELAY), delayNs, Long.MAX_VALUE);

    assertLeaderIsReplaced();
  }

  @Test
  void replacesCongestedLeaderAlthoughFollowerWithLongerLogWasSlow() {
    List<ReplicaHost> followers =
        cluster.replicas.stream().filter(replica -> !replica.equals(leader)).toList();
    followers.getFirst().log.setDiskHung(true);
    run.runForMs(1000);
    followers.getFirst().log.setDiskHung(false);
    run.runForMs(200);
    run.simulation.impairLinks(leader.name, List.of(followers.getLast().name), 0, 100);
    run.runForMs(50);

    GreyFault.THROTTLE.injectFault(leader, NodeRole.REPLICA);

    run.runForMs(3000);
    assertNotEquals(leader, run.findLeader());
    run.assertTrading();
  }

  private void assertLeaderIsReplaced() {
    run.runForMs(1000);
    assertNotEquals(leader, run.findLeader(), cluster::describeState);
    long term = run.getTerm();
    run.runForMs(1800);
    run.assertTrading();
    assertEquals(term, run.getTerm());
  }

  private List<String> listNames(NodeRole role) {
    return cluster.config.getNodes(role).stream().map(NodeConfig::name).toList();
  }
}
