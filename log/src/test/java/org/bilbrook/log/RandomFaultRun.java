package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.toNanos;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.bilbrook.log.consensus.ConsensusLimits;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.transport.MemoryDisk;
import org.bilbrook.transport.Simulation;

/**
 * One seeded run: random faults under load, then healing, after which the cluster must converge.
 *
 * <p>At most a minority of disks is damaged at a time. A disk counts as damaged until its replica
 * votes again or, in the runs that check the stored history, until its backfill has ended.
 */
final class RandomFaultRun {
  private static final int FAULT_COUNT = 60;

  enum PlantedBug {
    NONE,
    NO_RECOVERY_GATE,
    CONFIRM_BEFORE_SYNC
  }

  private final SimulatedLogCluster cluster;
  private final Simulation simulation;
  private final Random random;
  private final PlantedBug bug;
  private final boolean checksHistory;
  private final Map<SimulatedReplica, List<MemoryDisk>> oldDisks = new HashMap<>();
  private final Map<SimulatedReplica, LogReader> longLivedReaders = new HashMap<>();
  private final Set<SimulatedReplica> damagedReplicas = new HashSet<>();
  private final Set<SimulatedReplica> unrestoredReplicas = new HashSet<>();

  RandomFaultRun(long seed, int replicaCount, PlantedBug bug) {
    this.bug = bug;
    cluster = new SimulatedLogCluster(seed, replicaCount, SimulatedLogCluster.SETTINGS);
    simulation = cluster.simulation;
    random = simulation.getRandom();
    checksHistory = seed % 2 == 0;
  }

