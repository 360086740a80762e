package org.bilbrook.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.log.consensus.ConsensusProbe;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogVersion;

/** Checks the assertions of model/membership.pml on the real replicas, within one epoch. */
final class InvariantMonitor {
  static final String VIOLATION_PREFIX = "invariant violated: ";

  private final List<SimulatedReplica> replicas;
  private final Map<Long, ConsensusProbe> leadersByTerm = new HashMap<>();
  private final Map<ConsensusProbe, LogVersion> commitsAtStart = new HashMap<>();
  private final Map<Long, LogVersion> lastCommitsByTerm = new HashMap<>();
  private final Map<Long, LogVersion> initialVersionsByTerm = new HashMap<>();
  private LogVersion lastCommit = LogVersion.EMPTY;

  InvariantMonitor(List<SimulatedReplica> replicas) {
    this.replicas = replicas;
    replicas.stream()
        .filter(SimulatedReplica::isRunning)
        .forEach(it -> commitsAtStart.put(it.getProbe(), LogVersion.EMPTY));
  }

  /** Call it after every step of the simulation. */
  void checkInvariants() {
    for (SimulatedReplica replica : replicas) {
      if (replica.isRunning()) {
        ConsensusProbe probe = replica.getProbe();
        LogVersion commitAtStart = commitsAtStart.computeIfAbsent(probe, _ -> lastCommit);
        LogVersion floor = probe.getFloor();
        if (floor != null && !floor.isAtLeast(commitAtStart)) {
          fail(
              "%s has the floor %s after the commit %s"
                  .formatted(replica.getName(), floor, commitAtStart));
        }
        if (probe.getTail().getWritableTerm() != 0) {
          checkLeader(probe);
        }
      }
    }
  }

  private void checkLeader(ConsensusProbe probe) {
    LogTail tail = probe.getTail();
    long term = tail.getWritableTerm();
    if (!leadersByTerm.computeIfAbsent(term, _ -> probe).equals(probe)) {
      fail("term %d has two leaders".formatted(term));
    }
    boolean isChanged = !initialVersionsByTerm.containsKey(term);
    initialVersionsByTerm.computeIfAbsent(
        term,
        _ ->
            tail.listTermEnds().stream()
                .filter(end -> end.lastTerm() < term)
                .reduce(LogVersion.EMPTY, (_, later) -> later));
    LogVersion commit = tail.getVersionAt(tail.getCommitPosition());
    if (commit.lastTerm() == term) {
      isChanged |= !commit.equals(lastCommitsByTerm.put(term, commit));
      lastCommit = commit.isAtLeast(lastCommit) ? commit : lastCommit;
    }
    if (isChanged) {
      LogVersion ownCommit = lastCommitsByTerm.getOrDefault(term, LogVersion.EMPTY);
      lastCommitsByTerm.values().forEach(other -> checkCompleteness(term, other));
      initialVersionsByTerm.keySet().forEach(other -> checkCompleteness(other, ownCommit));
    }
  }

  private void checkCompleteness(long term, LogVersion commit) {
    LogVersion version = initialVersionsByTerm.get(term);
    if (commit.lastTerm() < term
        && (!version.isAtLeast(commit) || version.endPosition() < commit.endPosition())) {
      fail(
          "the leader of term %d began with %s, without the commit %s"
              .formatted(term, version, commit));
    }
  }

  private static void fail(String message) {
    throw new AssertionError(VIOLATION_PREFIX + message);
  }
}
