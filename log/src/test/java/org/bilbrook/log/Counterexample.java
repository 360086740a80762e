package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.bilbrook.log.SimulatedLogCluster.toNanos;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.bilbrook.transport.MemoryDisk;
import org.bilbrook.transport.Simulation;

/**
 * Executions within the fault bound that break an invariant if the log has a {@link ModelBug}. The
 * replica {@code a} leads at first, {@code b} and {@code c} follow, and {@code d} is a learner.
 */
final class Counterexample {
  private final Map<SimulatedReplica, MemoryDisk> oldDisks = new HashMap<>();
  private final SimulatedLogCluster cluster;
  private final Simulation simulation;
  private final SimulatedReplica a;
  private final SimulatedReplica b;
  private final SimulatedReplica c;
  private SimulatedReplica d;

  private Counterexample(int replicaCount) {
    cluster = SimulatedLogCluster.startCluster(replicaCount, SETTINGS);
    cluster.enableInvariantChecks();
    simulation = cluster.simulation;
    a = cluster.findLeader();
    b = cluster.listFollowers().get(0);
    c = cluster.listFollowers().get(1);
  }

  /** Runs the execution for the bug {@code bugName}, and then requires the cluster to recover. */
  static void runExecution(String bugName) {
    ModelBug bug = ModelBug.valueOf(bugName);
    var run = new Counterexample(bug == ModelBug.DEMOTION_REDUCES_QUORUM ? 5 : 3);
    switch (bug) {
      case NEW_QUORUM_ONLY, SINGLE_ENTRY, FINAL_BEFORE_COMMIT, LEARNER_COUNTS ->
          run.splitBeforeJointRecord();
      case OLD_QUORUM_ONLY -> run.splitAfterJointCommit();
      case NEW_VOTER_STANDS -> run.forgetVoteForNewVoter();
      case OLD_VOTER_STANDS -> run.forgetVoteForOldVoter();
      case LEADER_REMOVES_ITSELF -> run.forgetConfirmationToRemovedLeader();
      case GATE_USES_OWN_LOG, GATE_SKIPS_NEW_VOTERS -> run.rollBackAfterPromotion();
      case GATE_SKIPS_OLD_VOTERS -> run.rollBackBesideUncommittedDemotion();
      case ADMIT_BEFORE_COMMIT -> run.restartBesideDeposedLeader();
      case DEMOTION_REDUCES_QUORUM -> run.rollBackTwoOfFive();
      case NO_FENCE, ONE_ROUND_FOR_ADDED_REPORTER -> run.rollBackAfterGrowth();
      case ONE_ROUND -> run.loseDisksDuringOneRound();
    }
    run.verifyRecovery();
  }

  private void splitBeforeJointRecord() {
    prepareReplacement(c);
    cluster.separateReplicas(List.of(a, d));
    runUnderLoad(1000);
  }

  private void splitAfterJointCommit() {
    prepareReplacement(c);
    cluster.runUntil(() -> isJoint(a));
    awaitLastCommit(a);
    cluster.separateReplicas(List.of(a, d));
    runUnderLoad(1000);
  }

  /** Only {@code d} stores the joint record, so a gate that cannot reach it asks a, b and c. */
  private void forgetVoteForNewVoter() {
    prepareReplacement(c);
    List.of(b, c).forEach(it -> cluster.setApplicationStalled(it, true));
    a.setDiskHung(true);
    cluster.separateReplicas(List.of(a, d));
    cluster.runUntil(() -> isJoint(d));
    cluster.runForMs(120);
    a.crash();
    simulation.resetBlockedConnections();
    simulation.healPartitions();
    cluster.separateReplicas(List.of(d));
    startStalled(a);
    cluster.runUntil(() -> a.getProbe().getFloor() != null);
    forgetVote(d, a, c);
  }

  /** Only {@code a} stores the final record, so a gate that reaches it does not ask {@code c}. */
  private void forgetVoteForOldVoter() {
    prepareReplacement(c);
    cluster.runUntil(() -> isJoint(a));
    awaitLastCommit(a);
    List.of(b, d).forEach(it -> cluster.setApplicationStalled(it, true));
    cluster.separateReplicas(List.of(a));
    partition(c, b);
    cluster.runUntil(() -> !isJoint(a));
    cluster.setApplicationStalled(a, true);
    cluster.runUntil(() -> !isLeading(a));
    simulation.resetBlockedConnections();
    forgetVote(c, d, a);
  }