  /** Returns the history, and throws {@link AssertionError} if a replica contradicts it. */
  CommitHistory runFaults() {
    simulation.setDelay(50_000, toNanos(1 + random.nextInt(4)));
    cluster.setProposalIntervalMs(1L << (1 + random.nextInt(6)));
    var limits =
        new ConsensusLimits(
            1 + random.nextInt(4), 64 << random.nextInt(5), toNanos(50L << random.nextInt(7)));
    for (SimulatedReplica replica : cluster.replicas) {
      replica.setMaxDiskDelayNs(toNanos(1L << random.nextInt(4)));
      replica.setLimits(limits);
      oldDisks.put(replica, new ArrayList<>(List.of(replica.getDisk().createCopy())));
      startReplica(replica);
    }
    cluster.awaitCommits(1);
    for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
      injectFault();
      cluster.runForMs(random.nextInt(random.nextInt(4) == 0 ? 900 : 60));
      updateDamage();
      verifyRandomRead();
      advanceLongLivedReader(selectReplica());
      if (random.nextInt(3) == 0) {
        repairReplica(selectReplica());
      } else if (random.nextInt(5) == 0) {
        repairAll();
        cluster.runForMs(random.nextInt(900));
      }
    }
    repairAll();
    simulation.setDelay(50_000, 200_000);
    cluster.replicas.forEach(replica -> replica.setMaxDiskDelayNs(toNanos(1)));
    cluster.awaitConvergence();
    if (checksHistory) {
      cluster.verifyCompleteHistory();
    }
    cluster.replicas.forEach(this::advanceLongLivedReader);
    return cluster.history;
  }

  private void injectFault() {
    SimulatedReplica leader = cluster.findLeader();
    SimulatedReplica target = leader != null && random.nextInt(3) == 0 ? leader : selectReplica();
    String otherName = selectReplica().getName();
    switch (random.nextInt(18)) {
      case 0 -> target.crash();
      case 1 -> restartReplica(target);
      case 2 -> target.getDisk().schedulePowerLoss(1 + random.nextInt(6));
      case 3 -> cluster.replicas.forEach(r -> r.getDisk().schedulePowerLoss(1 + random.nextInt(2)));
      case 4 -> target.setPaused(true);
      case 5 -> simulation.isolateHost(target.getName());
      case 6 -> simulation.partitionHosts(target.getName(), otherName);
      case 7 ->
          simulation.partitionOneWay(target.getName(), random.nextBoolean() ? "*" : otherName);
      case 8 -> simulation.resetConnections(target.getName(), otherName);
      case 9 -> target.setDiskHung(true);
      case 10 -> cluster.setApplicationStalled(target, true);
      case 11 -> transferLeadership(leader, otherName);
      case 12 -> simulation.setDelay(target.getName(), otherName, 0, toNanos(random.nextInt(40)));
      case 13 -> oldDisks.get(target).add(target.getDisk().createCopy());
      default -> damageDisk(target);
    }
  }

  private void damageDisk(SimulatedReplica target) {
    Set<SimulatedReplica> others = new HashSet<>(damagedReplicas);
    if (checksHistory) {
      others.addAll(unrestoredReplicas);
    }
    others.remove(target);
    if (others.size() >= cluster.replicas.size() / 2) {
      return;
    }
    damagedReplicas.add(target);
    unrestoredReplicas.add(target);
    target.crash();
    List<MemoryDisk> copies = oldDisks.get(target);
    switch (random.nextInt(4)) {
      case 0 -> cluster.wipeDisk(target);
      case 1 -> flipBitInTail(target.getDisk());
      default -> target.setDisk(copies.get(random.nextInt(copies.size())).createCopy());
    }
    if (random.nextBoolean()) {
      startReplica(target);
    }
  }

  /** Damages a file that is loaded at the next start. */
  private void flipBitInTail(MemoryDisk disk) {
    var tail = new LogTail(SEGMENT_LENGTH, () -> 0);
    LogLoader.loadLog(disk, tail);
    String name =
        random.nextInt(4) == 0
            ? LogFiles.SNAPSHOT_NAMES.get(random.nextInt(LogFiles.SNAPSHOT_NAMES.size()))
            : LogFiles.getSegmentName(tail.getSnapshot().getSegmentNumber());
    byte[] content = disk.readAll(name);
    // A replica refuses to start if neither the first segment nor any snapshot is usable.
    if (content != null && content.length > 0 && disk.hasFile(LogFiles.getSegmentName(0))) {
      disk.flipBit(name, random.nextInt(content.length));
    }
  }

  private void transferLeadership(SimulatedReplica leader, String targetName) {
    if (leader != null && !leader.isPaused()) {
      try {
        leader.getLog().getConsensus().transferLeadership(targetName);
      } catch (IllegalArgumentException e) {
        // The random target is not eligible.
      }
    }
  }

  private void updateDamage() {
    for (SimulatedReplica replica : cluster.replicas) {
      if (replica.isRunning()) {
        LogStatus status = cluster.getStatus(replica);
        if (status.role() != LogStatus.Role.RECOVERING
            && Metadata.load(replica.getDisk()).isIntact()) {
          damagedReplicas.remove(replica);
        }
        if (status.restored()) {
          unrestoredReplicas.remove(replica);
        } else {
          unrestoredReplicas.add(replica);
        }
      }
    }
  }

  /** Reads from an arbitrary byte position, which must give the next committed entry. */
  private void verifyRandomRead() {
    SimulatedReplica replica = selectReplica();
    int commitCount = cluster.history.getCommitCount();
    if (!replica.isRunning() || commitCount < 2) {
      return;
    }
    int ordinal = commitCount - 1 - random.nextInt(Math.min(commitCount - 1, SEGMENT_LENGTH / 32));
    long previousIndex = cluster.history.getCommit(ordinal - 1).index();
    CommitHistory.Commit expected = cluster.history.getCommit(ordinal);
    try (LogReader reader = replica.getLog().openReader()) {
      if (expected.index() >= reader.getFirstIndex() && expected.index() <= reader.getLastIndex()) {
        reader.readEntry(random.nextLong(previousIndex + 1, expected.index() + 1));
        assertEquals(expected, CommitHistory.getLoadedCommit(reader));
      }
    }
  }

  /** Reads on from the last entry of a reader that has been open since the replica started. */
  private void advanceLongLivedReader(SimulatedReplica replica) {
    LogReader reader = longLivedReaders.get(replica);
    if (!replica.isRunning() || reader.isBackfilling()) {
      return;
    }
    for (int ordinal = 0; ordinal < cluster.history.getCommitCount(); ordinal++) {
      CommitHistory.Commit expected = cluster.history.getCommit(ordinal);
      if (expected.index() > reader.getEntryIndex() && expected.index() <= reader.getLastIndex()) {
        reader.readEntry(reader.getEntryIndex() + 1);
        assertEquals(expected, CommitHistory.getLoadedCommit(reader));
      }
    }
  }

  private void repairAll() {
    cluster.replicas.forEach(this::repairReplica);
  }

  private void repairReplica(SimulatedReplica replica) {
    simulation.healPartitions();
    replica.getDisk().schedulePowerLoss(0);
    replica.setPaused(false);
    replica.setDiskHung(false);
    cluster.setApplicationStalled(replica, false);
    cluster.replicas.forEach(r -> simulation.setDelay(replica.getName(), r.getName(), 0, 500_000));
    if (!replica.isRunning()) {
      startReplica(replica);
    }
  }

  private void restartReplica(SimulatedReplica replica) {
    replica.crash();
    startReplica(replica);
  }

  private void startReplica(SimulatedReplica replica) {
    replica.getDisk().schedulePowerLoss(0);
    replica.getDisk().setSyncSkipped(bug == PlantedBug.CONFIRM_BEFORE_SYNC);
    cluster.startReplica(replica);
    longLivedReaders.put(replica, replica.getLog().openReader());
    if (bug == PlantedBug.NO_RECOVERY_GATE) {
      replica.getProbe().bypassGate();
    }
  }

  private SimulatedReplica selectReplica() {
    return cluster.replicas.get(random.nextInt(cluster.replicas.size()));
  }
}
