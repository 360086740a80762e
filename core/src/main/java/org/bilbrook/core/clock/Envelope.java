package org.bilbrook.core.clock;

/**
 * The fastest transit of each direction in the last 0.8 s, and its baseline. A block has few
 * probes, so its offset includes queueing, which differs between the directions and between
 * gateways. The envelope is nearly free of that, but lags a moving clock.
 */
final class Envelope {
  private static final int BLOCK_COUNT = 16;

  /** The error by which the envelope lags a healthy clock's wander. */
  private static final double LAG_DEVIATION_NS = 2_000;

  final Baseline baseline = new Baseline();

  private final SampleWindow uplinksNs = new SampleWindow(BLOCK_COUNT);
  private final SampleWindow downlinksNs = new SampleWindow(BLOCK_COUNT);
  private final SampleWindow recentDelaysNs = new SampleWindow(3 * BLOCK_COUNT);

  // Net of what the worker's gateways share.
  private double offsetNs;
  private double delayNs;
  private double scatterNs;
  private double downlinkBias;

  /** The medians over the envelopes of one worker's firms. */
  static final class Common {
    private final FirmVotes offsetVotes = new FirmVotes();
    private final FirmVotes delayVotes = new FirmVotes();
    private final FirmVotes deviationVotes = new FirmVotes();
    private final FirmVotes baselineDelayVotes = new FirmVotes();
    private final FirmVotes uplinkVarianceVotes = new FirmVotes();
    private final FirmVotes downlinkVarianceVotes = new FirmVotes();
    private double offsetNs;
    private double delayNs;
    private double scatterNs;
    private double baselineDelayNs;

    /** The downlink's weight minus the uplink's. Load usually moves one direction's floor more. */
    private double downlinkBias;

    /** Adds the vote of an envelope that has a baseline. */
    void addVote(Envelope voter, double localOffsetNs) {
      offsetVotes.addVote(voter.measureOffsetNs() + localOffsetNs - voter.baseline.getOffsetNs());
      delayVotes.addVote(voter.measureDelayNs() - voter.baseline.getDelayNs());
      deviationVotes.addVote(voter.delayNs - voter.recentDelaysNs.getMedian());
      baselineDelayVotes.addVote(voter.baseline.getCommonDelayNs());
      double offsetChangeNs = voter.getOffsetChangeNs(localOffsetNs);
      uplinkVarianceVotes.addVote(Numbers.square(voter.getDelayChangeNs() - offsetChangeNs));
      downlinkVarianceVotes.addVote(Numbers.square(voter.getDelayChangeNs() + offsetChangeNs));
    }

    void countVotes() {
      offsetNs = offsetVotes.takeMedian(offsetNs);
      delayNs = delayVotes.takeMedian(delayNs);
      scatterNs = deviationVotes.takeScatter();
      baselineDelayNs = baselineDelayVotes.takeMedian(baselineDelayNs);
      double uplinkVariance = uplinkVarianceVotes.takeMedian(0);
      double downlinkVariance = downlinkVarianceVotes.takeMedian(0);
      double bias = (uplinkVariance - downlinkVariance) / (uplinkVariance + downlinkVariance + 1);
      downlinkBias += (bias - downlinkBias) / BLOCK_COUNT;
    }

    double getOffsetNs() {
      return offsetNs;
    }

    /** Returns the shared change of the half round trip, as it is in a typical baseline. */
    double getBaselineDelayNs() {
      return baselineDelayNs;
    }
  }

  void reset() {
    baseline.reset();
    uplinksNs.clear();
    downlinksNs.clear();
    recentDelaysNs.clear();
  }

  void addBlock(double blockOffsetNs, double blockDelayNs) {
    uplinksNs.addValue(blockDelayNs - blockOffsetNs);
    downlinksNs.addValue(blockDelayNs + blockOffsetNs);
  }

  /** Adds {@code distanceNs} to the offset of every block so far. */
  void moveOffset(double distanceNs) {
    offsetNs += distanceNs;
    uplinksNs.moveValues(-distanceNs);
    downlinksNs.moveValues(distanceNs);
  }

  /** Updates the offset and the delay after {@link #addBlock} and the worker's vote. */
  void subtractCommon(Common common) {
    offsetNs = measureOffsetNs() - common.offsetNs;
    delayNs = measureDelayNs() - common.delayNs;
    scatterNs = common.scatterNs;
    downlinkBias = common.downlinkBias;
    recentDelaysNs.addValue(delayNs);
  }

  void addToBaseline(double localOffsetNs, RouteTracker routes, Common common) {
    // After a step of the worker's time, the envelopes follow it at different blocks.
    double jumpNs = Math.abs(delayNs - recentDelaysNs.getMedian()) - 2 * LAG_DEVIATION_NS;
    double variance =
        Numbers.square(4 * routes.getScatterNs() / uplinksNs.getSize())
            + Numbers.square(3 * scatterNs)
            + Numbers.square(Math.max(0, jumpNs));
    baseline.addBlock(offsetNs + localOffsetNs, delayNs, variance, routes, common.delayNs);
  }

  double getShiftNs(double localOffsetNs) {
    return getOffsetChangeNs(localOffsetNs) + downlinkBias * getDelayChangeNs();
  }

  /** Both queueing and lag change the delay by about the error that they cause. */
  double getShiftVariance() {
    return (1 - downlinkBias * downlinkBias) * Numbers.square(getDelayChangeNs())
        + Numbers.square(LAG_DEVIATION_NS);
  }

  /** Returns the shift with equal weights for the two directions. */
  double getOffsetChangeNs(double localOffsetNs) {
    return offsetNs + localOffsetNs - baseline.getOffsetNs();
  }

  private double getDelayChangeNs() {
    return delayNs - baseline.getDelayNs();
  }

  private double measureOffsetNs() {
    return (downlinksNs.getQuantile(0) - uplinksNs.getQuantile(0)) / 2;
  }

  private double measureDelayNs() {
    return (downlinksNs.getQuantile(0) + uplinksNs.getQuantile(0)) / 2;
  }
}
