package org.bilbrook.core.clock;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * What the estimators of one ingress worker share: the leader's fit, and blocks of time that end
 * together, so that each gateway is judged against the others. Not thread-safe.
 */
public final class WorkerClocks {
  private static final long BLOCK_DURATION_NS = 50_000_000;

  /** Market time can slew away from a fit that is older than this. */
  private static final long MAX_FIT_AGE_NS = 3_000_000_000L;

  /** Time probes that are unanswered for longer than this are overdue. */
  private static final long MAX_VERIFICATION_AGE_NS = 100_000_000;

  /** A smaller movement of market time since a fit is within the fit's own uncertainty. */
  private static final long MAX_STALE_FIT_ERROR_NS = 20_000;

  /** At this rate, the corrections of frames that are 20 ms apart differ by 2 us. */
  private static final double OFFSET_SLEW_RATE = 100e-6;

  /** A larger change of the market offset follows a step of the clocks, and applies at once. */
  static final long MAX_OFFSET_LAG_NS = 1_000_000;

  /** Converts a median absolute deviation to a normal distribution's standard deviation. */
  private static final double DEVIATIONS_PER_SCATTER = 1.5;

  final int workerId;
  final ClockSettings settings;

  /** The estimators that have a probe in the open block. */
  private final List<GatewayClockEstimator> activeEstimators = new ArrayList<>();

  private final BitSet votedFirmIds = new BitSet();
  private final FirmVotes slewVotes = new FirmVotes();
  private MarketFit fit = MarketFit.NONE;
  private long fitTimeNs;
  private boolean isFitOverdue;
  private long utcOffsetNs;
  private long verifiedTimeNs = Long.MAX_VALUE;

  /** The verified time from which no session's jump can be this node's. */
  private long minVerifiedTimeNs = Long.MIN_VALUE;

