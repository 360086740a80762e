package org.bilbrook.log.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.VoterSet;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogVersion;

/**
 * The reports from which a replica recovers without a leader. Only the logs of one epoch are
 * compared; a log from another counts as an empty disk.
 */
final class ReportSet {
  private final ReplicaReport own;
  private final List<ReplicaReport> reports;

  /** The best log of the committed epoch that most replicas hold, or else of any epoch. */
  private final ReplicaReport reference;

  private final List<ReplicaReport> members;
  private final ReplicaReport best;

  ReportSet(ReplicaReport own, List<ReplicaReport> peerReports) {
    this.own = own;
    reports = Stream.concat(Stream.of(own), peerReports.stream()).toList();
    reference =
        reports.stream()
            .max(
                Comparator.comparingLong(
                        (ReplicaReport report) -> countHolders(reports, report.epoch()))
                    .thenComparing(report -> report.epoch().id() != 0)
                    .thenComparing(ReplicaReport::version))
            .orElseThrow();
    members = reports.stream().filter(report -> !report.isForeignTo(reference)).toList();
    best =
        members.stream()
            .max(
                Comparator.comparing(ReplicaReport::version).thenComparing(ReplicaReport::isIntact))
            .orElseThrow();
  }

  /** Returns the replicas that must report: the old and the new voters of the best log. */
  List<String> listRequiredNames() {
    return best.configuration().listVoterNames();
  }

  /**
   * Returns whether a quorum of intact replicas knows of a commit beyond every reported log. Each
   * of their reports then follows that commit, so replication lag cannot be the cause.
   */
  boolean isCommitMissing() {
    long endPosition = best.version().endPosition();
    return best.configuration()
        .hasQuorum(
            members.stream()
                .filter(report -> report.isIntact() && report.observedPosition() > endPosition)
                .map(ReplicaReport::name)
                .toList());
  }

  RecoveryGate.Decision decideRecovery() {
    long term = members.stream().mapToLong(ReplicaReport::term).max().orElseThrow();
    boolean keepsEpoch =
        own.epoch().isCommitted()
            || (!reference.epoch().isCommitted() && !own.epoch().equals(Epoch.NONE));
    return new RecoveryGate.Decision(
        term, best.version(), keepsEpoch ? own.epoch() : reference.epoch(), findRefusal());
  }

  private String findRefusal() {
    if (own.isForeignTo(reference)) {
      return "this log is not from epoch " + reference.epoch().id();
    }
    LogVersion floor = best.version();
    long observedPosition =
        members.stream().mapToLong(ReplicaReport::observedPosition).max().orElseThrow();
    if (observedPosition > floor.endPosition() && !reference.epoch().isRestoring()) {
      return "a node or a stored record has seen a commit beyond position "
          + (observedPosition - 1);
    }
    Configuration configuration = best.configuration();
    for (ReplicaReport report : reports) {
      long minimumNumber = report.fence().getMinimumNumber(reference.epoch());
      if (minimumNumber > configuration.number()) {
        return "the best log has configuration %d, but %s has seen %d committed"
            .formatted(configuration.number(), report.name(), minimumNumber);
      }
      // Two logs without a configuration record must not elect among different voters.
      if (!best.hasLoggedConfiguration()
          && listRequiredNames().contains(report.name())
          && !report.initialVoterNames().equals(configuration.coreNames())) {
        return "the cluster file of %s has the replicas %s, but that of %s has %s"
            .formatted(
                report.name(), report.initialVoterNames(), best.name(), configuration.coreNames());
      }
    }
    String refusal = checkIntactCount(configuration.oldVoters());
    return refusal.isEmpty() ? checkIntactCount(configuration.newVoters()) : refusal;
  }

  /**
   * Fewer damaged voters than a quorum leave a holder of every commit. A log in term 0 beside a
   * committed epoch may have been created in place of a lost one.
   */
  private String checkIntactCount(VoterSet voters) {
    long intactCount =
        members.stream()
            .filter(report -> voters.hasVoter(report.name()) && report.isIntact())
            .filter(report -> report.term() > 0 || !reference.epoch().isCommitted())
            .count();
    int requiredCount = voters.names().size() - voters.quorumSize() + 1;
    return intactCount < requiredCount
        ? "only %d disks are intact among %s, and recovery needs %d"
            .formatted(intactCount, voters.names(), requiredCount)
        : "";
  }

  private static long countHolders(List<ReplicaReport> reports, Epoch epoch) {
    return epoch.isCommitted()
        ? reports.stream().filter(report -> report.epoch().id() == epoch.id()).count()
        : 0;
  }
}
