package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.toNanos;

import java.util.ArrayList;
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
 * One seeded run in which an operator changes the replicas under load. Faults begin at random
 * times, and at the moment at which some replica stores a configuration. Then the cluster must
 * converge.
 *
 * <p>A third of the seeds keep five core members and damage up to two disks at a time. The others
 * start with three, resize, and damage one. Half of the seeds also check the stored history, and so
 * count a replica as damaged while it copies old segments.
 */
final class RandomMembershipRun {
  private static final int ROUND_COUNT = 40;

  private final SimulatedLogCluster cluster;
  private final Random random;
  private final boolean keepsFive;
  private final boolean checksHistory;
  private final ConsensusLimits limits;
  private final Map<SimulatedReplica, List<MemoryDisk>> oldDisks = new HashMap<>();
  private final Set<SimulatedReplica> damagedReplicas = new HashSet<>();
  private final Set<SimulatedReplica> unrestoredReplicas = new HashSet<>();

  /** The operator repeats it until it is complete or refused. */
  private MemberRequest request;

  RandomMembershipRun(long seed) {
    keepsFive = seed % 3 == 0;
    checksHistory = seed % 2 == 0;
    cluster = new SimulatedLogCluster(seed, keepsFive ? 5 : 3, SimulatedLogCluster.SETTINGS);
    cluster.enableInvariantChecks();
    random = cluster.simulation.getRandom();
    limits = new ConsensusLimits(1, 512, toNanos(50L << random.nextInt(5)));
  }

  /** Returns the last configuration, and throws {@link AssertionError} after a violation. */
  Configuration runFaults() {
    cluster.setProposalIntervalMs(4L << random.nextInt(5));
    cluster.simulation.setDelay(50_000, toNanos(1 + random.nextInt(8)));
    cluster.replicas.forEach(this::prepareReplica);
    cluster.replicas.forEach(cluster::startReplica);
    cluster.awaitCommits(1);
    for (int round = 0; round < ROUND_COUNT; round++) {
      if (request == null && random.nextBoolean()) {
        selectRequest();
      }
      runPeriod(random.nextInt(600), random.nextBoolean());
      for (int count = random.nextInt(5); count > 0; count--) {
        injectFault();
      }
      runPeriod(random.nextInt(random.nextBoolean() ? 1200 : 100), random.nextBoolean());
      if (random.nextInt(3) == 0) {
        repairAll();
        runPeriod(random.nextInt(800), false);
      } else if (random.nextBoolean()) {
        repairReplica(selectReplica());
      }
    }
    repairAll();
    cluster.simulation.setDelay(50_000, 200_000);
    cluster.replicas.forEach(replica -> replica.setMaxDiskDelayNs(toNanos(1)));
    cluster.setProposalIntervalMs(4);
    // A replica whose file and disk name no current replica needs the current file.
    for (SimulatedReplica replica : cluster.replicas) {
      if (cluster.getStatus(replica).role() == LogStatus.Role.RECOVERING) {
        replica.setReplicaNames(cluster.listNames());
        cluster.restartReplica(replica);
      }
    }
    // Otherwise a segment may be lost on every replica, and no replica can then be removed.
    if (checksHistory) {
      cluster.runUntil(() -> pollRequest() == null);
      cluster.verifyCompleteHistory();
    } else {
      cluster.runUntil(() -> pollRequest() == null || isHistoryLost());
      cluster.awaitCommits(30);
    }
    return cluster.findLeader().getProbe().getConfiguration();
  }

  private boolean isHistoryLost() {
    return cluster.replicas.stream()
        .allMatch(it -> cluster.getStatus(it).detail().startsWith("backfilling"));
  }

  private void selectRequest() {
    SimulatedReplica leader = cluster.findLeader();
    if (leader == null) {
      return;
    }
    List<String> learners = leader.getProbe().getConfiguration().listLearnerNames();
    int replicaCount = cluster.replicas.size();
    if (keepsFive
        ? replicaCount == 5
        : replicaCount == 3 || (replicaCount < 6 && random.nextInt(3) == 0)) {
      SimulatedReplica learner = cluster.addReplica();
      prepareReplica(learner);
      cluster.startReplica(learner);
      request = new MemberRequest.Add(learner.getMember());
    } else if (!keepsFive || !learners.isEmpty()) {
      String name = selectReplica().getName();
      boolean hasSuccessor =
          !learners.isEmpty() && !learners.contains(name) && (keepsFive || random.nextBoolean());
      request = new MemberRequest.Remove(name, hasSuccessor ? learners.getFirst() : "");
    }
  }

