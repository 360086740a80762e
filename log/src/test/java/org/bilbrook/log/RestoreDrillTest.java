package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backup runs on other hosts, with a cluster file that still has one live follower's address. */
class RestoreDrillTest {
  private final SimulatedLogCluster live = SimulatedLogCluster.startCluster(3, SETTINGS);
  private final List<SimulatedReplica> drill = new ArrayList<>();
  private SimulatedReplica target;
  private long liveEpoch;

  @BeforeEach
  void startDrill() {
    SimulatedReplica leader = live.findLeader();
    liveEpoch = leader.getLog().getEpoch();
    target = live.replicas.stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow();
    MemoryDisk backup = live.createBackup(leader);
    for (String name : live.listNames()) {
      var copy =
          new SimulatedReplica(live.simulation, name, live.listNames(), SETTINGS, SEGMENT_LENGTH);
      copy.setHosts(it -> "drill-" + it);
      copy.setDisk(copy.createEmptyDisk());
      new LogCopier(backup, copy.getDisk(), SEGMENT_LENGTH).copyLog();
      drill.add(copy);
    }
    drill.forEach(this::startCopy);
    live.runForMs(8000);
    assertTrue(hasDrillLeader());
    drill.forEach(SimulatedReplica::crash);
    drill.removeIf(it -> it.getName().equals(target.getName()));
    drill.forEach(copy -> copy.setHosts(it -> it.equals(target.getName()) ? it : "drill-" + it));
  }

  @Test
  void copyDoesNotReplaceStreamOfLiveLeader() {
    String leaderName = live.findLeader().getName();

    drill.forEach(this::startCopy);

    for (int elapsedMs = 0; elapsedMs < 3000; elapsedMs += 10) {
      live.runForMs(10);
      assertEquals(leaderName, target.getLog().getStatus().leaderName());
    }
  }

  @Test
  void leaderOfCopyDoesNotFillEmptyDisk() {
    live.wipeDisk(target);
    live.separateReplicas(List.of(target));
    live.startReplica(target);
    drill.forEach(this::startCopy);
    live.runUntil(this::hasDrillLeader);
    live.runForMs(500);
    assertEquals(0, target.getLog().getEpoch());

    live.simulation.healPartitions();

    live.runUntil(() -> target.getLog().getStatus().restored());
    assertEquals(liveEpoch, target.getLog().getEpoch());
  }

  private boolean hasDrillLeader() {
    return drill.stream().anyMatch(it -> it.getLog().getStatus().role() == LogStatus.Role.LEADER);
  }

  private void startCopy(SimulatedReplica copy) {
    copy.createNetwork().addAgent(new IdleApplication(copy.start()));
  }

  /** Polls the log, since a replica whose application stalls does not lead. */
  private record IdleApplication(ReplicatedLog log) implements Agent, LogListener {
    @Override
    public int doWork() {
      return log.poll(this);
    }

    @Override
    public String roleName() {
      return "idle-application";
    }

    @Override
    public void onCommit(long index, long term, DirectBuffer buffer, int offset, int length) {}

    @Override
    public void onLeadershipGained(long term) {}

    @Override
    public void onLeadershipLost() {}

    @Override
    public byte[] createSnapshot() {
      return new byte[0];
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {}
  }
}
