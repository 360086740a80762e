package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.Hypothesis.DOWNLINK;
import static org.bilbrook.core.clock.Hypothesis.OFFSET;
import static org.bilbrook.core.clock.Hypothesis.RATE;
import static org.bilbrook.core.clock.Hypothesis.UPLINK;

import java.util.Arrays;

/**
 * A Gaussian-sum filter over the offset of a gateway's monotonic clock from market time, its rate,
 * and each direction's delay floor. It takes each direction's fastest transit in each block.
 *
 * <p>Transits cannot separate the offset from the floors' difference, so the offset is defined as 0
 * at the first block. A sudden change starts one hypothesis for each possible cause, and the
 * likeliest gives the outputs. See journal/clock-filter.md.
 */
final class OffsetFilter {
  private static final double FLOOR_CHANGE_NS = 300_000;

  /** The first block waits this long for enough transits to estimate their queueing. */
  private static final double MAX_FIRST_BLOCK_NS = 200e6;

  /** A sudden change: its probability per block, and the deviation that it adds to each state. */
  private record Change(
      double probability, double offsetNs, double rate, double uplinkNs, double downlinkNs) {}

  /**
   * A resynchronization, a new rate, and new floors. A large jump of the offset passes for a new
   * route, and {@link Baseline} then corrects that.
   */
  private static final Change[] CHANGES = {
    new Change(3e-3, 5_000, 0, 0, 0),
    new Change(3e-4, 5_000, 200e-6, 0, 0),
    new Change(1e-5, 0, 0, FLOOR_CHANGE_NS, 0),
    new Change(1e-5, 0, 0, 0, FLOOR_CHANGE_NS),
    new Change(1e-5, 0, 0, 3 * FLOOR_CHANGE_NS, 3 * FLOOR_CHANGE_NS)
  };

  // Variances per nanosecond. In a second, a disciplined clock or market time wanders by 1.7 us.
  private static final double OFFSET_DIFFUSION = 3e-3;
  private static final double RATE_DIFFUSION = 2e-23;
  private static final double FLOOR_DIFFUSION = 2e-5;

  private static final double INITIAL_RATE_VARIANCE = Numbers.square(50e-6);

  /** An alternative loses weight in each block, so that one which gains no evidence is dropped. */
  private static final double ALTERNATIVE_RETENTION = 0.9;

  private static final double MIN_WEIGHT = 1e-6;

  /** Alternatives start when a block is less likely than this share of the recent mean. */
  private static final double SURPRISE_RATIO = 0.05;

  private static final double MAX_FLOOR_ERROR_NS = 10_000;
  private static final double LIKELIHOOD_GAIN = 1.0 / 32;

  private final TransitModel uplink = new TransitModel(-1, UPLINK);
  private final TransitModel downlink = new TransitModel(1, DOWNLINK);

  /** For each {@link Change}, the likeliest hypothesis under which it has happened recently. */
  private final Hypothesis[] alternatives = new Hypothesis[CHANGES.length];

  private final Hypothesis prediction = new Hypothesis();
  private Hypothesis candidate = new Hypothesis();
  private Hypothesis best = new Hypothesis();
  private double meanLikelihood;
  private double queueingNs;
  private double softnessNs;
  private double timeNs;
  private long blockCount;

  OffsetFilter() {
    Arrays.setAll(alternatives, index -> new Hypothesis());
  }

  /** Adds the transit of a probe that the gateway sent at its time {@code sendTimeNs}. */
  void addUplink(double transitNs, double sendTimeNs) {
    uplink.addTransit(transitNs, sendTimeNs, getOffsetNs(sendTimeNs));
  }

  /** Adds the transit of an echo that the gateway received at its time {@code receiveTimeNs}. */
  void addDownlink(double transitNs, double receiveTimeNs) {
    downlink.addTransit(transitNs, receiveTimeNs, getOffsetNs(receiveTimeNs));
  }

