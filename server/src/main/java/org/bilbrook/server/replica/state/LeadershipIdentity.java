package org.bilbrook.server.replica.state;

import java.util.random.RandomGenerator;
import org.bilbrook.log.ReplicatedLog;

/**
 * What the first entry of a leadership says about its history.
 *
 * @param leadershipId random and positive
 * @param logEpoch the epoch by which replicas and witnesses compare logs
 * @param publicEpoch the epoch that the other nodes and the firms see. It differs only where {@code
 *     logEpoch} is derived, and so is the same after each upgrade of one log of 0.1.0
 */
public record LeadershipIdentity(long leadershipId, long logEpoch, long publicEpoch) {
  public static final LeadershipIdentity NONE = new LeadershipIdentity(0, 0, 0);

  /** Returns the identity of a leadership that continues {@code state}. */
  public static LeadershipIdentity drawIdentity(
      ReplicatedState state, ReplicatedLog log, RandomGenerator random) {
    long publicEpoch = findPublicEpoch(state, log);
    return new LeadershipIdentity(
        random.nextLong(1, Long.MAX_VALUE),
        log.getEpoch(),
        publicEpoch == 0 ? random.nextLong(1, Long.MAX_VALUE) : publicEpoch);
  }

  /** Returns the public epoch of {@code log}, or 0 if {@code state} does not determine it yet. */
  public static long findPublicEpoch(ReplicatedState state, ReplicatedLog log) {
    long logEpoch = log.getEpoch();
    if (state.getLastLeadership().logEpoch == logEpoch) {
      return state.getLastLeadership().publicEpoch;
    }
    // The running hash is 0 until a batch has published an epoch, as 0.2.0 and 0.3.0 did.
    return state.getHistoryHash() == 0 && log.isEpochDerived() ? 0 : logEpoch;
  }
}
