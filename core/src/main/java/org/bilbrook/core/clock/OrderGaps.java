package org.bilbrook.core.clock;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.OrderRecord;

/**
 * Measures how densely a gateway's earlier orders precede a random instant, such as that of a race.
 * Bursts raise the mean order rate, but not that density. See journal/bursts.md.
 *
 * <p>A <i>gap</i> is the distance by which a time exceeds all earlier ones. Half the mean gap,
 * weighted by length, is the mean distance from a random instant to the next such time. An order's
 * <i>delay</i> is the distance by which an earlier time exceeds its own.
 *
 * <p>A <i>pause</i> is a gap that steady traffic with this jitter hardly ever has. One pause would
 * dominate the weighted mean, so pauses count only if they cover most of the time.
 */
public final class OrderGaps {
  private static final double TIME_CONSTANT_NS = 1e9;
  private static final int GRID_SIZE = 48;
  private static final int BISECTION_COUNT = 14;

  /** The grid ends this many widths of the jitter's last bin after that bin's start. */
  private static final int TAIL_WIDTH_COUNT = 5;

  /** Allows for the noise of the mean delay. */
  private static final double DELAY_TOLERANCE = 1.1;

  /** Below this many arrivals per width of the jitter, the rate has no effect on any time. */
  private static final double MIN_ARRIVAL_DENSITY = 0.05;

  // A pause exceeds this many deviations of the jitter, plus this many mean order intervals.
  private static final double PAUSE_DEVIATION_COUNT = 2;
  private static final double PAUSE_INTERVAL_COUNT = 14;

  /** Pauses that cover at most this share of the time are excluded from the steady rate. */
  private static final double MAX_EXCLUDED_PAUSE_SHARE = 0.7;

  private double minPauseNs = Double.POSITIVE_INFINITY;
  private boolean hasTime;
  private long maxTimeNs;
  private double gapSumNs;
  private double squareSum;
  private double pauseSumNs;
  private double pauseSquareSum;
  private double delaySumNs;
  private double orderCount;

  /** Adds the time of the gateway's next order. */
  public void addTime(long timeNs) {
    if (!hasTime) {
      hasTime = true;
      maxTimeNs = timeNs;
    }
    long gapNs = Math.max(0, timeNs - maxTimeNs);
    maxTimeNs += gapNs;
    delaySumNs += (double) (maxTimeNs - timeNs);
    orderCount++;
    if ((double) gapNs > minPauseNs) {
      pauseSumNs += (double) gapNs;
      pauseSquareSum += (double) gapNs * (double) gapNs;
    } else {
      gapSumNs += (double) gapNs;
      squareSum += (double) gapNs * (double) gapNs;
    }
  }

  /** Adds the times of the {@link OrderRecord}s in {@code length} bytes at {@code offset}. */
  public void addRecords(DirectBuffer records, int offset, int length, long baseTimeNs) {
    for (int position = offset;
        position < offset + length;
        position += OrderRecord.getRecordLength(records, position)) {
      addTime(baseTimeNs + OrderRecord.getTimeOffsetNs(records, position));
    }
  }

  /** Sets the length above which a later gap is a pause. A rate of 0 makes it infinite. */
  void updatePauseThreshold(double jitterDeviationNs, double ordersPerSecond) {
    minPauseNs =
        PAUSE_DEVIATION_COUNT * jitterDeviationNs + PAUSE_INTERVAL_COUNT * 1e9 / ordersPerSecond;
  }

  /** Reduces the weight of the gaps so far. */
  void decayGaps(long elapsedNs) {
    double retention = 1 / (1 + elapsedNs / TIME_CONSTANT_NS);
    gapSumNs *= retention;
    squareSum *= retention;
    pauseSumNs *= retention;
    pauseSquareSum *= retention;
    delaySumNs *= retention;
    orderCount *= retention;
  }