  /**
   * Applies a jump of the offset that a probe's transits prove, and discards the open block. The
   * direction that has become shorter shows its size, since the other can have a new queue.
   */
  void applyJump(double uplinkNs, double downlinkNs, double atNs) {
    double uplinkChangeNs = uplinkNs + getOffsetNs(atNs) - best.mean[UPLINK];
    double downlinkChangeNs = downlinkNs - getOffsetNs(atNs) - best.mean[DOWNLINK];
    best.mean[OFFSET] += uplinkChangeNs < downlinkChangeNs ? -uplinkChangeNs : downlinkChangeNs;
    best.addVariance(OFFSET, Numbers.square(FLOOR_CHANGE_NS));
    for (Hypothesis alternative : alternatives) {
      alternative.weight = 0;
    }
    clearBlock();
  }

  /** Adds an independent measurement of the rate. */
  void addRate(double rate, double variance) {
    best.addRate(rate, variance);
  }

  /** Ends the block at the gateway's time {@code endNs}; returns false if it lacks transits. */
  boolean closeBlock(double endNs) {
    if (!uplink.hasTransit() || !downlink.hasTransit()) {
      return false;
    }
    // A logon can leave the first block one probe, and floors from that stay uncertain for seconds.
    if (blockCount == 0
        && endNs < MAX_FIRST_BLOCK_NS
        && Double.isInfinite(uplink.estimateMaxQueueingNs() + downlink.estimateMaxQueueingNs())) {
      return false;
    }
    double elapsedNs = blockCount == 0 ? 0 : endNs - timeNs;
    timeNs = endNs;
    if (blockCount++ == 0) {
      best.addVariance(RATE, INITIAL_RATE_VARIANCE);
      startFloor(uplink);
      startFloor(downlink);
    }
    best.weight = 1;
    predictState(best, elapsedNs);
    prediction.copyFrom(best);
    addTransits(best);
    for (Hypothesis alternative : alternatives) {
      if (alternative.weight > 0) {
        predictState(alternative, elapsedNs);
        addTransits(alternative);
      }
    }
    if (best.weight <= SURPRISE_RATIO * meanLikelihood) {
      startAlternatives();
    }
    meanLikelihood += LIKELIHOOD_GAIN * (best.weight - meanLikelihood);
    selectBest();
    learnQueueing(uplink);
    learnQueueing(downlink);
    double uplinkNs = best.computeResidualNs(uplink, timeNs);
    double downlinkNs = best.computeResidualNs(downlink, timeNs);
    queueingNs = (uplinkNs + downlinkNs) / 2;
    softnessNs = Numbers.clamp(Math.min(uplinkNs, downlinkNs), 0, Math.abs(uplinkNs - downlinkNs));
    clearBlock();
    return true;
  }

  /** Discards the transits of the open block. */
  void clearBlock() {
    uplink.clearTransit();
    downlink.clearTransit();
  }

  long getBlockCount() {
    return blockCount;
  }

  /** Returns the offset at the gateway's time {@code atNs}. */
  double getOffsetNs(double atNs) {
    return best.mean[OFFSET] + best.mean[RATE] * (atNs - timeNs);
  }

  /** Returns what the offset needs added to be that of a path with equal floors. */
  double getAsymmetryNs() {
    return (best.mean[DOWNLINK] - best.mean[UPLINK]) / 2;
  }

  /** Returns half the round trip without queueing. */
  double getDelayNs() {
    return (best.mean[DOWNLINK] + best.mean[UPLINK]) / 2;
  }

  /** Returns by how much the last block's half round trip exceeded {@link #getDelayNs()}. */
  double getQueueingNs() {
    return queueingNs;
  }

  /**
   * Returns how far the last block missed both floors, as far as its two directions differ. Where
   * that is usual, a change of the queueing can pass for a slew.
   */
  double getSoftnessNs() {
    return softnessNs;
  }

  /** Returns the variance of the offset plus the asymmetry, which transits do determine. */
  double getSymmetricVariance() {
    double floorVariance =
        best.getCovariance(UPLINK, UPLINK)
            + best.getCovariance(DOWNLINK, DOWNLINK)
            - 2 * best.getCovariance(UPLINK, DOWNLINK);
    return Math.abs(
        best.getCovariance(OFFSET, OFFSET)
            + best.getCovariance(OFFSET, DOWNLINK)
            - best.getCovariance(OFFSET, UPLINK)
            + floorVariance / 4);
  }

