package org.bilbrook.log.consensus;

import java.util.Arrays;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.Suspensions;

/** The leader's majorities, in which a suspended replica never counts. */
final class Quorum {
  private final ConsensusContext context;
  private final Replicator[] replicators;
  private final long[] matchPositions;

  Quorum(ConsensusContext context, Replicator[] replicators) {
    this.context = context;
    this.replicators = replicators;
    matchPositions = new long[replicators.length + 1];
  }

  /**
   * Returns the position that is durable on a majority without the replicas in {@code ignoredSet}.
   * A resumed replica counts only from the record that completes its resumption: while its log ends
   * before that record, it does not report what it has confirmed.
   */
  long findDurablePosition(int ignoredSet) {
    LogTail tail = context.tail();
    int excludedSet = getExcludedSet() | ignoredSet;
    long position = findMajorityPosition(excludedSet);
    if (position <= tail.getCommitPosition()) {
      return position;
    }
    int resumedSet = Suspensions.getExcludedSet(tail.getSuspensionsAt(position)) & ~excludedSet;
    return resumedSet == 0 ? position : findMajorityPosition(excludedSet | resumedSet);
  }

  private long findMajorityPosition(int excludedSet) {
    for (int index = 0; index < replicators.length; index++) {
      Replicator replicator = replicators[index];
      matchPositions[index] =
          (replicator.getPeer().bit & excludedSet) == 0 ? replicator.getMatchPosition() : 0;
    }
    matchPositions[replicators.length] = context.tail().getDurablePosition();
    Arrays.sort(matchPositions);
    return matchPositions[matchPositions.length - context.quorumSize()];
  }

  boolean hasRepliedSince(long timeNs) {
    int liveSet = 0;
    for (Replicator replicator : replicators) {
      liveSet |= replicator.getLastReplyNs() > timeNs ? replicator.getPeer().bit : 0;
    }
    return Integer.bitCount(liveSet & ~getExcludedSet()) + 1 >= context.quorumSize()
        || context.isSubstitutedQuorum(liveSet);
  }

  /** See {@link ConsensusContext#isSubstitutedQuorum}. */
  boolean isDurableOnSubstitutedQuorum(long position) {
    int holderSet = 0;
    for (Replicator replicator : replicators) {
      holderSet |= replicator.getMatchPosition() >= position ? replicator.getPeer().bit : 0;
    }
    return context.tail().getDurablePosition() >= position
        && context.isSubstitutedQuorum(holderSet);
  }

  int getExcludedSet() {
    return Suspensions.getExcludedSet(context.tail().getSuspensions());
  }
}
