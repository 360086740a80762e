package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.log.SimulatedReplica;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  @ExpectedFailure("journal/bug-leader-with-too-little-bandwidth.md")
  void replacesLeaderWhoseReplicationLacksBandwidth() {
    limitReplicationRate(leader);

    run.runForMs(7000);

    assertNotEquals(leader, run.findLeader());
    run.assertTrading();
  }

  @Test
  @ExpectedFailure("journal/bug-alternating-leaders.md")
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

  private void limitReplicationRate(ReplicaHost replica) {
    List<String> names = run.cluster.replicas.stream().map(host -> host.name).toList();
    run.simulation.limitPortRate(
        replica.name, names, SimulatedReplica.LOG_PORT, REPLICATION_BYTES_PER_SECOND);
  }
}
