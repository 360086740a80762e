package org.bilbrook.log.consensus;

import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.bilbrook.log.LogMembership;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.Suspensions;

/**
 * What the roles of one replica share.
 *
 * @param localBit stands for this replica in a set of replicas
 * @param incarnation random for each start; the nonce of the recovery gate
 */
record ConsensusContext(
    LogMembership membership,
    ConsensusLimits limits,
    int localBit,
    long incarnation,
    List<Peer> peers,
    int quorumSize,
    LogTail tail,
    ConsensusState state,
    RecoveryGate gate,
    ConsensusClock clock,
    MessageWriter messages,
    RandomGenerator random,
    Runnable writerWakeup) {

  /** Returns the {@link Suspensions} of the local log. Those of an earlier epoch are void. */
  int getSuspensions() {
    return getSuspensionsAt(tail.getEndPosition());
  }

  int getSuspensionsAt(long boundary) {
    return tail.getVersionAt(boundary).lastTerm() > state.getEpoch().inheritedTerm()
        ? tail.getSuspensionsAt(boundary)
        : Suspensions.NONE;
  }

  boolean isLocalReplicaSuspended() {
    return (Suspensions.getExcludedSet(getSuspensions()) & localBit) != 0;
  }

  /** Returns the latest report of each connected peer. */
  List<ReplicaReport> listPeerReports() {
    return peers.stream().map(peer -> peer.report).filter(Objects::nonNull).toList();
  }
}
