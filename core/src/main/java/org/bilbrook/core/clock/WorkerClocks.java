package org.bilbrook.core.clock;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What the estimators of one ingress worker share: the leader's fit, and blocks of time that end
 * together, so that each gateway is judged against the others. Not thread-safe.
 */
public final class WorkerClocks {
  /** Longer than workers can disagree about the market offset while both are sources. */
  private static final long OFFSET_TRANSITION_NS = 3_000_000_000L;

  /** A smaller movement of market time since a fit is within the fit's own uncertainty. */
  private static final long MAX_STALE_FIT_ERROR_NS = 20_000;

  /** The highest rate at which market time approaches the service hosts' wall clocks. */
  private static final double MAX_MARKET_SLEW_RATE = 20e-6;

  /** At this rate, the corrections of frames that are 20 ms apart differ by 2 us. */
  private static final double OFFSET_SLEW_RATE = 100e-6;

  /** A larger change of the market offset follows a step of the clocks, and applies at once. */
  private static final long MAX_OFFSET_LAG_NS = 1_000_000;

  /** A common offset that is further from the one that the baselines imply includes a queue. */
  private static final double MAX_COMMON_OFFSET_ERROR_NS = 30_000;

  // Market time slews by less than the first in 3 s, and a node detects a jump beyond the second.
  private static final double MIN_COMMON_JUMP_NS = 100_000;
  private static final double MAX_COMMON_JUMP_NS = 1_500_000;

  /** A node has corrected its own jump within this time. */
  private static final long COMMON_JUMP_DURATION_NS = 3_000_000_000L;

  /** A shared movement that follows another one within this time is the firms' own. */
  private static final long MIN_COMMON_JUMP_INTERVAL_NS = 60_000_000_000L;

  final int workerId;
  final ClockSettings settings;
  final CommonShift common = new CommonShift();
  final Envelope.Common commonEnvelope = new Envelope.Common();
  final JumpTracker.SteadyProbe steadyProbe = new JumpTracker.SteadyProbe();

  /** Added to every half round trip. It changes only with a fit, so the next one sees one value. */
  double commonDelayNs;

  /** The estimators that have a probe in the open block. */
  private final List<GatewayClockEstimator> activeEstimators = new ArrayList<>();

  private final BitSet votedFirmIds = new BitSet();
  private final FirmVotes provenShiftVotes = new FirmVotes();
  private final FirmVotes impliedOffsetVotes = new FirmVotes();
  private MarketFit fit = MarketFit.NONE;
  private long fitTimeNs;
  private boolean isFitOverdue;
  private long utcOffsetNs;

  /** The sum of the proven shifts that the firms have shared. */
  private double commonProvenShiftNs;

  /** The values of {@link #commonProvenShiftNs} in the last 3 s. */
  private final SampleWindow recentProvenShiftsNs = new SampleWindow(60);

  private double commonJumpNs;
  private long commonJumpEndNs;
  private long nextCommonJumpTimeNs = Long.MIN_VALUE;

  /** The median of {@link ShiftTracker#getImpliedCommonOffsetNs()}, if enough firms voted. */
  private double impliedOffsetNs;

  private boolean hasImpliedOffset;
  private long blockStartNs;
  private long blockNumber;
  private long offsetChangeTimeNs;
  private long initialOffsetLagNs;

  /** Creates the state of the worker {@code workerId}, which is unique in the cluster. */
  public WorkerClocks(int workerId, ClockSettings settings) {
    this.workerId = workerId;
    this.settings = settings;
  }

  /** Creates the estimator of one session. Each firm has one vote, however many gateways it has. */
  public GatewayClockEstimator createEstimator(int gatewayId, int firmId) {
    return new GatewayClockEstimator(gatewayId, firmId, this);
  }

