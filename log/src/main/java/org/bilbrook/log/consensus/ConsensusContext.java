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

  int getLostSet() {
    int lostSet = 0;
    for (int index = 0; index < peers.size(); index++) {
      lostSet |= peers.get(index).isDeclaredLost ? peers.get(index).bit : 0;
    }
    return lostSet;
  }

  /** With five replicas, a substituted quorum can omit a voter, which loses commits. */
  boolean supportsSubstitution() {
    return peers.size() == 2;
  }

  void clearLostSet() {
    peers.forEach(peer -> peer.isDeclaredLost = false);
  }

  /**
   * Returns whether this replica and {@code peerSet} are a majority in which provisionally
   * suspended replicas substitute for lost ones. It can elect and resume, but not commit. It must
   * include every other replica, or one of those could confirm the suspension to a recovery gate.
   */
  boolean isSubstitutedQuorum(int peerSet) {
    int lostSet = getLostSet();
    if (lostSet == 0 || !supportsSubstitution()) {
      return false;
    }
    int suspensions = getSuspensions();
    int coveredSet = localBit | peerSet | lostSet | Suspensions.getExcludedSet(suspensions);
    return Suspensions.isProvisional(suspensions)
        && Integer.bitCount(coveredSet) > peers.size()
        && Integer.bitCount(peerSet) + 1 >= quorumSize;
  }

  boolean isAnyPeerLeading() {
    return listPeerReports().stream().anyMatch(ReplicaReport::isLeader);
  }

  /** Returns the latest report of each connected peer. */
  List<ReplicaReport> listPeerReports() {
    return peers.stream().map(peer -> peer.report).filter(Objects::nonNull).toList();
  }
}
