package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.TransitModel.SCALES_NS;
import static org.bilbrook.core.clock.TransitModel.SCALE_COUNT;

/**
 * One component of an {@link OffsetFilter}: a normal distribution over the clock's offset, its rate
 * and each direction's delay floor.
 */
final class Hypothesis {
  static final int OFFSET = 0;
  static final int RATE = 1;
  static final int UPLINK = 2;
  static final int DOWNLINK = 3;
  static final int SIZE = 4;

  final double[] mean = new double[SIZE];

  /** Relative to the likeliest hypothesis; 0 if this one is unused. */
  double weight;

  /** For each direction, the probability of each queueing scale, given the last transit. */
  private final double[][] scaleShares = new double[2][SCALE_COUNT];

  private final double[] covariance = new double[SIZE * SIZE];

  /** The covariance of each state with the measurement that is being added. */
  private final double[] crossCovariance = new double[SIZE];

  void copyFrom(Hypothesis other) {
    System.arraycopy(other.mean, 0, mean, 0, SIZE);
    System.arraycopy(other.covariance, 0, covariance, 0, SIZE * SIZE);
  }

  double getCovariance(int row, int column) {
    return covariance[SIZE * row + column];
  }

  void addVariance(int index, double variance) {
    covariance[SIZE * index + index] += variance;
  }

  double[] getScaleShares(TransitModel direction) {
    return scaleShares[direction.floorIndex - UPLINK];
  }

  void advanceTime(double elapsedNs) {
    mean[OFFSET] += elapsedNs * mean[RATE];
    for (int index = 0; index < SIZE; index++) {
      covariance[SIZE * OFFSET + index] += elapsedNs * getCovariance(RATE, index);
    }
    for (int index = 0; index < SIZE; index++) {
      covariance[SIZE * index + OFFSET] += elapsedNs * getCovariance(index, RATE);
    }
  }

  /** Returns the queueing delay that the direction's transit has under this hypothesis. */
  double computeResidualNs(TransitModel direction, double timeNs) {
    double offsetNs = mean[OFFSET] + (direction.timeNs - timeNs) * mean[RATE];
    return direction.transitNs - direction.sign * offsetNs - mean[direction.floorIndex];
  }

  /** Conditions on the direction's transit by moment matching, and multiplies in its likelihood. */
  void addTransit(TransitModel direction, double timeNs) {
    double leadNs = direction.timeNs - timeNs;
    for (int row = 0; row < SIZE; row++) {
      crossCovariance[row] =
          direction.sign * (getCovariance(row, OFFSET) + leadNs * getCovariance(row, RATE))
              + getCovariance(row, direction.floorIndex);
    }
    double stateVariance =
        direction.sign * (crossCovariance[OFFSET] + leadNs * crossCovariance[RATE])
            + crossCovariance[direction.floorIndex];
    double residualNs = computeResidualNs(direction, timeNs);
    double[] shares = getScaleShares(direction);
    double likelihood = Double.MIN_NORMAL;
    double scoreSum = 0;
    double curvatureSum = 0;
    for (int index = 0; index < SCALE_COUNT; index++) {
      double distanceNs = residualNs - SCALES_NS[index];
      double precision = 1 / (Math.abs(stateVariance) + Numbers.square(SCALES_NS[index] / 2));
      double score = distanceNs * precision;
      shares[index] =
          direction.scaleCounts[index] * Math.sqrt(precision) * computeKernel(distanceNs * score);
      likelihood += shares[index];
      scoreSum += shares[index] * score;
      curvatureSum += shares[index] * (precision - score * score);
    }
    double normalizer = 1 / likelihood;
    for (int index = 0; index < SCALE_COUNT; index++) {
      shares[index] *= normalizer;
    }
    double score = scoreSum * normalizer;
    correctState(score, curvatureSum * normalizer + score * score);
    weight *= likelihood;
  }

  /** Conditions on a measurement of the rate, unless it is over three deviations away. */
  void addRate(double rate, double variance) {
    double precision = 1 / (getCovariance(RATE, RATE) + variance);
    if (Numbers.square(rate - mean[RATE]) * precision < 9) {
      System.arraycopy(covariance, SIZE * RATE, crossCovariance, 0, SIZE);
      correctState((rate - mean[RATE]) * precision, precision);
    }
  }

  private void correctState(double score, double curvature) {
    for (int row = 0; row < SIZE; row++) {
      mean[row] += crossCovariance[row] * score;
      for (int column = 0; column <= row; column++) {
        covariance[SIZE * row + column] -=
            curvature * crossCovariance[row] * crossCovariance[column];
        covariance[SIZE * column + row] = getCovariance(row, column);
      }
    }
  }

  /** Approximates {@code exp(-squaredScore / 2)}, with polynomial tails that do not underflow. */
  private static double computeKernel(double squaredScore) {
    double root = Numbers.square(Numbers.square(1 / (1 + squaredScore / 32)));
    return Numbers.square(Numbers.square(root));
  }
}
