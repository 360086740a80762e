package org.bilbrook.log.consensus;

import org.bilbrook.log.storage.LogVersion;

/**
 * What a replica says about itself, whatever the state of its recovery gate.
 *
 * @param incarnation random for each start of the replica
 * @param observedPosition an ingress or relay has seen the log committed to at least here
 * @param isIntact false if the disk is known to be wiped or damaged and has not caught up
 * @param isVoter whether the recovery gate is open
 */
record ReplicaReport(
    long incarnation,
    long term,
    LogVersion version,
    long observedPosition,
    boolean isIntact,
    boolean isLeader,
    boolean isVoter,
    StorageHealth storage) {

  boolean isRestored() {
    return isVoter && storage.isHistoryComplete();
  }
}
