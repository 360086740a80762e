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

  private final double[] offsetVotesNs = new double[Limits.MAX_GATEWAY_COUNT];
  private final double[] delayVotesNs = new double[Limits.MAX_GATEWAY_COUNT];
  private final double[] delayDeviationsNs = new double[Limits.MAX_GATEWAY_COUNT];
  private final double[] baselineDelaysNs = new double[Limits.MAX_GATEWAY_COUNT];
  private final double[] recentOwnDelaysNs = new double[Limits.MAX_GATEWAY_COUNT];
  private final SampleWindow recentOffsetsNs = new SampleWindow(RECENT_BLOCK_COUNT);
  private final SampleWindow recentDelaysNs = new SampleWindow(RECENT_BLOCK_COUNT);
  private final SampleWindow recentVoteCounts = new SampleWindow(RECENT_BLOCK_COUNT);
  private int voteCount;
  private double offsetNs;
  private double delayNs;
  private double scatterNs;
  private long marketBoundNs;

  /** The node's own vote, which breaks ties: the last values that enough firms decided. */
  private double tieOffsetNs;

  private double tieDelayNs;
  private double baselineDelayNs;
  private boolean wereBaselinesCongested;

  void addVote(ShiftTracker voter) {
    if (voteCount < Limits.MAX_GATEWAY_COUNT) {
      offsetVotesNs[voteCount] = voter.getOffsetVoteNs();
      recentOwnDelaysNs[voteCount] = voter.getRecentDelayNs();
      delayDeviationsNs[voteCount] = voter.getDelayDeviationNs();
      baselineDelaysNs[voteCount] = voter.baseline.getCommonDelayNs();
      delayVotesNs[voteCount++] = voter.getDelayVoteNs();
    }
  }

  /** Computes the block's values from the votes since the last call. */
  void countVotes(long newMarketBoundNs) {
    offsetNs = findMedian(offsetVotesNs, tieOffsetNs);
    delayNs = findMedian(delayVotesNs, tieDelayNs);
    baselineDelayNs = findMedian(baselineDelaysNs, baselineDelayNs);
    double deviationNs = findMedian(delayDeviationsNs, 0);
    for (int index = 0; index < voteCount; index++) {
      delayDeviationsNs[index] = Math.abs(delayDeviationsNs[index] - deviationNs);
    }
    scatterNs = findMedian(delayDeviationsNs, Math.abs(deviationNs));
    recentOffsetsNs.addValue(offsetNs);
    recentDelaysNs.addValue(delayNs);
    recentVoteCounts.addValue(voteCount);
    if (voteCount >= MIN_VOTE_COUNT) {
      tieOffsetNs = getSteadyOffsetNs();
      tieDelayNs = recentDelaysNs.getMedian();
    }
    wereBaselinesCongested =
        voteCount >= MIN_VOTE_COUNT
            && baselineDelayNs - tieDelayNs > findMedian(recentOwnDelaysNs, 0);
    marketBoundNs = newMarketBoundNs;
    voteCount = 0;
  }

  /** Returns whether the worker usually has several firms to compare. */
  boolean hasPeers() {
    return recentVoteCounts.getMedian() > 1;
  }

  /**
   * Returns whether the typical round trip has halved since the baselines, as after a cold start.
   */
  boolean wereBaselinesCongested() {
    return wereBaselinesCongested;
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

  /** Returns {@link #getDelayNs()} as it is in a typical baseline. */
  double getBaselineDelayNs() {
    return baselineDelayNs;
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