  private final CommonOffset commonOffset = new CommonOffset();
  private final NodeCorrection nodeCorrection = new NodeCorrection();
  private boolean hasPeers;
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
    // A shift that the firms share moves from their errors to the market offset, and so changes no
    // correction.
    long changeNs =
        newFit.getMarketOffsetNs()
            - fit.getMarketOffsetNs()
            - (newFit.getCommonShiftNs() - fit.getCommonShiftNs());
    if (changeNs != 0) {
      long lagNs = getOffsetLagNs(marketTimeNs) + changeNs;
      initialOffsetLagNs = fit.isFitted() && Math.abs(lagNs) <= MAX_OFFSET_LAG_NS ? lagNs : 0;
      offsetChangeTimeNs = marketTimeNs;
    }
    if (fit.isFitted() && !hasPeers) {
      // Without peers, only the service hosts' wall clocks show how far market time has slewed.
      commonOffset.addHostSlew(
          Numbers.clampMagnitude(
              (double) (newFit.getUtcOffsetNs() - fit.getUtcOffsetNs()),
              CommonOffset.MAX_MARKET_SLEW_RATE * Math.abs(marketTimeNs - fitTimeNs)));
    }
    fit = newFit;
    fitTimeNs = marketTimeNs;
    isFitOverdue = false;
  }

  /** Records the result of {@link MarketSlewTracker#measureSlewNs}. */
  public void confirmMarketSlew(OptionalLong slewNs, long marketTimeNs) {
    commonOffset.confirmSlew(slewNs, marketTimeNs);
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
    isFitOverdue = ageNs > MAX_FIT_AGE_NS;
    if (fit.isFitted()
        && isFitOverdue
        && Math.abs(changeNs) > MAX_STALE_FIT_ERROR_NS + marketBoundNs) {
      long maxSlewNs = (long) (CommonOffset.MAX_MARKET_SLEW_RATE * ageNs);
      fit = fit.createUnfitted(Math.max(-maxSlewNs, Math.min(changeNs, maxSlewNs)));
    }
  }

  /**
   * Sets the market time up to which another host has ruled out a jump of this one's clock, or
   * {@link Long#MAX_VALUE} if no other host can.
   */
  public void setVerifiedTimeNs(long newVerifiedTimeNs) {
    verifiedTimeNs = newVerifiedTimeNs;
  }

  /** Sets how far this node may be about to move its market time. Call it before each probe. */
  public void setPendingCorrectionNs(long correctionNs) {
    nodeCorrection.recordError(correctionNs);
  }

  /**
   * Returns the verified time that rules out a jump before {@code marketTimeNs}. After a backward
   * jump, the current {@code verifiedTimeNs} can be later than that.
   */
  public static long computeMinVerifiedTimeNs(long marketTimeNs, long verifiedTimeNs) {
    return verifiedTimeNs == Long.MAX_VALUE
        ? marketTimeNs
        : Math.max(marketTimeNs, verifiedTimeNs + 1);
  }

  /** Ends the open block if it is due. Call it with each probe's arrival time, before the probe. */
  public void advanceTo(long marketTimeNs, long marketBoundNs) {
    if (Math.abs(marketTimeNs - blockStartNs) >= BLOCK_DURATION_NS) {
      startBlock(marketTimeNs, marketBoundNs);
    }
  }

  /** Ends the open block, and starts the next one at {@code marketTimeNs}. */
  public void startBlock(long marketTimeNs, long marketBoundNs) {
    closeBlock(marketTimeNs, marketBoundNs);
    blockStartNs = marketTimeNs;
  }

  MarketFit getFit() {
    return fit;
  }

  /** Returns the slew that the worker's firms have shared. It is taken to be market time's. */
  double getCommonOffsetNs() {
    return commonOffset.getOffsetNs();
  }

  /**
   * Returns whether market time can have slewed away from the fit. While a majority of the replicas
   * is unreachable, the offset to UTC does not show that.
   */
  boolean isFitOverdue() {
    return isFitOverdue;
  }

  /**
   * Returns a limit on a recent movement that the firms share. It can be a jump of market time that
   * is too small for the node to detect, and that the node has yet to correct. While the node
   * corrects a larger one, no firm votes, so the limit includes that correction.
   */
  double getRecentMovementNs() {
    return 2 * commonOffset.getRecentMovementNs() + (double) nodeCorrection.getMaxErrorNs();
  }

  /** Returns whether several firms voted in the last block. */
  boolean hasPeers() {
    return hasPeers;
  }

  long getBlockNumber() {
    return blockNumber;
  }

  boolean isMarketTimeBeingCorrected() {
    return nodeCorrection.isActive();
  }

  boolean isVerificationOverdue(long marketTimeNs) {
    return verifiedTimeNs < marketTimeNs - MAX_VERIFICATION_AGE_NS;
  }

  long getVerifiedTimeNs() {
    return verifiedTimeNs;
  }

  /** Records a session's jump, and returns the verified time from which it is not this node's. */
  long recordJump(long marketTimeNs) {
    minVerifiedTimeNs = computeMinVerifiedTimeNs(marketTimeNs, verifiedTimeNs);
    return minVerifiedTimeNs;
  }

  /**
   * Returns the verified time that a new session awaits. Its own probes cannot show an earlier
   * jump, so it awaits that of another session's jump, or the answer to an overdue time probe.
   */
  long computeLogonVerifiedTimeNs(long marketTimeNs) {
    return isVerificationOverdue(marketTimeNs)
        ? marketTimeNs
        : Math.min(minVerifiedTimeNs, computeMinVerifiedTimeNs(marketTimeNs, verifiedTimeNs));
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

  private void closeBlock(long marketTimeNs, long marketBoundNs) {
    if (nodeCorrection.isActive()) {
      commonOffset.skipBlock((double) marketBoundNs);
    } else {
      updateBaselines(marketTimeNs, marketBoundNs);
    }
    activeEstimators.clear();
    nodeCorrection.closeBlock();
    blockNumber++;
  }

  private void updateBaselines(long marketTimeNs, long marketBoundNs) {
    for (int index = 0; index < activeEstimators.size(); index++) {
      GatewayClockEstimator gateway = activeEstimators.get(index);
      if (gateway.estimator.closeBlock() && !votedFirmIds.get(gateway.firmId)) {
        votedFirmIds.set(gateway.firmId);
        slewVotes.addVote(
            gateway.estimator.computeVoteNs(commonOffset.canMarketBeSlewing(marketTimeNs)));
      }
    }
    hasPeers = slewVotes.getCount() > 1;
    double movementNs =
        commonOffset.addBlock(
            slewVotes.findSharedValue(),
            slewVotes.getCount(),
            marketTimeNs,
            (double) marketBoundNs,
            isFitOverdue);
    double peerDeviationNs = DEVIATIONS_PER_SCATTER * slewVotes.takeScatter();
    for (int index = 0; index < activeEstimators.size(); index++) {
      activeEstimators.get(index).estimator.updateBaseline(peerDeviationNs, movementNs);
    }
    votedFirmIds.clear();
  }
}
