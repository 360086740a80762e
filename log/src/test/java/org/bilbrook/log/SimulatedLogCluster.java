package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.Agent;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.transport.MemoryDisk;
import org.bilbrook.transport.Simulation;

/** Replicas with small segments, each with a {@link TestApplication} that proposes as leader. */
final class SimulatedLogCluster {
  static final int SEGMENT_LENGTH = 4096;
  static final LogSettings SETTINGS = new LogSettings(200, 1000, 0, 0, 0, "", 1 << 20);

  final Simulation simulation;
  final CommitHistory history = new CommitHistory();
  final List<SimulatedReplica> replicas = new ArrayList<>();

  private final Random random;
  private final Map<SimulatedReplica, TestApplication> applications = new HashMap<>();
  private final Set<SimulatedReplica> stalledApplications = new HashSet<>();
  private long proposalIntervalNs = toNanos(4);
  private final LogSettings settings;

  /** Also those that have been removed, which may still run. */
  private final List<SimulatedReplica> allReplicas = new ArrayList<>();

  private InvariantMonitor monitor;
  private int observedCommitCount;
  private long lastCommitTimeNs;
  private long maxCommitGapNs;

  SimulatedLogCluster(long seed, int replicaCount, LogSettings settings) {
    this.settings = settings;
    simulation = new Simulation(seed);
    simulation.setTickNs(toNanos(1));
    random = simulation.getRandom();
    List<String> names = IntStream.range(0, replicaCount).mapToObj(i -> "replica-" + i).toList();
    for (String name : names) {
      replicas.add(new SimulatedReplica(simulation, name, names, settings, SEGMENT_LENGTH));
    }
    allReplicas.addAll(replicas);
  }

  /** Returns a cluster that has a leader and some history, and is past its initial long timeout. */
  static SimulatedLogCluster startCluster(int replicaCount, LogSettings settings) {
    var cluster = new SimulatedLogCluster(1, replicaCount, settings);
    cluster.replicas.forEach(cluster::startReplica);
    cluster.awaitCommits(100);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(6000);
    cluster.setProposalIntervalMs(4);
    cluster.awaitCommits(5);
    return cluster;
  }

  static long toNanos(long durationMs) {
    return TimeUnit.MILLISECONDS.toNanos(durationMs);
  }

  void startReplica(SimulatedReplica replica) {
    var application = new TestApplication(history, replica.start(), random);
    applications.put(replica, application);
    stalledApplications.remove(replica);
    replica.createNetwork().addAgent(new ApplicationAgent(replica, application));
  }

  /** Checks the model's invariants after every step from now on. */
  void enableInvariantChecks() {
    monitor = new InvariantMonitor(allReplicas);
    lastCommitTimeNs = simulation.getTimeNs();
  }

  /** Returns the longest time without a commit since {@link #enableInvariantChecks}. */
  long getMaxCommitGapMs() {
    return TimeUnit.NANOSECONDS.toMillis(maxCommitGapNs);
  }

  /** Creates a stopped replica with an empty disk. Only its own cluster file lists it. */
  SimulatedReplica addReplica() {
    List<String> names = new ArrayList<>(listNames());
    names.add("replica-" + allReplicas.size());
    var replica =
        new SimulatedReplica(simulation, names.getLast(), names, settings, SEGMENT_LENGTH);
    replica.setDisk(replica.createEmptyDisk());
    replicas.add(replica);
    allReplicas.add(replica);
    return replica;
  }

  /** Adds and starts a replica, and waits until it has caught up. */
  SimulatedReplica addLearner() {
    SimulatedReplica learner = addReplica();
    runUntil(() -> pollRequest(new MemberRequest.Add(learner.getMember())).isEmpty());
    startReplica(learner);
    runUntil(() -> getStatus(learner).restored());
    return learner;
  }

  /** Removes {@code replica} from the log, and leaves its process running. */
  void removeReplica(SimulatedReplica replica, String successorName) {
    runUntil(
        () -> pollRequest(new MemberRequest.Remove(replica.getName(), successorName)).isEmpty());
    retireReplica(replica.getName());
  }

  /** Takes the replica {@code name} from {@link #replicas}, and returns it. */
  SimulatedReplica retireReplica(String name) {
    return replicas.remove(listNames().indexOf(name));
  }

  String pollRequest(MemberRequest request) {
    SimulatedReplica leader = findLeader();
    return leader == null ? "no leader" : leader.getLog().getConsensus().pollRequest(request);
  }

  List<String> listNames() {
    return replicas.stream().map(SimulatedReplica::getName).toList();
  }

  /** Partitions {@code side} from every other replica. */
  void separateReplicas(List<SimulatedReplica> side) {
    for (SimulatedReplica other : allReplicas) {
      if (!side.contains(other)) {
        side.forEach(replica -> simulation.partitionHosts(replica.getName(), other.getName()));
      }
    }
  }

  void restartReplica(SimulatedReplica replica) {
    replica.crash();
    startReplica(replica);
  }

  void wipeDisk(SimulatedReplica replica) {
    replica.crash();
    replica.setDisk(replica.createEmptyDisk());
  }

  MemoryDisk createBackup(SimulatedReplica replica) {
    MemoryDisk backup = replica.createEmptyDisk();
    new LogCopier(replica.getDisk(), backup, SEGMENT_LENGTH).copyLog();
    return backup;
  }

  /** Stops the replica, replaces its disk, and returns the end position of the restored log. */
  long restoreDisk(SimulatedReplica replica, MemoryDisk backup) {
    wipeDisk(replica);
    return new LogCopier(backup, replica.getDisk(), SEGMENT_LENGTH)
        .copyLog()
        .version()
        .endPosition();
  }

