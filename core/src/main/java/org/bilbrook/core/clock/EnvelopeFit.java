package org.bilbrook.core.clock;

import java.util.Arrays;

/**
 * A straight line under each direction's block minima, with opposite slopes. A transit time is the
 * receiver's time minus the sender's, so a remote clock that gains at {@code rate} makes uplink
 * transits fall and downlink transits rise at that rate.
 */
final class EnvelopeFit {
  private static final int BISECTION_COUNT = 14;

  /** The minima's scatter is the distance from the lowest to the one of this rank. */
  private static final int SCATTER_RANK = 4;

  private static final double MIN_SCATTER_NS = 1_000;

  /** Standard deviation of an envelope that rests on one minimum, in units of the scatter. */
  private static final double DEVIATION_PER_SCATTER = 1.5;

  private final double ratePriorPrecision;
  private final Envelope uplink = new Envelope(-1);
  private final Envelope downlink = new Envelope(1);
  private double timeNs;
  private double rate;
  private double rateVariance;
  private double offsetNs;
  private double halfRoundTripNs;
  private double deviationNs;

  /** One direction's minima net of a rate, weighted by their closeness to the lowest. */
  private static final class Envelope {
    private final int sign;
    private final double[] lowestNs = new double[SCATTER_RANK + 1];
    double scatterNs;
    double weightSum;
    double meanTimeNs;
    double timeMoment;
    double crossMoment;

    Envelope(int sign) {
      this.sign = sign;
    }

    /** Times and transits are relative to {@code nowNs}. */
    void measure(MinimumHistory history, int blockCount, double rate, double nowNs) {
      findLowest(history, blockCount, rate, nowNs);
      double timeSum = 0;
      double excessSum = 0;
      weightSum = 0;
      timeMoment = 0;
      crossMoment = 0;
      for (int age = 0; age < blockCount; age++) {
        double excessNs = history.getTransitNs(age, sign * rate, nowNs) - lowestNs[0];
        double blockTimeNs = history.getTimeNs(age) - nowNs;
        double weight = 1 / (scatterNs * scatterNs + excessNs * excessNs);
        weightSum += weight;
        timeSum += weight * blockTimeNs;
        excessSum += weight * excessNs;
        timeMoment += weight * blockTimeNs * blockTimeNs;
        crossMoment += weight * blockTimeNs * excessNs;
      }
      meanTimeNs = timeSum / weightSum;
      timeMoment = Math.max(0, timeMoment - meanTimeNs * timeSum);
      crossMoment = sign * (crossMoment - meanTimeNs * excessSum);
    }

    /**
     * Returns the envelope: the mean of the two lowest minima, or the lowest if they differ much.
     */
    double getFloorNs() {
      return lowestNs[0] + Math.min(lowestNs[1] - lowestNs[0], MIN_SCATTER_NS) / 2;
    }

    private void findLowest(MinimumHistory history, int blockCount, double rate, double nowNs) {
      Arrays.fill(lowestNs, Double.POSITIVE_INFINITY);
      for (int age = 0; age < blockCount; age++) {
        double transitNs = history.getTransitNs(age, sign * rate, nowNs);
        int rank = SCATTER_RANK;
        if (transitNs < lowestNs[rank]) {
          for (; rank > 0 && transitNs < lowestNs[rank - 1]; rank--) {
            lowestNs[rank] = lowestNs[rank - 1];
          }
          lowestNs[rank] = transitNs;
        }
      }
      scatterNs = MIN_SCATTER_NS + (lowestNs[Math.min(SCATTER_RANK, blockCount - 1)] - lowestNs[0]);
    }
  }

  /** {@code rateDeviation} is the standard deviation of the rate before any evidence. */
  EnvelopeFit(double rateDeviation) {
    ratePriorPrecision = 1 / Numbers.square(rateDeviation);
  }

  /** Forgets the rate. */
  void reset() {
    rate = 0;
    rateVariance = 1 / ratePriorPrecision;
  }