  /**
   * Returns the highest rate, up to {@code ordersPerSecond}, of a Poisson process that has under
   * this jitter at least the measured gaps and at most the measured delays. Stamps that are less
   * noisy than the probes have shorter delays. Excluded pauses raise that limit to the rate between
   * them. Allocates.
   */
  double estimateSteadyRate(double ordersPerSecond, int[] jitterKnotsNs) {
    double widthNs = (double) jitterKnotsNs[jitterKnotsNs.length - 1] - jitterKnotsNs[0];
    double lowRate = MIN_ARRIVAL_DENSITY / widthNs;
    double highRate = ordersPerSecond / 1e9;
    double totalNs = gapSumNs + pauseSumNs;
    if (!(totalNs > 0) || highRate < lowRate) {
      return ordersPerSecond;
    }
    double minDistanceNs = (squareSum + pauseSquareSum) / totalNs / 2;
    if (pauseSumNs <= MAX_EXCLUDED_PAUSE_SHARE * totalNs) {
      minDistanceNs = squareSum / gapSumNs / 2;
      highRate *= totalNs / gapSumNs;
    }
    double stepNs =
        (widthNs + (TAIL_WIDTH_COUNT - 1) * getLastBinWidthNs(jitterKnotsNs)) / GRID_SIZE;
    double[] excessesNs = computeExcessesNs(jitterKnotsNs, stepNs);
    if (isRatePossible(highRate, minDistanceNs, excessesNs, stepNs)) {
      return 1e9 * highRate;
    }
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double rate = Math.sqrt(lowRate * highRate);
      if (isRatePossible(rate, minDistanceNs, excessesNs, stepNs)) {
        lowRate = rate;
      } else {
        highRate = rate;
      }
    }
    return 1e9 * lowRate;
  }

  private static double getLastBinWidthNs(int[] knotsNs) {
    return (double) knotsNs[knotsNs.length - 1] - knotsNs[knotsNs.length - 2];
  }

  /**
   * Returns {@code E[max(J - x, 0)]} for jitter J, with x descending in half steps to the lowest
   * knot. The last bin counts as an exponential tail with the same mean, because in dense traffic
   * that tail causes all gaps, and a bounded one would predict far shorter gaps.
   */
  private static double[] computeExcessesNs(int[] knotsNs, double stepNs) {
    int binCount = knotsNs.length - 1;
    double tailMeanNs = getLastBinWidthNs(knotsNs) / 2;
    double[] excessesNs = new double[2 * GRID_SIZE + 1];
    for (int index = 0; index < excessesNs.length; index++) {
      double valueNs = knotsNs[0] + (2 * GRID_SIZE - index) * stepNs / 2;
      double depthNs = valueNs - knotsNs[binCount - 1];
      excessesNs[index] =
          (depthNs > 0 ? tailMeanNs * Math.exp(-depthNs / tailMeanNs) : tailMeanNs - depthNs)
              / binCount;
      for (int bin = binCount - 2; bin >= 0 && knotsNs[bin + 1] > valueNs; bin--) {
        double highNs = knotsNs[bin + 1];
        double lowNs = Math.max(valueNs, knotsNs[bin]);
        double share = (highNs - lowNs) / (highNs - knotsNs[bin]) / binCount;
        excessesNs[index] += share * ((highNs + lowNs) / 2 - valueNs);
      }
    }
    return excessesNs;
  }

  /**
   * With {@code m = rate * excess} and the jitter's distribution function F, the distance is the
   * integral of {@code m exp(-m)}, and the mean delay that of {@code F (1 - exp(-m))}.
   */
  private boolean isRatePossible(
      double ratePerNs, double minDistanceNs, double[] excessesNs, double stepNs) {
    double lastNs = excessesNs[excessesNs.length - 1];
    double distanceNs = (lastNs + 1 / ratePerNs) * Math.exp(-ratePerNs * lastNs);
    double delayNs = 0;
    for (int index = 1; index < excessesNs.length; index += 2) {
      double mean = ratePerNs * excessesNs[index];
      double probability = Math.exp(-mean);
      distanceNs += stepNs * mean * probability;
      delayNs += (stepNs - (excessesNs[index + 1] - excessesNs[index - 1])) * (1 - probability);
    }
    return distanceNs >= minDistanceNs && delayNs <= DELAY_TOLERANCE * delaySumNs / orderCount;
  }
}