  /**
   * {@code b} votes for {@code candidate}, forgets that, and votes for {@code rival} in the same
   * term. The candidate's request reaches {@code lateVoter} afterwards.
   */
  private void forgetVote(
      SimulatedReplica candidate, SimulatedReplica lateVoter, SimulatedReplica rival) {
    copyDisks();
    long term = b.getProbe().getTerm();
    simulation.setDelay(candidate.getName(), lateVoter.getName(), toNanos(5), 0);
    simulation.healPartitions();
    cluster.separateReplicas(List.of(rival));
    if (!tryRunUntil(500, () -> candidate.getProbe().getTerm() > term)) {
      return;
    }
    partition(candidate, lateVoter);
    cluster.runForMs(10);
    simulation.healPartitions();
    cluster.separateReplicas(List.of(candidate));
    partition(rival, lateVoter);
    rollBack(b);
    startStalled(b);
    tryRunUntil(1000, () -> b.getProbe().getFloor() != null);
    partition(b, lateVoter);
    cluster.setApplicationStalled(rival, false);
    tryRunUntil(500, () -> isLeading(rival));
    simulation.healPartitions();
    cluster.separateReplicas(List.of(candidate, lateVoter));
    cluster.runForMs(100);
  }

  /** The gate of {@code b} asks c and d, while {@code a} still counts its earlier confirmation. */
  private void forgetConfirmationToRemovedLeader() {
    d = cluster.addLearner();
    stopLoad();
    cluster.pollRequest(new MemberRequest.Remove(a.getName(), d.getName()));
    if (!tryRunUntil(200, () -> isJoint(a))) {
      return;
    }
    awaitLastCommit(a);
    // The final record is on b, c and d, but its commit is delayed, so that a stays their peer.
    simulation.setDelay(d.getName(), a.getName(), toNanos(300), 0);
    simulation.setDelay(c.getName(), a.getName(), toNanos(300), 0);
    cluster.runUntil(() -> isRemoved(a));
    cluster.runForMs(10);
    copyDisks();
    simulation.partitionOneWay(a.getName(), d.getName());
    c.setDiskHung(true);
    runUnderLoad(20);
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(10);
    simulation.partitionOneWay(a.getName(), c.getName());
    partition(a, b);
    rollBack(b);
    cluster.startReplica(b);
    cluster.runUntil(() -> b.getProbe().getFloor() != null);
    simulation.setDelay(c.getName(), a.getName(), 0, 0);
    cluster.separateReplicas(List.of(a, c));
    c.setDiskHung(false);
    cluster.runForMs(1000);
  }

  /** {@code b} stops at the joint record, and the promoted {@code c} commits with {@code a}. */
  private void rollBackAfterPromotion() {
    c.crash();
    cluster.runForMs(3000);
    copyDisks();
    cluster.startReplica(c);
    cluster.runUntil(() -> isJoint(a));
    awaitLastCommit(a);
    b.crash();
    cluster.awaitCommits(20);
    c.crash();
    rollBack(a);
    List.of(a, b).forEach(cluster::startReplica);
    cluster.runForMs(1000);
  }

  /** Only {@code a} stores the demotion of {@code c}, which commits with {@code b}. */
  private void rollBackBesideUncommittedDemotion() {
    stopLoad();
    copyDisks();
    partition(a, c);
    awaitMarker();
    cluster.separateReplicas(List.of(a));
    cluster.setProposalIntervalMs(4);
    cluster.awaitCommits(20);
    simulation.resetBlockedConnections();
    c.crash();
    rollBack(b);
    simulation.healPartitions();
    cluster.startReplica(b);
    cluster.runForMs(1500);
  }

  private void restartBesideDeposedLeader() {
    cluster.separateReplicas(List.of(a));
    simulation.resetConnections(a.getName());
    cluster.runUntil(() -> isLeading(b) || isLeading(c));
    cluster.runForMs(20);
    c.crash();
    cluster.restartReplica(b);
    simulation.healPartitions();
    cluster.runForMs(1000);
  }

  private void rollBackTwoOfFive() {
    cluster.listFollowers().stream().skip(2).forEach(SimulatedReplica::crash);
    cluster.runForMs(3000);
    copyDisks();
    c.crash();
    cluster.runForMs(200);
    List.of(a, b).forEach(this::rollBack);
    List.of(a, b, c).forEach(cluster::startReplica);
    cluster.runForMs(1000);
  }

