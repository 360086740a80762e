package org.bilbrook.log.consensus;

import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.Suspensions;

/** The leader's majorities, as {@link ConsensusContext#isQuorum} defines them. */
final class Quorum {
  private final ConsensusContext context;
  private final Replicator[] replicators;

  Quorum(ConsensusContext context, Replicator[] replicators) {
    this.context = context;
    this.replicators = replicators;
  }

  /**
   * Returns the position that is durable on a majority without the replicas in {@code ignoredSet}.
   * A resumed replica counts only from the record that completes its resumption: while its log ends
   * before that record, it does not report what it has confirmed.
   */
  long findDurablePosition(int ignoredSet) {
    LogTail tail = context.tail();
    int excludedSet = getExcludedSet() | ignoredSet;
    long position = findQuorumPosition(excludedSet, ignoredSet);
    if (position <= tail.getCommitPosition()) {
      return position;
    }
    int resumedSet = Suspensions.getExcludedSet(tail.getSuspensionsAt(position)) & ~excludedSet;
    return resumedSet == 0 ? position : findQuorumPosition(excludedSet | resumedSet, ignoredSet);
  }

  boolean hasRepliedSince(long timeNs) {
    int liveSet = context.localBit();
    for (Replicator replicator : replicators) {
      liveSet |= replicator.getLastReplyNs() > timeNs ? replicator.getPeer().bit : 0;
    }
    return context.isQuorum(liveSet, getExcludedSet(), context.state().getTerm());
  }

  int getExcludedSet() {
    return Suspensions.getExcludedSet(context.tail().getSuspensions());
  }

  private long findQuorumPosition(int excludedSet, int ignoredSet) {
    long localPosition = context.tail().getDurablePosition();
    long quorumPosition = 0;
    for (int index = 0; index <= replicators.length; index++) {
      long position =
          index < replicators.length ? replicators[index].getMatchPosition() : localPosition;
      int holderSet = localPosition >= position ? context.localBit() : 0;
      for (Replicator replicator : replicators) {
        holderSet |= replicator.getMatchPosition() >= position ? replicator.getPeer().bit : 0;
      }
      if (position > quorumPosition
          && context.isQuorum(holderSet & ~ignoredSet, excludedSet, context.state().getTerm())) {
        quorumPosition = position;
      }
    }
    return quorumPosition;
  }
}