  private MemberRequest pollRequest() {
    SimulatedReplica leader = cluster.findLeader();
    if (request == null || leader == null || leader.isPaused()) {
      return request;
    }
    try {
      if (leader.getLog().getConsensus().pollRequest(request).isEmpty()) {
        if (request instanceof MemberRequest.Remove remove) {
          SimulatedReplica removed = cluster.retireReplica(remove.name());
          damagedReplicas.remove(removed);
          unrestoredReplicas.remove(removed);
        }
        request = null;
      }
    } catch (IllegalArgumentException e) {
      // The request may have been appended by another leader, so the operator keeps repeating it
      // unless a successor is missing.
      if (e.getMessage().contains("add its successor")) {
        request = null;
      }
    }
    return request;
  }

  /** Runs for {@code durationMs}, or until some replica's configuration changes. */
  private void runPeriod(int durationMs, boolean stopsAtChange) {
    long initialSum = sumConfigurationNumbers();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      if (elapsedMs % 10 == 0) {
        pollRequest();
      }
      cluster.runForMs(1);
      long sum = sumConfigurationNumbers();
      if (stopsAtChange && sum != initialSum && random.nextBoolean()) {
        break;
      }
      initialSum = sum;
    }
    for (SimulatedReplica replica : cluster.replicas) {
      if (replica.isRunning() && cluster.getStatus(replica).restored()) {
        unrestoredReplicas.remove(replica);
      } else if (replica.isRunning()) {
        unrestoredReplicas.add(replica);
      }
    }
    damagedReplicas.removeIf(
        replica ->
            replica.isRunning()
                && cluster.getStatus(replica).role() != LogStatus.Role.RECOVERING
                && Metadata.load(replica.getDisk()).isIntact());
  }

  private long sumConfigurationNumbers() {
    long sum = 0;
    for (SimulatedReplica replica : cluster.replicas) {
      sum += replica.isRunning() ? replica.getProbe().getConfiguration().number() : 0;
    }
    return sum;
  }

  private void injectFault() {
    SimulatedReplica leader = cluster.findLeader();
    SimulatedReplica target = leader != null && random.nextInt(3) == 0 ? leader : selectReplica();
    String otherName = selectReplica().getName();
    switch (random.nextInt(14)) {
      case 0 -> target.crash();
      case 1 -> cluster.restartReplica(target);
      case 2 -> target.setPaused(true);
      case 3 -> cluster.simulation.isolateHost(target.getName());
      case 4 -> cluster.simulation.partitionHosts(target.getName(), otherName);
      case 5 -> cluster.simulation.partitionOneWay(target.getName(), otherName);
      case 6 -> target.setDiskHung(true);
      case 7 ->
          cluster.simulation.setDelay(target.getName(), otherName, toNanos(random.nextInt(80)), 0);
      case 8 -> splitNetwork();
      case 9 -> {
        cluster.replicas.forEach(SimulatedReplica::crash);
        cluster.replicas.stream().filter(_ -> random.nextInt(4) > 0).forEach(cluster::startReplica);
      }
      case 10 -> cluster.replicas.forEach(it -> oldDisks.get(it).add(it.getDisk().createCopy()));
      default -> damageDisk(target);
    }
  }

  private void splitNetwork() {
    cluster.simulation.healPartitions();
    List<SimulatedReplica> side =
        cluster.replicas.stream().filter(_ -> random.nextBoolean()).toList();
    cluster.separateReplicas(side);
  }

  private void damageDisk(SimulatedReplica target) {
    Set<SimulatedReplica> others = new HashSet<>(damagedReplicas);
    if (checksHistory) {
      others.addAll(unrestoredReplicas);
    }
    others.remove(target);
    if (others.size() >= (keepsFive ? 2 : 1)) {
      return;
    }
    damagedReplicas.add(target);
    unrestoredReplicas.add(target);
    List<MemoryDisk> copies = oldDisks.get(target);
    cluster.wipeDisk(target);
    if (random.nextInt(3) > 0) {
      int index = random.nextBoolean() ? copies.size() - 1 : random.nextInt(copies.size());
      target.setDisk(copies.get(index).createCopy());
    }
    if (random.nextBoolean()) {
      target.setReplicaNames(cluster.listNames());
    }
    if (random.nextInt(4) > 0) {
      cluster.startReplica(target);
    }
  }

  private void prepareReplica(SimulatedReplica replica) {
    replica.setLimits(limits);
    replica.setMaxDiskDelayNs(toNanos(1L << random.nextInt(5)));
    oldDisks.put(replica, new ArrayList<>(List.of(replica.getDisk().createCopy())));
  }

  private void repairAll() {
    cluster.simulation.healPartitions();
    cluster.replicas.forEach(this::repairReplica);
  }

  private void repairReplica(SimulatedReplica replica) {
    replica.setPaused(false);
    replica.setDiskHung(false);
    cluster.replicas.forEach(
        other -> cluster.simulation.setDelay(replica.getName(), other.getName(), 0, 500_000));
    if (!replica.isRunning()) {
      cluster.startReplica(replica);
    }
  }

  private SimulatedReplica selectReplica() {
    return cluster.replicas.get(random.nextInt(cluster.replicas.size()));
  }
}
