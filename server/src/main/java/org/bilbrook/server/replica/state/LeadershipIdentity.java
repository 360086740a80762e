package org.bilbrook.server.replica.state;

import java.util.random.RandomGenerator;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.protocol.sbe.control.LeadershipRecordDecoder;
import org.bilbrook.server.node.witness.Lineage;

/**
 * What the first entry of a leadership says about its history.
 *
 * @param leadershipId random and positive
 * @param logEpoch the epoch by which replicas and witnesses compare logs
 * @param publicEpoch the epoch that the other nodes and the firms see. It differs only where {@code
 *     logEpoch} is derived, and so is the same after each upgrade of one log of 0.1.0
 * @param siteId see {@link org.bilbrook.server.node.topology.Sites}
 */
public record LeadershipIdentity(long leadershipId, long logEpoch, long publicEpoch, long siteId) {
  public static final LeadershipIdentity NONE = new LeadershipIdentity(0, 0, 0, 0);

  /** Returns the identity of a leadership that continues {@code state}. */
  public static LeadershipIdentity drawIdentity(
      ReplicatedState state, ReplicatedLog log, long siteId, RandomGenerator random) {
    long publicEpoch = findPublicEpoch(state, log);
    return new LeadershipIdentity(
        random.nextLong(1, Long.MAX_VALUE),
        log.getEpoch(),
        publicEpoch == 0 ? random.nextLong(1, Long.MAX_VALUE) : publicEpoch,
        siteId);
  }

  /**
   * Returns whether a restore or a forced recovery has followed the last entry of {@code state}.
   */
  public static boolean isOfEarlierEpoch(ReplicatedState state, ReplicatedLog log) {
    return state.getLastLeadership().logEpoch != log.getEpoch();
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

  /** Decodes the next leadership. One of 0.4.0 logs no site, and keeps this one's in its epoch. */
  LeadershipIdentity decodeSuccessor(LeadershipRecordDecoder decoder, int blockLength) {
    long nextSiteId = decoder.logEpoch() == logEpoch ? siteId : Lineage.UNKNOWN_SITE_ID;
    if (blockLength > LeadershipRecordDecoder.siteIdEncodingOffset()) {
      nextSiteId = decoder.siteId();
    }
    return new LeadershipIdentity(
        decoder.leadershipId(), decoder.logEpoch(), decoder.publicEpoch(), nextSiteId);
  }
}