  /** Three of five disks are intact, but none of the first three has the growth. */
  private void rollBackAfterGrowth() {
    d = cluster.addLearner();
    SimulatedReplica e = cluster.addLearner();
    copyDisks();
    c.crash();
    cluster.runUntil(() -> a.getProbe().getConfiguration().number() == 4);
    cluster.runForMs(200);
    cluster.replicas.forEach(SimulatedReplica::crash);
    List.of(a, b).forEach(this::rollBack);
    List.of(a, b, c).forEach(cluster::startReplica);
    cluster.runForMs(1000);

    // The better log adds two reporters, and each must answer twice.
    List.of(d, e).forEach(cluster::startReplica);
    partition(a, e);
    cluster.runUntil(() -> a.getProbe().hasReportOf(d.getName()));
    simulation.healPartitions();
    cluster.runUntil(() -> a.getProbe().hasReportOf(e.getName()));
    simulation.partitionOneWay(a.getName(), e.getName());
    cluster.runForMs(100);
    if (a.getProbe().getFloor() != null) {
      throw new AssertionError(InvariantMonitor.VIOLATION_PREFIX + "a floor from one report");
    }
  }

  /**
   * {@code c} reads the old disk of {@code b}, and after its recovery the old disk of {@code a}.
   */
  private void loseDisksDuringOneRound() {
    copyDisks();
    c.crash();
    cluster.awaitCommits(20);
    rollBack(b);
    cluster.runUntil(() -> !isLeading(a));
    partition(a, c);
    List.of(b, c).forEach(cluster::startReplica);
    cluster.runUntil(() -> b.getProbe().getFloor() != null);
    cluster.separateReplicas(List.of(c));
    cluster.awaitCommits(5);
    cluster.runForMs(50);
    rollBack(a);
    simulation.healPartitions();
    cluster.separateReplicas(List.of(b));
    cluster.startReplica(a);
    cluster.runForMs(1000);
  }

  /** Returns when the leader will append the joint record without any further message. */
  private void prepareReplacement(SimulatedReplica old) {
    d = cluster.addLearner();
    stopLoad();
    cluster.pollRequest(new MemberRequest.Remove(old.getName(), d.getName()));
    awaitMarker();
  }

  private void awaitMarker() {
    long endPosition = a.getProbe().getTail().getEndPosition();
    cluster.runUntil(() -> a.getProbe().getTail().getEndPosition() > endPosition);
    cluster.runForMs(10);
  }

  private void awaitLastCommit(SimulatedReplica leader) {
    long endPosition = leader.getProbe().getTail().getEndPosition();
    cluster.runUntil(() -> leader.getProbe().getTail().getCommitPosition() >= endPosition);
    cluster.runForMs(5);
  }

  private void verifyRecovery() {
    simulation.healPartitions();
    for (SimulatedReplica replica : cluster.replicas) {
      replica.setDiskHung(false);
      cluster.setApplicationStalled(replica, false);
      if (!replica.isRunning()) {
        cluster.startReplica(replica);
      }
    }
    cluster.setProposalIntervalMs(4);
    cluster.awaitCommits(200);
  }

  private void stopLoad() {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(200);
  }

  private void runUnderLoad(long durationMs) {
    cluster.setProposalIntervalMs(4);
    cluster.runForMs(durationMs);
  }

  private boolean tryRunUntil(long timeoutMs, BooleanSupplier condition) {
    long deadlineNs = simulation.getTimeNs() + toNanos(timeoutMs);
    cluster.runUntil(() -> condition.getAsBoolean() || simulation.getTimeNs() >= deadlineNs);
    return condition.getAsBoolean();
  }

  /** A replica whose application is stalled votes, but does not stand. */
  private void startStalled(SimulatedReplica replica) {
    cluster.startReplica(replica);
    cluster.setApplicationStalled(replica, true);
  }

  private void copyDisks() {
    cluster.replicas.forEach(replica -> oldDisks.put(replica, replica.getDisk().createCopy()));
  }

  private void rollBack(SimulatedReplica replica) {
    replica.crash();
    replica.setDisk(oldDisks.get(replica));
  }

  private void partition(SimulatedReplica first, SimulatedReplica second) {
    simulation.partitionHosts(first.getName(), second.getName());
  }

  private static boolean isJoint(SimulatedReplica replica) {
    return replica.getProbe().getConfiguration().isJoint();
  }

  private static boolean isRemoved(SimulatedReplica replica) {
    return !replica.getProbe().getConfiguration().hasMember(replica.getName());
  }

  private static boolean isLeading(SimulatedReplica replica) {
    return replica.getProbe().getTail().getWritableTerm() != 0;
  }
}