  /** Sets the leader's latest fit, which applies from each gateway's next probe. */
  public void setFit(MarketFit newFit, long marketTimeNs) {
    long changeNs = Math.abs(newFit.getMarketOffsetNs() - fit.getMarketOffsetNs());
    if (changeNs != 0) {
      long lagNs =
          getOffsetLagNs(marketTimeNs) + newFit.getMarketOffsetNs() - fit.getMarketOffsetNs();
      initialOffsetLagNs = fit.isFitted() && Math.abs(lagNs) <= MAX_OFFSET_LAG_NS ? lagNs : 0;
      offsetChangeTimeNs = marketTimeNs;
    }
    if (fit.isFitted() && !common.hasPeers()) {
      // Without peers, only the service hosts' wall clocks show how far market time has slewed.
      commonProvenShiftNs +=
          Numbers.clampMagnitude(
              (double) (newFit.getUtcOffsetNs() - fit.getUtcOffsetNs()),
              MAX_MARKET_SLEW_RATE * Math.abs(marketTimeNs - fitTimeNs));
    }
    fit = newFit;
    fitTimeNs = marketTimeNs;
    isFitOverdue = false;
    commonDelayNs = commonEnvelope.getBaselineDelayNs();
  }

  /**
   * Discards a fit since which market time has moved against the service hosts' wall clocks. The
   * leader sends no fit while no gateway is logged on. Call it before each probe.
   *
   * @param newUtcOffsetNs the median of those wall clocks minus market time. Without a fit, clocks
   *     are also compared with it
   */
  public void discardStaleFit(long marketTimeNs, long marketBoundNs, long newUtcOffsetNs) {
    utcOffsetNs = newUtcOffsetNs;
    long ageNs = marketTimeNs - fitTimeNs;
    long changeNs = utcOffsetNs - fit.getUtcOffsetNs();
    isFitOverdue = ageNs > OFFSET_TRANSITION_NS;
    if (fit.isFitted()
        && isFitOverdue
        && Math.abs(changeNs) > MAX_STALE_FIT_ERROR_NS + marketBoundNs) {
      long maxSlewNs = (long) (MAX_MARKET_SLEW_RATE * ageNs);
      fit = fit.createUnfitted(Math.max(-maxSlewNs, Math.min(changeNs, maxSlewNs)));
    }
  }

  /** Ends the open block if it is due. Call it with each probe's arrival time, before the probe. */
  public void advanceTo(long marketTimeNs, long marketBoundNs) {
    if (marketTimeNs - blockStartNs >= ProbeBlock.DURATION_NS) {
      startBlock(marketTimeNs, marketBoundNs);
    }
  }

  /** Ends the open block, and starts the next one at {@code marketTimeNs}. */
  public void startBlock(long marketTimeNs, long marketBoundNs) {
    closeBlock(marketBoundNs);
    blockStartNs = marketTimeNs;
  }

  MarketFit getFit() {
    return fit;
  }

  /** Returns the envelopes' common offset, without the part that a standing queue has caused. */
  double getCommonOffsetNs() {
    double offsetNs = commonEnvelope.getOffsetNs();
    return hasImpliedOffset
        ? impliedOffsetNs
            + Numbers.clampMagnitude(offsetNs - impliedOffsetNs, MAX_COMMON_OFFSET_ERROR_NS)
        : offsetNs;
  }

  /**
   * Returns whether market time can have slewed away from the fit. While a majority of the replicas
   * is unreachable, the offset to UTC does not show that.
   */
  boolean isFitOverdue() {
    return isFitOverdue;
  }

  /**
   * Returns the size of a recent movement that the firms share, or 0. It can be a jump of market
   * time that is too small for the node to detect, and that the node has yet to correct.
   */
  double getCommonJumpNs() {
    return commonJumpNs;
  }

  long getUtcOffsetNs() {
    return utcOffsetNs;
  }

  /**
   * Returns the part of the market offset that corrections do not include yet. Each gateway would
   * take a step at another time, which would invert their orders.
   */
  long getOffsetLagNs(long marketTimeNs) {
    double slewNs = OFFSET_SLEW_RATE * Math.max(0, marketTimeNs - offsetChangeTimeNs);
    return initialOffsetLagNs - (long) Numbers.clampMagnitude((double) initialOffsetLagNs, slewNs);
  }

