package org.bilbrook.core.clock;

import java.util.Arrays;
import org.bilbrook.protocol.Limits;

/**
 * What the gateways of one worker share in a block: the median over the firms of the distance from
 * their baselines. It is the worker's, whether its market time has moved or its link is congested.
 */
final class CommonShift {
  /** With fewer votes, one firm could decide the median. */
  private static final int MIN_VOTE_COUNT = 3;

  private static final int RECENT_BLOCK_COUNT = 8;

  private final double[] offsetVotesNs = new double[Limits.MAX_GATEWAY_COUNT + 1];
  private final double[] delayVotesNs = new double[Limits.MAX_GATEWAY_COUNT + 1];
  private final SampleWindow recentOffsetsNs = new SampleWindow(RECENT_BLOCK_COUNT);
  private final SampleWindow recentDelaysNs = new SampleWindow(16 * RECENT_BLOCK_COUNT);
  private final SampleWindow recentVoteCounts = new SampleWindow(RECENT_BLOCK_COUNT);
  private int voteCount;
  private double offsetNs;
  private double delayNs;
  private double scatterNs;
  private long marketBoundNs;

  /** The node's own vote, which breaks ties: the last offset that enough firms decided. */
  private double tieOffsetNs;

  void addVote(double offsetVoteNs, double delayVoteNs) {
    if (voteCount < Limits.MAX_GATEWAY_COUNT) {
      offsetVotesNs[voteCount] = offsetVoteNs;
      delayVotesNs[voteCount++] = delayVoteNs;
    }
  }

  /** Computes the block's values from the votes since the last call. */
  void countVotes(long newMarketBoundNs) {
    offsetNs = findMedian(offsetVotesNs, tieOffsetNs);
    delayNs = findMedian(delayVotesNs, 0);
    for (int index = 0; index < voteCount; index++) {
      delayVotesNs[index] = Math.abs(delayVotesNs[index] - delayNs);
    }
    scatterNs = findMedian(delayVotesNs, Math.abs(delayNs));
    recentOffsetsNs.addValue(offsetNs);
    recentDelaysNs.addValue(delayNs);
    recentVoteCounts.addValue(voteCount);
    tieOffsetNs = voteCount >= MIN_VOTE_COUNT ? getSteadyOffsetNs() : tieOffsetNs;
    marketBoundNs = newMarketBoundNs;
    voteCount = 0;
  }

  /** Returns whether the worker usually has several firms to compare. */
  boolean hasPeers() {
    return recentVoteCounts.getMedian() > 1;
  }

  double getOffsetNs() {
    return offsetNs;
  }

  /** Returns the offset without brief congestion. */
  double getSteadyOffsetNs() {
    return recentOffsetsNs.getMedian();
  }

  /** Returns the shared change of the half round trip. */
  double getDelayNs() {
    return delayNs;
  }

  /** Returns {@link #getDelayNs()} without seconds of congestion. */
  double getSteadyDelayNs() {
    return recentDelaysNs.getQuantile(0.25);
  }

  /** Returns how much the firms' half round trips disagree, which is high under congestion. */
  double getScatterNs() {
    return scatterNs;
  }

  /** Returns the error bound of the worker's market time. */
  long getMarketBoundNs() {
    return marketBoundNs;
  }

  /** Returns the value between the two middle votes that is nearest to {@code tieValue}. */
  private double findMedian(double[] votes, double tieValue) {
    if (voteCount < 2) {
      return tieValue;
    }
    Arrays.sort(votes, 0, voteCount);
    return Numbers.clamp(tieValue, votes[(voteCount - 1) / 2], votes[voteCount / 2]);
  }
}
