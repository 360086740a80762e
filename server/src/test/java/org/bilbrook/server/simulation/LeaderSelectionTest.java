package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.log.SimulatedReplica;
import org.bilbrook.server.node.config.NodeRole;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leadership moves once, to a replica that has bandwidth, space and connections. */
class LeaderSelectionTest {
  /** Somewhat less than the replication of the scripted load needs. */
  private static final long REPLICATION_BYTES_PER_SECOND = 150_000;

  private ScriptedRun run;
  private ReplicaHost leader;
  private long initialTerm;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
    leader = run.findLeader();
    initialTerm = run.getTerm();
  }

  @Test
  void replacesLeaderWhoseReplicationLacksBandwidth() {
    limitReplicationRate(leader);

    run.runForMs(7000);

    assertNotEquals(leader, run.findLeader());
    run.assertTrading();
  }

  @Test
  void replacesLeaderOnlyOnceIfEveryReplicaLacksBandwidth() {
    run.cluster.replicas.forEach(this::limitReplicationRate);

    run.runForMs(16_000);

    assertEquals(initialTerm + 1, run.getTerm());
  }

  @Test
  void prefersLaggingReplicaToOneWithoutSpaceOrIngresses() {
    List<ReplicaHost> followers =
        run.cluster.replicas.stream().filter(replica -> !replica.equals(leader)).toList();
    ReplicaHost expected = followers.getLast();
    expected.log.setWriteLatencyNs(5 * MILLISECOND_NS);
    GreyFault.PARTITION.injectFault(followers.getFirst(), NodeRole.INGRESS);
    run.runForMs(1500);

    leader.fillDisk();

    run.runForMs(2000);
    assertEquals(expected, run.findLeader());
    assertEquals(initialTerm + 1, run.getTerm());
  }

  @Test
  void replicaWithoutSpaceLeadsOnlyIfOthersAreCutOff() {
    List<ReplicaHost> followers =
        run.cluster.replicas.stream().filter(replica -> !replica.equals(leader)).toList();
    followers.getFirst().fillDisk();
    GreyFault.PARTITION.injectFault(followers.getLast(), NodeRole.INGRESS);
    run.runForMs(1500);
    assertFalse(leader.transferLeadership(followers.getFirst()));
    GreyFault.PARTITION.injectFault(leader, NodeRole.INGRESS);

    run.runForMs(3000);

    assertEquals(followers.getFirst(), run.findLeader());
    assertEquals(initialTerm + 1, run.getTerm());
  }

  /** The offsets are those of the ports for fragments, keys and stripes. Probes still pass. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7})
  void replacesLeaderWithBlockedPort(int portOffset) {
    ReplicaHost blocked =
        run.cluster.replicas.stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow();
    run.simulation.blockPort(blocked.config.ports().basePort() + portOffset);
    run.simulation.resetConnections(blocked.name);
    run.runForMs(1000);
    assertTrue(leader.transferLeadership(blocked));

    run.runForMs(3000);

    assertNotEquals(blocked, run.findLeader());
    assertEquals(initialTerm + 2, run.getTerm());
    run.assertTrading();
  }

  /** The leader's end of each connection stays open, because no reset arrives. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7})
  void replacesLeaderWhosePortDropsPackets(int portOffset) {
    run.simulation.setDroppedPort(leader.name, leader.config.ports().basePort() + portOffset);

    run.runForMs(2200);

    assertNotEquals(leader, run.findLeader());
    run.runForMs(3000);
    assertEquals(initialTerm + 1, run.getTerm());
    run.assertTrading();
  }

  @Test
  void keepsLeaderWhileEveryBatchPortDropsPackets() {
    for (ReplicaHost replica : run.cluster.replicas) {
      run.simulation.setDroppedPort(replica.name, replica.config.ports().basePort() + 7);
    }

    run.runForMs(6000);

    assertEquals(initialTerm, run.getTerm());
  }

  /** The durations are below, just above and far above the silence timeout. */
  @ParameterizedTest
  @ValueSource(ints = {550, 700, 1500})
  void keepsLeaderWhileIngressOrRelayIsPaused(int pauseMs) {
    for (ServiceHost host : run.cluster.services) {
      if (host.config.role() != NodeRole.REPLICA) {
        host.setPaused(true);
        run.runForMs(pauseMs);
        host.setPaused(false);
        run.runForMs(500);
      }
    }

    assertEquals(initialTerm, run.getTerm());
  }

  private void limitReplicationRate(ReplicaHost replica) {
    List<String> names = run.cluster.replicas.stream().map(host -> host.name).toList();
    run.simulation.limitPortRate(
        replica.name, names, SimulatedReplica.LOG_PORT, REPLICATION_BYTES_PER_SECOND);
  }
}