  /** Records that {@code estimator} has a probe in the open block. */
  void recordProbe(GatewayClockEstimator estimator) {
    if (estimator.blockNumber != blockNumber) {
      estimator.blockNumber = blockNumber;
      activeEstimators.add(estimator);
    }
  }

  /** Uses the one vote of the estimator's firm, if the estimator can vote. */
  private boolean tryVote(GatewayClockEstimator estimator, Baseline baseline) {
    if (estimator.getStatus().isBeyondWindow()
        || baseline.getBlockCount() == 0
        || votedFirmIds.get(estimator.firmId)) {
      return false;
    }
    votedFirmIds.set(estimator.firmId);
    return true;
  }

  private void closeBlock(long marketBoundNs) {
    for (int index = 0; index < activeEstimators.size(); index++) {
      GatewayClockEstimator estimator = activeEstimators.get(index);
      ShiftTracker shift = estimator.getShiftTracker();
      if (shift.block.isComplete() && tryVote(estimator, shift.baseline)) {
        common.addVote(shift);
      }
    }
    common.countVotes(marketBoundNs);
    votedFirmIds.clear();
    for (int index = 0; index < activeEstimators.size(); index++) {
      GatewayClockEstimator estimator = activeEstimators.get(index);
      ShiftTracker shift = estimator.getShiftTracker();
      shift.closeBlock(blockStartNs + ProbeBlock.DURATION_NS / 2, common);
      if (shift.wasBlockAccepted() && tryVote(estimator, shift.envelope.baseline)) {
        shift.addEnvelopeVote(commonEnvelope);
      }
    }
    commonEnvelope.countVotes();
    for (int index = 0; index < activeEstimators.size(); index++) {
      activeEstimators.get(index).getShiftTracker().updateEnvelope(commonEnvelope);
    }
    countProvenShifts();
    compareBaselines();
    activeEstimators.clear();
    votedFirmIds.clear();
    blockNumber++;
  }

  private void countProvenShifts() {
    votedFirmIds.clear();
    for (int index = 0; index < activeEstimators.size(); index++) {
      GatewayClockEstimator estimator = activeEstimators.get(index);
      ShiftTracker shift = estimator.getShiftTracker();
      shift.proven.setCommonTotal(commonProvenShiftNs);
      if (shift.isSettled() && tryVote(estimator, shift.baseline)) {
        provenShiftVotes.addVote(shift.proven.getShiftNs());
        impliedOffsetVotes.addVote(shift.getImpliedCommonOffsetNs());
      }
    }
    commonProvenShiftNs += provenShiftVotes.takeMedian(0);
    updateCommonJump();
  }

  private void updateCommonJump() {
    recentProvenShiftsNs.addValue(commonProvenShiftNs);
    double rangeNs = recentProvenShiftsNs.getMax() - recentProvenShiftsNs.getQuantile(0);
    commonJumpNs = 0;
    if (rangeNs > MIN_COMMON_JUMP_NS) {
      if (blockStartNs >= nextCommonJumpTimeNs) {
        commonJumpEndNs = blockStartNs + COMMON_JUMP_DURATION_NS;
      }
      nextCommonJumpTimeNs = blockStartNs + MIN_COMMON_JUMP_INTERVAL_NS;
      commonJumpNs = blockStartNs < commonJumpEndNs ? Math.min(rangeNs, MAX_COMMON_JUMP_NS) : 0;
    }
  }

  private void compareBaselines() {
    hasImpliedOffset = impliedOffsetVotes.getCount() >= CommonShift.MIN_VOTE_COUNT;
    impliedOffsetNs = impliedOffsetVotes.takeMedian(impliedOffsetNs);
    for (int index = 0; hasImpliedOffset && index < activeEstimators.size(); index++) {
      ShiftTracker shift = activeEstimators.get(index).getShiftTracker();
      if (shift.isSettled()) {
        shift.updateBaselineMismatch(impliedOffsetNs);
      }
    }
  }
}