  /** Like {@link #refineLine}, but first searches all rates for a better start. */
  void fitLine(TransitHistory history, int blockCount, double nowNs) {
    if (blockCount > SCATTER_RANK) {
      // A change of one direction's delay tilts the widest band, so the old rate competes with it.
      double bandRate = findWidestBandRate(history, blockCount);
      if (computeMisfit(history, blockCount, bandRate, nowNs)
          < computeMisfit(history, blockCount, rate, nowNs)) {
        rate = bandRate;
      }
    }
    refineLine(history, blockCount, nowNs);
  }

  /**
   * Improves the rate by one step of reweighted least squares, and fits the offset at {@code
   * nowNs}, to the newest {@code blockCount} blocks.
   */
  void refineLine(TransitHistory history, int blockCount, double nowNs) {
    if (blockCount > SCATTER_RANK) {
      measureEnvelope(history, blockCount, rate, nowNs);
      double precision = uplink.timeMoment + downlink.timeMoment + ratePriorPrecision;
      double step =
          (uplink.crossMoment + downlink.crossMoment - rate * ratePriorPrecision) / precision;
      rate = Numbers.clampMagnitude(rate + step, CausalBracket.MAX_RATE_ERROR);
      rateVariance = 1 / precision;
    }
    fitOffset(history, blockCount, nowNs);
  }

  /** Fits only the offset, with the rate of {@code source}. */
  void fitOffset(TransitHistory history, int blockCount, double nowNs, EnvelopeFit source) {
    rate = source.rate;
    rateVariance = source.rateVariance;
    fitOffset(history, blockCount, nowNs);
  }

  double getRate() {
    return rate;
  }

  /** Returns the offset at {@code atNs} that makes both envelopes equally high. */
  double getOffsetNs(double atNs) {
    return offsetNs + rate * (atNs - timeNs);
  }

  /**
   * Returns half the sum of the envelopes. It is too low, even negative, if the clock has moved.
   */
  double getHalfRoundTripNs() {
    return halfRoundTripNs;
  }

  /** Returns the standard deviation of the offset's error that is due to queueing. */
  double getDeviationNs() {
    return deviationNs;
  }

  private void fitOffset(TransitHistory history, int blockCount, double nowNs) {
    measureEnvelope(history, blockCount, rate, nowNs);
    timeNs = nowNs;
    offsetNs = (downlink.getFloorNs() - uplink.getFloorNs()) / 2;
    halfRoundTripNs = (uplink.lowestNs[0] + downlink.lowestNs[0]) / 2;
    double variance =
        (1 / uplink.weightSum + 1 / downlink.weightSum) / 4
            + Numbers.square((uplink.meanTimeNs + downlink.meanTimeNs) / 2) * rateVariance;
    deviationNs = DEVIATION_PER_SCATTER * Math.sqrt(variance);
    if (blockCount < SCATTER_RANK) {
      deviationNs = Math.max(deviationNs, halfRoundTripNs / 2);
    }
  }

  private void measureEnvelope(
      TransitHistory history, int blockCount, double trialRate, double nowNs) {
    uplink.measure(history.uplink(), blockCount, trialRate, nowNs);
    downlink.measure(history.downlink(), blockCount, trialRate, nowNs);
  }

  /** Returns a value that is lowest when many minima lie close to both envelopes. */
  private double computeMisfit(
      TransitHistory history, int blockCount, double trialRate, double nowNs) {
    measureEnvelope(history, blockCount, trialRate, nowNs);
    return (1 + trialRate * trialRate * ratePriorPrecision)
        / (uplink.weightSum + downlink.weightSum);
  }

  /** Maximizes the gap between the two envelopes, which is concave in the rate. */
  private static double findWidestBandRate(TransitHistory history, int blockCount) {
    double low = -CausalBracket.MAX_RATE_ERROR;
    double high = CausalBracket.MAX_RATE_ERROR;
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double middle = (low + high) / 2;
      double uplinkTimeNs =
          history.uplink().getTimeNs(history.uplink().findLowestAge(blockCount, -middle));
      double downlinkTimeNs =
          history.downlink().getTimeNs(history.downlink().findLowestAge(blockCount, middle));
      if (uplinkTimeNs > downlinkTimeNs) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return (low + high) / 2;
  }
}
