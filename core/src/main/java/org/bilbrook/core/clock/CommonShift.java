package org.bilbrook.core.clock;

/**
 * What the gateways of one worker share in a block: the median over the firms of the distance from
 * their baselines. It is the worker's, whether its market time has moved or its link is congested.
 */
final class CommonShift {
  /** With fewer votes, one firm could decide the median. */
  static final int MIN_VOTE_COUNT = 3;

  private static final int RECENT_BLOCK_COUNT = 8;

  private final FirmVotes offsetVotes = new FirmVotes();
  private final FirmVotes delayVotes = new FirmVotes();
  private final FirmVotes shiftVotes = new FirmVotes();
  private final FirmVotes deviationVotes = new FirmVotes();
  private final FirmVotes baselineDelayVotes = new FirmVotes();
  private final FirmVotes recentDelayVotes = new FirmVotes();
  private final SampleWindow recentOffsetsNs = new SampleWindow(RECENT_BLOCK_COUNT);
  private final SampleWindow recentDelaysNs = new SampleWindow(RECENT_BLOCK_COUNT);
  private final SampleWindow recentVoteCounts = new SampleWindow(RECENT_BLOCK_COUNT);
  private double offsetNs;
  private double delayNs;
  private double scatterNs;
  private double typicalShiftNs;
  private long marketBoundNs;

  /** The node's own vote, which breaks ties: the last values that enough firms decided. */
  private double tieOffsetNs;

  private double tieDelayNs;
  private boolean wereBaselinesCongested;

  void addVote(ShiftTracker voter) {
    offsetVotes.addVote(voter.getOffsetVoteNs());
    delayVotes.addVote(voter.getDelayVoteNs());
    shiftVotes.addVote(Math.abs(voter.getShiftNs()));
    deviationVotes.addVote(voter.getDelayDeviationNs());
    baselineDelayVotes.addVote(voter.baseline.getCommonDelayNs());
    recentDelayVotes.addVote(voter.getRecentDelayNs());
  }

  /** Computes the block's values from the votes since the last call. */
  void countVotes(long newMarketBoundNs) {
    int voteCount = offsetVotes.getCount();
    offsetNs = offsetVotes.takeMedian(tieOffsetNs);
    delayNs = delayVotes.takeMedian(tieDelayNs);
    scatterNs = deviationVotes.takeScatter();
    typicalShiftNs = shiftVotes.takeMedian(0);
    double baselineDelayNs = baselineDelayVotes.takeMedian(0);
    double recentDelayNs = recentDelayVotes.takeMedian(0);
    recentOffsetsNs.addValue(offsetNs);
    recentDelaysNs.addValue(delayNs);
    recentVoteCounts.addValue(voteCount);
    if (voteCount >= MIN_VOTE_COUNT) {
      tieOffsetNs = getSteadyOffsetNs();
      tieDelayNs = recentDelaysNs.getMedian();
    }
    wereBaselinesCongested =
        voteCount >= MIN_VOTE_COUNT && baselineDelayNs - tieDelayNs > recentDelayNs;
    marketBoundNs = newMarketBoundNs;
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

  /** Returns how much the firms' half round trips disagree, which is high under congestion. */
  double getScatterNs() {
    return scatterNs;
  }

  /** Returns the median magnitude of the firms' shifts. Most clocks are steady, so it is noise. */
  double getTypicalShiftNs() {
    return typicalShiftNs;
  }

  /** Returns the error bound of the worker's market time. */
  long getMarketBoundNs() {
    return marketBoundNs;
  }
}