  /** Restarts every replica from {@code backup}, and accepts the loss of later commits. */
  void restoreCluster(MemoryDisk backup) {
    replicas.forEach(replica -> history.discardFromIndex(restoreDisk(replica, backup)));
    replicas.forEach(this::startReplica);
  }

  /** Checks that no replica leads after 5 s. */
  void assertNoLeader() {
    runForMs(5000);
    assertNull(findLeader());
  }

  /** Sets the mean interval between proposals; 0 stops them. */
  void setProposalIntervalMs(long intervalMs) {
    proposalIntervalNs = toNanos(intervalMs);
  }

  void setApplicationStalled(SimulatedReplica replica, boolean isStalled) {
    if (isStalled) {
      stalledApplications.add(replica);
    } else {
      stalledApplications.remove(replica);
    }
  }

  TestApplication getApplication(SimulatedReplica replica) {
    return applications.get(replica);
  }

  /** Returns the running leader of the highest term, or null. */
  SimulatedReplica findLeader() {
    SimulatedReplica leader = null;
    for (SimulatedReplica replica : replicas) {
      if (replica.isRunning()
          && getStatus(replica).role() == LogStatus.Role.LEADER
          && (leader == null || getStatus(replica).term() > getStatus(leader).term())) {
        leader = replica;
      }
    }
    return leader;
  }

  List<SimulatedReplica> listFollowers() {
    SimulatedReplica leader = findLeader();
    return replicas.stream().filter(replica -> !replica.equals(leader)).toList();
  }

  LogStatus getStatus(SimulatedReplica replica) {
    return replica.getLog().getStatus();
  }

  void runForMs(long durationMs) {
    if (monitor == null) {
      simulation.runFor(toNanos(durationMs));
    } else {
      long endNs = simulation.getTimeNs() + toNanos(durationMs);
      simulation.runUntil(() -> checkStep() && simulation.getTimeNs() >= endNs, Long.MAX_VALUE / 2);
    }
  }

  void runUntil(BooleanSupplier condition) {
    try {
      simulation.runUntil(() -> checkStep() && condition.getAsBoolean(), toNanos(30_000));
    } catch (AssertionError e) {
      var message = new StringBuilder(e.getMessage());
      for (SimulatedReplica replica : replicas) {
        message.append('\n').append(replica.getName()).append(": ");
        message.append(
            replica.isRunning()
                ? getStatus(replica) + " " + replica.getProbe().getConfiguration()
                : "stopped");
      }
      throw new AssertionError(message.toString(), e);
    }
  }

  /** Runs until {@code count} more entries are committed, and returns the virtual milliseconds. */
  long awaitCommits(int count) {
    long startNs = simulation.getTimeNs();
    int expectedCount = history.getCommitCount() + count;
    runUntil(() -> history.getCommitCount() >= expectedCount);
    return TimeUnit.NANOSECONDS.toMillis(simulation.getTimeNs() - startNs);
  }

  /** Commits more, stops the load, and waits until every replica has delivered everything. */
  void awaitConvergence() {
    awaitCommits(20);
    long previousIntervalNs = proposalIntervalNs;
    proposalIntervalNs = 0;
    runUntil(
        () ->
            findLeader() != null
                && replicas.stream()
                    .allMatch(
                        replica ->
                            getStatus(replica).commitIndex() == getStatus(findLeader()).lastIndex()
                                && getApplication(replica).getCommitCount()
                                    == history.getCommitCount()));
    runForMs(100);
    proposalIntervalNs = previousIntervalNs;
    assertEquals(List.of(), simulation.getHandlerErrors());
  }

  /** Checks that every replica becomes restored and then holds every committed entry. */
  void verifyCompleteHistory() {
    runUntil(() -> replicas.stream().allMatch(replica -> getStatus(replica).restored()));
    awaitConvergence();
    long previousIntervalNs = proposalIntervalNs;
    proposalIntervalNs = 0;
    runUntil(() -> replicas.stream().allMatch(replica -> getStatus(replica).restored()));
    for (SimulatedReplica replica : replicas) {
      try (LogReader reader = replica.getLog().openReader()) {
        assertEquals(history.getCommitCount(), history.verifyReader(reader), replica.getName());
      }
    }
    proposalIntervalNs = previousIntervalNs;
  }

  private boolean checkStep() {
    if (monitor != null) {
      monitor.checkInvariants();
      maxCommitGapNs = Math.max(maxCommitGapNs, simulation.getTimeNs() - lastCommitTimeNs);
      if (observedCommitCount != history.getCommitCount()) {
        observedCommitCount = history.getCommitCount();
        lastCommitTimeNs = simulation.getTimeNs();
      }
    }
    return true;
  }

  private final class ApplicationAgent implements Agent {
    private final SimulatedReplica replica;
    private final TestApplication application;
    private long nextProposalNs;

    ApplicationAgent(SimulatedReplica replica, TestApplication application) {
      this.replica = replica;
      this.application = application;
    }

    @Override
    public int doWork() {
      if (stalledApplications.contains(replica)) {
        return 0;
      }
      // Proposing first lets a deposed leader append before it has been told.
      if (proposalIntervalNs > 0
          && application.isLeader()
          && simulation.getTimeNs() >= nextProposalNs
          && !replica.getLog().isSpaceExhausted()) {
        nextProposalNs = simulation.getTimeNs() + random.nextLong(2 * proposalIntervalNs);
        application.proposeEntry(random.nextInt(random.nextInt(8) == 0 ? SEGMENT_LENGTH / 4 : 200));
      }
      return application.poll();
    }

    @Override
    public String roleName() {
      return "application";
    }
  }
}