  /**
   * Returns the asymmetry of the <i>envelope</i>, which is each direction's fastest recent transit.
   * It is noisier than the floors, but its mean is less biased on a path without a sharp floor.
   */
  double getEnvelopeAsymmetryNs() {
    return (downlink.recentDelaysNs.getQuantile(0) - uplink.recentDelaysNs.getQuantile(0)) / 2;
  }

  /** Returns half the round trip of the envelope. */
  double getEnvelopeDelayNs() {
    return (downlink.recentDelaysNs.getQuantile(0) + uplink.recentDelaysNs.getQuantile(0)) / 2;
  }

  private void learnQueueing(TransitModel direction) {
    direction.addScaleShares(best.getScaleShares(direction));
    direction.recentDelaysNs.addValue(
        direction.transitNs - direction.sign * getOffsetNs(direction.timeNs));
    // The queueing distribution can learn a change of a noisy path before another floor wins.
    double residualNs = best.computeResidualNs(direction, timeNs);
    if (residualNs < -MAX_FLOOR_ERROR_NS) {
      best.mean[direction.floorIndex] += residualNs;
      best.addVariance(
          direction.floorIndex, Numbers.square(Math.min(-residualNs, FLOOR_CHANGE_NS)));
    }
    double minDelayNs = direction.recentDelaysNs.getQuantile(0);
    double spreadNs = (direction.recentDelaysNs.getQuantile(0.9) - minDelayNs) / 3;
    if (direction.recentDelaysNs.isFull()
        && minDelayNs - best.mean[direction.floorIndex] > spreadNs + MAX_FLOOR_ERROR_NS) {
      best.mean[direction.floorIndex] = minDelayNs;
      best.addVariance(direction.floorIndex, Numbers.square(spreadNs));
    }
  }

  private void startFloor(TransitModel direction) {
    best.mean[direction.floorIndex] += best.computeResidualNs(direction, timeNs);
    best.addVariance(
        direction.floorIndex,
        Numbers.square(Math.min(FLOOR_CHANGE_NS, direction.estimateMaxQueueingNs())));
  }

  private static void predictState(Hypothesis hypothesis, double elapsedNs) {
    double durationNs = Math.abs(elapsedNs);
    hypothesis.advanceTime(elapsedNs);
    hypothesis.addVariance(OFFSET, durationNs * OFFSET_DIFFUSION);
    hypothesis.addVariance(RATE, durationNs * RATE_DIFFUSION);
    hypothesis.addVariance(UPLINK, durationNs * FLOOR_DIFFUSION);
    hypothesis.addVariance(DOWNLINK, durationNs * FLOOR_DIFFUSION);
  }

  private void addTransits(Hypothesis hypothesis) {
    hypothesis.addTransit(uplink, timeNs);
    hypothesis.addTransit(downlink, timeNs);
  }

  private void startAlternatives() {
    // A change of a floor must be able to reach the transit.
    double distanceNs =
        Math.max(
            Math.abs(prediction.computeResidualNs(uplink, timeNs)),
            Math.abs(prediction.computeResidualNs(downlink, timeNs)));
    double scale = Numbers.clamp(distanceNs / FLOOR_CHANGE_NS, 1, 1e4);
    for (int index = 0; index < CHANGES.length; index++) {
      Change change = CHANGES[index];
      Hypothesis started = candidate;
      started.copyFrom(prediction);
      started.weight = change.probability;
      started.addVariance(OFFSET, Numbers.square(change.offsetNs));
      started.addVariance(RATE, Numbers.square(change.rate));
      started.addVariance(UPLINK, Numbers.square(scale * change.uplinkNs));
      started.addVariance(DOWNLINK, Numbers.square(scale * change.downlinkNs));
      addTransits(started);
      if (started.weight > alternatives[index].weight) {
        candidate = alternatives[index];
        alternatives[index] = started;
      }
    }
  }

  private void selectBest() {
    for (int index = 0; index < alternatives.length; index++) {
      Hypothesis alternative = alternatives[index];
      if (alternative.weight > best.weight) {
        alternatives[index] = best;
        best = alternative;
      }
    }
    for (Hypothesis alternative : alternatives) {
      alternative.weight =
          alternative.weight > MIN_WEIGHT * best.weight
              ? ALTERNATIVE_RETENTION * alternative.weight / best.weight
              : 0;
    }
  }
}
