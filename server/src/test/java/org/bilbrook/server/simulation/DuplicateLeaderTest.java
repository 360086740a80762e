package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.server.node.admin.TopologySubscriber;
import org.bilbrook.server.node.topology.Announcement;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A second process announces itself with the leader's name and certificate. */
class DuplicateLeaderTest {
  private ScriptedRun run;
  private ReplicaHost leader;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
    leader = run.findLeader();
  }

  @Test
  void refusesDuplicateOfLeader() {
    assertDuplicateIsRefused();
  }

  @Test
  void refusesDuplicateThatOneFollowerHasAdmitted() {
    ReplicaHost follower =
        run.cluster.replicas.stream().filter(it -> !it.isLeader()).findFirst().orElseThrow();
    run.simulation.resetConnections(leader.name, follower.name);
    run.simulation.partitionOneWay(leader.name, follower.name);

    assertDuplicateIsRefused();
  }

  private void assertDuplicateIsRefused() {
    List<String> refusals = new ArrayList<>();
    SimulatedNetwork network =
        run.simulation.createNetwork("duplicate", leader.name, run.simulation.getClock());
    network.addAgent(
        new TopologySubscriber(
            network,
            run.cluster.template.tlsMaterial(),
            new LiveTopology(run.cluster.config),
            leader.name,
            Announcement.fromConfig(1, leader.config),
            () -> run.cluster.registry,
            refusals::add));
    run.runForMs(50);
    run.simulation.healPartitions();
    run.runForMs(3000);

    assertFalse(refusals.isEmpty(), "the duplicate of " + leader.name + " was not refused");
    assertTrue(leader.isLeader());
  }
}
