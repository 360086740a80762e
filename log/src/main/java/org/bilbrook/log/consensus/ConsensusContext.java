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

  /** Returns the peers that were declared lost in a term below {@code term}. */
  int getLostSetBefore(long term) {
    int lostSet = 0;
    for (int index = 0; index < peers.size(); index++) {
      Peer peer = peers.get(index);
      lostSet |= peer.lostTerm < term ? peer.bit : 0;
    }
    return lostSet;
  }

  /**
   * Returns whether the replicas in {@code replicaSet} can elect or commit in {@code term}.
   *
   * <p>They must be a majority, and include an undamaged disk outside {@code excludedSet}, whose
   * report every recovery gate awaits. A lost replica is one of the damaged minority, so each one
   * lets an excluded replica count. That begins with the term after the declaration, because the
   * lost replica may have won a later term than any that was contested before.
   */
  boolean isQuorum(int replicaSet, int excludedSet, long term) {
    int countedSet = (replicaSet | getLostSetBefore(term)) & ~excludedSet;
    return Integer.bitCount(replicaSet) >= quorumSize && Integer.bitCount(countedSet) >= quorumSize;
  }

  /** Returns the latest report of each connected peer. */
  List<ReplicaReport> listPeerReports() {
    return peers.stream().map(peer -> peer.report).filter(Objects::nonNull).toList();
  }
}
