package org.bilbrook.log.consensus;

import java.util.List;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.Fence;
import org.bilbrook.log.storage.LogVersion;

/**
 * What a replica says about itself, whatever the state of its recovery gate.
 *
 * @param incarnation random for each start of the replica
 * @param version the part of the log whose commit can depend on this replica
 * @param configuration the last one in that part, or else that of the cluster file
 * @param initialVoterNames the voters of the cluster file
 * @param observedPosition a witness or a stored header shows the log committed to at least here
 * @param isIntact false if the disk is known to be wiped or damaged and has not caught up
 * @param isVoter whether the recovery gate is open
 * @param isStalled whether the disk or the application has made no progress for the disk timeout,
 *     or the disk is full and retention is freeing it
 * @param hasLostCommit whether the log of this epoch is known to have lost a commit
 */
record ReplicaReport(
    String name,
    long incarnation,
    Epoch epoch,
    long logId,
    long term,
    LogVersion version,
    Configuration configuration,
    boolean hasLoggedConfiguration,
    List<String> initialVoterNames,
    Fence fence,
    long observedPosition,
    boolean isIntact,
    boolean isLeader,
    boolean isVoter,
    boolean isStalled,
    boolean hasLostCommit,
    StorageHealth storage) {

  boolean canLead() {
    return isVoter && !isStalled;
  }

  boolean isRestored() {
    return canLead() && storage.isHistoryComplete();
  }

  /** Returns whether this log is outside the committed epoch of {@code reference}. */
  boolean isForeignTo(ReplicaReport reference) {
    boolean isOtherLog =
        reference.logId != 0 && logId != reference.logId && version.isAtLeast(reference.version);
    return reference.epoch.excludesEpoch(epoch.id())
        && (epoch.isCommitted() || epoch.isRestoring() || isOtherLog);
  }
}
