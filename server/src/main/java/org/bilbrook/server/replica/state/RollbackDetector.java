package org.bilbrook.server.replica.state;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.server.node.witness.Lineage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the applied log with the lineages that ingresses and relays report, and keeps each
 * node's last report for a {@link RestorePoint}. Thread-safe.
 */
public final class RollbackDetector {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackDetector.class);

  private final ReplicatedLog log;
  private final CommitAuditor auditor;
  private final Map<String, List<Lineage>> reportsByWitness = new ConcurrentHashMap<>();

  /** The witnesses whose reports {@link #limitRestorePoint} has not seen. */
  private final Set<String> changedWitnessNames = ConcurrentHashMap.newKeySet();

  private final LeadershipEnds leadershipEnds = new LeadershipEnds(this::resetProcessedReports);

  private volatile Lineage appliedLineage = Lineage.EMPTY;

  public RollbackDetector(ReplicatedLog log) {
    this.log = log;
    auditor = new CommitAuditor(log, () -> appliedLineage, this::onFork);
  }

  public CommitAuditor getAuditor() {
    return auditor;
  }

  public LeadershipEnds getLeadershipEnds() {
    return leadershipEnds;
  }

  public void setAppliedLineage(Lineage lineage) {
    appliedLineage = lineage;
  }

  /**
   * Returns whether the applied log covers every lineage of its epoch in {@code report}, and no
   * later epoch of its site has ended it. A commit counts as lost only once the log is delivered
   * beyond its index, so lag is never a loss. Until then it only keeps a shorter log from leading.
   */
  public boolean verifyReport(String witnessName, List<Lineage> lineages) {
    recordReport(witnessName, lineages);
    // Read before appliedLineage, which then includes every entry below this position.
    long deliveredPosition = log.getDeliveredPosition();
    Lineage applied = appliedLineage;
    // Called after that read, so that each lineage that applied covers has its check requested.
    List<Lineage> report = resolveReport(witnessName, lineages);
    // After a snapshot of an earlier release, the lineage is unknown until the next entry.
    long decidedIndex =
        applied.equals(Lineage.EMPTY) ? 0 : Math.max(applied.getLastIndex(), deliveredPosition - 1);
    long epoch = log.getEpoch();
    if (epoch == 0 || !verifyEpoch(witnessName, report, applied, epoch)) {
      return false;
    }
    boolean isVerified = true;
    for (Lineage lineage : report) {
      if (lineage.getEpoch() != epoch || applied.coversLineage(lineage)) {
        continue;
      }
      isVerified = false;
      if (lineage.getLastIndex() <= decidedIndex) {
        reportLoss(witnessName, epoch);
      } else {
        log.reportObservedCommit(lineage.getLastIndex());
      }
    }
    return isVerified;
  }

  /**
   * Like {@link #verifyReport}, for a node that the topology lacks. Call it only after an entry of
   * the current leader was applied, since an earlier state may lack the name's removal.
   *
   * <p>A restore can erase both the addition and the removal of a node whose key is lost. Such a
   * node knows no leadership of the new epoch, so a report without one stops nothing.
   */
  public boolean verifyNonMemberReport(String witnessName, List<Lineage> lineages) {
    Lineage applied = appliedLineage;
    List<Lineage> report = removeImpliedLineages(lineages, applied);
    long epoch = applied.getEpoch();
    if (report.stream().noneMatch(it -> it.sharesLeadership(applied, epoch))) {
      if (report.stream().anyMatch(it -> it.sharesLeadership(applied, it.getEpoch()))) {
        recordReport(witnessName, lineages);
      }
      return true;
    }
    // Otherwise each replica would have to lead once to learn of a commit beyond its log.
    if (report.stream()
        .anyMatch(
            it ->
                it.getEpoch() == epoch
                    && !applied.coversLineage(it)
                    && !it.coversLineage(applied))) {
      reportLoss(witnessName, epoch);
    }
    return verifyReport(witnessName, lineages);
  }

  /** Makes the next {@link #limitRestorePoint} use all reports. */
  public void resetProcessedReports() {
    changedWitnessNames.addAll(reportsByWitness.keySet());
  }

  /** Returns {@code point}, lowered by the reports that have arrived since the last call. */
  public RestorePoint limitRestorePoint(RestorePoint point) {
    RestorePoint limited = point;
    while (!changedWitnessNames.isEmpty()) {
      String name = changedWitnessNames.iterator().next();
      changedWitnessNames.remove(name);
      Lineage applied = appliedLineage;
      List<Lineage> report =
          resolveReport(name, Objects.requireNonNull(reportsByWitness.get(name))).stream()
              .map(it -> leadershipEnds.resolveFork(it, applied))
              .toList();
      limited = limited.limitToCommonPrefix(applied, report);
    }
    return limited;
  }

  private List<Lineage> resolveReport(String witnessName, List<Lineage> report) {
    return removeImpliedLineages(
        report.stream().map(it -> auditor.resolveFork(witnessName, it)).toList(), appliedLineage);
  }

  /**
   * Removes the lineages that {@code applied} lacks and a longer one of {@code report} covers. They
   * are summaries, which could understate the common prefix.
   */
  private static List<Lineage> removeImpliedLineages(List<Lineage> report, Lineage applied) {
    return report.stream()
        .filter(
            it ->
                applied.coversLineage(it)
                    || report.stream()
                        .noneMatch(
                            other ->
                                other.getLastIndex() > it.getLastIndex()
                                    && other.coversInEpoch(it)))
        .toList();
  }

  private void onFork(String witnessName, Lineage lineage) {
    resetProcessedReports();
    if (lineage.getEpoch() == log.getEpoch()) {
      reportLoss(witnessName, lineage.getEpoch());
    }
  }

  private void recordReport(String witnessName, List<Lineage> report) {
    reportsByWitness.put(witnessName, report);
    changedWitnessNames.add(witnessName);
  }

  /**
   * Returns false if another epoch of this site may have ended {@code epoch}: one that the witness
   * saw later, or one that continues it.
   */
  private boolean verifyEpoch(
      String witnessName, List<Lineage> report, Lineage applied, long epoch) {
    List<Long> siteIds =
        Stream.concat(report.stream(), Stream.of(applied))
            .filter(it -> it.getEpoch() == epoch && it.hasKnownSite())
            .map(Lineage::siteId)
            .toList();
    boolean hasSeenEpoch = false;
    boolean hasSeenSite = false;
    boolean isDecided = true;
    for (Lineage lineage : report) {
      if (lineage.getEpoch() == epoch) {
        hasSeenEpoch = true;
        hasSeenSite |= lineage.hasKnownSite();
        continue;
      }
      boolean isDescendant = lineage.hasKnownSite() && lineage.listEpochs().contains(epoch);
      boolean isSameSite =
          lineage.siteId() == Lineage.RECEIVER_SITE_ID || siteIds.contains(lineage.siteId());
      // Releases before 0.5.0 record no sites, and there the witness's order of epochs decides.
      if (((hasSeenEpoch || isDescendant) && isSameSite)
          || (hasSeenEpoch && !(hasSeenSite && lineage.hasKnownSite()))) {
        reportLoss(witnessName, epoch);
        return false;
      }
      isDecided &= !(isDescendant && siteIds.isEmpty());
    }
    return isDecided;
  }

  private void reportLoss(String witnessName, long epoch) {
    if (!log.isCommitLost()) {
      LOG.error("{} has proof of a commit that the log of epoch {} has lost", witnessName, epoch);
    }
    log.reportLostCommit(epoch);
  }
}
