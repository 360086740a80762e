package org.bilbrook.server.replica.state;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  private final Map<String, List<Lineage>> reportsByWitness = new ConcurrentHashMap<>();

  /** The witnesses whose reports {@link #limitRestorePoint} has not seen. */
  private final Set<String> changedWitnessNames = ConcurrentHashMap.newKeySet();

  private volatile Lineage appliedLineage = Lineage.EMPTY;

  public RollbackDetector(ReplicatedLog log) {
    this.log = log;
  }

  public void setAppliedLineage(Lineage lineage) {
    appliedLineage = lineage;
  }

  /**
   * Returns whether the applied log covers every lineage of its epoch in {@code report}. A commit
   * counts as lost only once the log is delivered beyond its index, so lag is never a loss. Until
   * then it only keeps a shorter log from leading.
   */
  public boolean verifyReport(String witnessName, List<Lineage> report) {
    reportsByWitness.put(witnessName, report);
    changedWitnessNames.add(witnessName);
    // Read before appliedLineage, which then includes every entry below this position.
    long deliveredPosition = log.getDeliveredPosition();
    Lineage applied = appliedLineage;
    // After a snapshot of an earlier release, the lineage is unknown until the next entry.
    long decidedIndex =
        applied.equals(Lineage.EMPTY) ? 0 : Math.max(applied.getLastIndex(), deliveredPosition - 1);
    long epoch = log.getEpoch();
    boolean isVerified = epoch != 0;
    for (Lineage lineage : report) {
      boolean hasEpochEnded = report.getLast().getEpoch() != epoch;
      if (lineage.getEpoch() != epoch || (applied.coversLineage(lineage) && !hasEpochEnded)) {
        continue;
      }
      isVerified = false;
      if (hasEpochEnded || lineage.getLastIndex() <= decidedIndex) {
        reportLoss(witnessName, epoch);
      } else {
        log.reportObservedCommit(lineage.getLastIndex());
      }
    }
    return isVerified;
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
      limited =
          limited.limitToCommonPrefix(
              appliedLineage, Objects.requireNonNull(reportsByWitness.get(name)));
    }
    return limited;
  }

  private void reportLoss(String witnessName, long epoch) {
    if (!log.isCommitLost()) {
      LOG.error("{} has proof of a commit that the log of epoch {} has lost", witnessName, epoch);
    }
    log.reportLostCommit(epoch);
  }
}
