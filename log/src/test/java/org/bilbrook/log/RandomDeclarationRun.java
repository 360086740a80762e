package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.toNanos;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.bilbrook.log.consensus.ConsensusLimits;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.transport.MemoryDisk;

/**
 * One seeded run in which changing majorities run, halts begin and end, and stopped replicas are
 * declared lost and return on their disks.
 *
 * <p>At most a minority of disks is damaged at a time. A declared replica counts among them only
 * while a recovery gate that has the declaration is not open.
 */
final class RandomDeclarationRun {
  private static final int ROUND_COUNT = 30;

  private final SimulatedLogCluster cluster;
  private final Random random;
  private final Map<SimulatedReplica, List<MemoryDisk>> oldDisks = new HashMap<>();
  private final Map<SimulatedReplica, Set<SimulatedReplica>> lostReplicasByGate = new HashMap<>();
  private final Set<SimulatedReplica> damagedReplicas = new HashSet<>();

  RandomDeclarationRun(long seed, int replicaCount) {
    cluster = new SimulatedLogCluster(seed, replicaCount, SimulatedLogCluster.SETTINGS);
    random = cluster.simulation.getRandom();
  }

  /** Throws {@link AssertionError} if a replica contradicts the history. */
  void runFaults() {
    cluster.setProposalIntervalMs(20L << random.nextInt(3));
    cluster.simulation.setDelay(50_000, toNanos(1 + random.nextInt(8)));
    for (SimulatedReplica replica : cluster.replicas) {
      replica.setLimits(new ConsensusLimits(1, 512, toNanos(100)));
      replica.setMaxDiskDelayNs(toNanos(1L << random.nextInt(5)));
      oldDisks.put(replica, new ArrayList<>());
      cluster.startReplica(replica);
    }
    cluster.awaitCommits(1);
    for (int round = 0; round < ROUND_COUNT; round++) {
      cluster.setHalted(random.nextInt(5) > 0);
      changeRunningReplicas();
      changePartitions();
      cluster.runForMs(random.nextInt(50));
      declareStoppedReplicasLost();
      cluster.runForMs(random.nextInt(1000));
      updateDamage();
    }
    cluster.simulation.healPartitions();
    cluster.replicas.forEach(replica -> replica.setMaxDiskDelayNs(toNanos(1)));
    cluster.replicas.stream().filter(r -> !r.isRunning()).forEach(cluster::startReplica);
    int commitCount = cluster.history.getCommitCount();
    cluster.runUntil(() -> cluster.history.getCommitCount() > commitCount || isRefusalRequired());
    if (isRefusalRequired()) {
      cluster.assertNoLeader();
    } else {
      cluster.awaitConvergence();
    }
  }

  /**
   * A log that has never left term 0 equals one that was created in place of a lost disk. Returns
   * whether all replicas refuse to recover, and a majority of intact disks needs such a log.
   */
  private boolean isRefusalRequired() {
    List<LogStatus> statuses = cluster.replicas.stream().map(cluster::getStatus).toList();
    List<LogStatus> intact = statuses.stream().filter(LogStatus::intact).toList();
    int minoritySize = statuses.size() / 2;
    return intact.size() > minoritySize
        && intact.stream().filter(status -> status.term() > 0).count() <= minoritySize
        && statuses.stream().allMatch(status -> status.detail().contains("disks are intact"));
  }

  private void changeRunningReplicas() {
    List<SimulatedReplica> replicas = new ArrayList<>(cluster.replicas);
    Collections.shuffle(replicas, random);
    int stoppedCount = Math.min(random.nextInt(4), replicas.size() / 2);
    replicas.forEach(replica -> oldDisks.get(replica).addFirst(replica.getDisk().createCopy()));
    replicas.subList(0, stoppedCount).forEach(this::stopReplica);
    for (SimulatedReplica replica : replicas.subList(stoppedCount, replicas.size())) {
      if (random.nextInt(3) == 0) {
        stopReplica(replica);
        damageDisk(replica);
      }
      if (!replica.isRunning()) {
        cluster.startReplica(replica);
      }
    }
  }

  private void stopReplica(SimulatedReplica replica) {
    replica.crash();
    lostReplicasByGate.remove(replica);
  }

  private void damageDisk(SimulatedReplica replica) {
    if (random.nextBoolean() && isWithinFaultLimit(replica)) {
      damagedReplicas.add(replica);
      List<MemoryDisk> copies = oldDisks.get(replica);
      int index = random.nextInt(Math.min(copies.size(), 5));
      replica.setDisk(index == 0 ? replica.createEmptyDisk() : copies.get(index).createCopy());
    }
  }

  private void changePartitions() {
    cluster.simulation.healPartitions();
    while (random.nextInt(3) == 0) {
      cluster.simulation.partitionOneWay(selectName(), random.nextBoolean() ? "*" : selectName());
    }
  }

  private void declareStoppedReplicasLost() {
    for (SimulatedReplica lost : cluster.replicas) {
      if (!lost.isRunning() && random.nextInt(4) > 0 && isWithinFaultLimit(lost)) {
        cluster.replicas.stream()
            .filter(replica -> replica.isRunning() && random.nextInt(8) > 0)
            .forEach(replica -> declareLost(replica, lost));
      }
    }
  }

  private void declareLost(SimulatedReplica replica, SimulatedReplica lost) {
    try {
      replica.getLog().getConsensus().declareLost(lost.getName());
      lostReplicasByGate.computeIfAbsent(replica, _ -> new HashSet<>()).add(lost);
    } catch (IllegalArgumentException e) {
      // The replica has not noticed yet that the connection has closed.
    }
  }

  private boolean isWithinFaultLimit(SimulatedReplica addedReplica) {
    Set<SimulatedReplica> faultyReplicas = new HashSet<>(damagedReplicas);
    lostReplicasByGate.values().forEach(faultyReplicas::addAll);
    faultyReplicas.add(addedReplica);
    return faultyReplicas.size() <= cluster.replicas.size() / 2;
  }

  private void updateDamage() {
    for (SimulatedReplica replica : cluster.replicas) {
      if (replica.isRunning()
          && cluster.getStatus(replica).role() != LogStatus.Role.RECOVERING
          && Metadata.load(replica.getDisk()).isIntact()) {
        damagedReplicas.remove(replica);
        lostReplicasByGate.remove(replica);
      }
    }
  }

  private String selectName() {
    return cluster.replicas.get(random.nextInt(cluster.replicas.size())).getName();
  }
}
