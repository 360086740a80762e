package org.bilbrook.log.consensus;

import java.util.List;
import java.util.function.ToLongFunction;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.VoterSet;

/** The leader's quorums. Its last configuration decides, also for earlier records. */
final class Quorum {
  private final ConsensusContext context;
  private final List<Replicator> replicators;

  Quorum(ConsensusContext context, List<Replicator> replicators) {
    this.context = context;
    this.replicators = replicators;
  }

  /** Returns the position that is durable on a quorum of both voter sets. */
  long findDurablePosition() {
    return findJointValue(context.tail().getDurablePosition(), Replicator::getMatchPosition);
  }

  long findDurablePosition(VoterSet voters) {
    return findValue(voters, context.tail().getDurablePosition(), Replicator::getMatchPosition);
  }

  boolean hasRepliedSince(long timeNs) {
    return findJointValue(Long.MAX_VALUE, Replicator::getLastReplyNs) > timeNs;
  }

  private long findJointValue(long localValue, ToLongFunction<Replicator> peerValue) {
    Configuration configuration = context.getConfiguration();
    long oldValue = findValue(configuration.oldVoters(), localValue, peerValue);
    return configuration.isJoint()
        ? Math.min(oldValue, findValue(configuration.newVoters(), localValue, peerValue))
        : oldValue;
  }

  /** Returns the highest value that a quorum of {@code voters} reaches, without an allocation. */
  private long findValue(VoterSet voters, long localValue, ToLongFunction<Replicator> peerValue) {
    // Bit n stands for replicator n, and the next bit for this replica.
    int localIndex = replicators.size();
    long voterSet = voters.hasVoter(context.getLocalName()) ? 1L << localIndex : 0;
    for (int index = 0; index < localIndex; index++) {
      voterSet |= voters.hasVoter(replicators.get(index).getPeer().name) ? 1L << index : 0;
    }
    long value = Long.MIN_VALUE;
    for (int rank = 0; rank < voters.quorumSize(); rank++) {
      long highestBit = 0;
      value = Long.MIN_VALUE;
      for (long remaining = voterSet; remaining != 0; remaining &= remaining - 1) {
        int index = Long.numberOfTrailingZeros(remaining);
        long candidate =
            index == localIndex ? localValue : peerValue.applyAsLong(replicators.get(index));
        if (candidate >= value) {
          value = candidate;
          highestBit = 1L << index;
        }
      }
      voterSet &= ~highestBit;
    }
    return value;
  }
}
