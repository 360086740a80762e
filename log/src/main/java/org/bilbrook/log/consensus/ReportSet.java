package org.bilbrook.log.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.log.storage.Suspensions;

/**
 * The reports from which a replica recovers without a leader. Only the logs of one epoch are
 * compared; a log from another counts as an empty disk.
 */
final class ReportSet {
  private final ReplicaReport own;
  private final int reporterSet;

  /** The best log of the committed epoch that most replicas hold, or else of any epoch. */
  private final ReplicaReport reference;

  private final List<ReplicaReport> members;

  ReportSet(ReplicaReport own, List<ReplicaReport> peerReports) {
    this.own = own;
    List<ReplicaReport> reports = Stream.concat(Stream.of(own), peerReports.stream()).toList();
    reporterSet = reports.stream().mapToInt(ReplicaReport::replicaBit).sum();
    reference =
        reports.stream()
            .max(
                Comparator.comparingLong(
                        (ReplicaReport report) -> countHolders(reports, report.epoch()))
                    .thenComparing(report -> report.epoch().id() != 0)
                    .thenComparing(ReplicaReport::version))
            .orElseThrow();
    members = reports.stream().filter(report -> !report.isForeignTo(reference)).toList();
  }

  int getReporterSet() {
    return reporterSet;
  }

  /**
   * Returns the replicas whose reports are not needed, because the best log suspends them. A
   * provisional suspension may have ended with the help of a disk that was then rolled back, so it
   * counts only beside a replica whose gate is open.
   */
  int getSuspendedSet() {
    int suspensions = findBestReport().suspensions();
    int excludedSet = Suspensions.getExcludedSet(suspensions);
    boolean hasVoter =
        members.stream()
            .anyMatch(report -> report.isVoter() && (report.replicaBit() & excludedSet) == 0);
    return hasVoter || !Suspensions.mayBeProvisional(suspensions)
        ? Suspensions.getCommittedSet(suspensions)
        : 0;
  }

  /**
   * Returns whether {@code quorumSize} intact replicas know of a commit beyond every reported log.
   * Each of their reports then follows that commit, so replication lag cannot be the cause.
   */
  boolean isCommitMissing(int quorumSize) {
    long endPosition = findBestReport().version().endPosition();
    return members.stream()
            .filter(report -> report.isIntact() && report.observedPosition() > endPosition)
            .count()
        >= quorumSize;
  }

  RecoveryGate.Decision decideRecovery(int quorumSize) {
    long term = members.stream().mapToLong(ReplicaReport::term).max().orElseThrow();
    LogVersion floor = findBestReport().version();
    boolean keepsEpoch =
        own.epoch().isCommitted()
            || (!reference.epoch().isCommitted() && !own.epoch().equals(Epoch.NONE));
    return new RecoveryGate.Decision(
        term, floor, keepsEpoch ? own.epoch() : reference.epoch(), findRefusal(floor, quorumSize));
  }

  private String findRefusal(LogVersion floor, int quorumSize) {
    if (own.isForeignTo(reference)) {
      return "this log is not from epoch " + reference.epoch().id();
    }
    long observedPosition =
        members.stream().mapToLong(ReplicaReport::observedPosition).max().orElseThrow();
    if (observedPosition > floor.endPosition() && !reference.epoch().isRestoring()) {
      return "a node or a stored record has seen a commit beyond position "
          + (observedPosition - 1);
    }
    // No commit depends on a suspended replica's disk. A log in term 0 beside a committed epoch
    // may have been created in place of a lost one.
    long intactCount =
        Integer.bitCount(getSuspendedSet() & ~reporterSet)
            + members.stream()
                .filter(
                    report ->
                        report.isIntact()
                            && (report.term() > 0 || !reference.epoch().isCommitted()))
                .count();
    if (intactCount < quorumSize) {
      return "only " + intactCount + " disks are intact, and a majority is " + quorumSize;
    }
    return members.stream()
            .anyMatch(report -> !report.isSuspended() && report.version().isAtLeast(floor))
        ? ""
        : "only a suspended replica holds the commits up to " + floor;
  }

  private ReplicaReport findBestReport() {
    return members.stream().max(Comparator.comparing(ReplicaReport::version)).orElseThrow();
  }

  private static long countHolders(List<ReplicaReport> reports, Epoch epoch) {
    return epoch.isCommitted()
        ? reports.stream().filter(report -> report.epoch().id() == epoch.id()).count()
        : 0;
  }
}
