package org.bilbrook.core.clock;

/**
 * Minimum transit times in both directions, and the clock rate that they imply. A transit time is
 * the receiver's time minus the sender's, so a remote clock that gains at {@code rate} makes uplink
 * transits fall and downlink transits rise at that rate.
 */
final class TransitHistory {
  private static final int BISECTION_COUNT = 16;
  private static final double WEIGHT_SCALE_NS = 3_000;

  final MinimumHistory uplink;
  final MinimumHistory downlink;

  TransitHistory(int capacity) {
    uplink = new MinimumHistory(capacity);
    downlink = new MinimumHistory(capacity);
  }

  int getSize() {
    return uplink.getSize();
  }

  void truncate(int blockCount) {
    uplink.truncate(blockCount);
    downlink.truncate(blockCount);
  }

  /** Returns half the sum of both directions' lowest transit times in the newest blocks. */
  double getHalfRoundTripNs(int blockCount, double rate) {
    return (uplink.getLowestNs(blockCount, -rate, 0) + downlink.getLowestNs(blockCount, rate, 0))
        / 2;
  }

  /** Returns the remote clock's offset at {@code nowNs} that makes both envelopes equally high. */
  double computeOffsetNs(int blockCount, double rate, double nowNs) {
    return (downlink.computeFloorNs(blockCount, rate, nowNs)
            - uplink.computeFloorNs(blockCount, -rate, nowNs))
        / 2;
  }

  /**
   * Fits the remote clock's rate error to the newest {@code blockCount} blocks. A change of one
   * direction's delay tilts the widest band, so the previous rate is tried as a start too.
   */
  double fitRate(int blockCount, double previousRate) {
    double bandRate = refineRate(blockCount, findWidestBandRate(blockCount));
    return refineRate(
        blockCount,
        computeSupport(blockCount, bandRate) > computeSupport(blockCount, previousRate)
            ? bandRate
            : previousRate);
  }

  /** Returns the total weight of the minima, which is highest when many lie on the envelopes. */
  private double computeSupport(int blockCount, double rate) {
    double lowestUplinkNs = uplink.getLowestNs(blockCount, -rate, 0);
    double lowestDownlinkNs = downlink.getLowestNs(blockCount, rate, 0);
    double support = 0;
    for (int age = 0; age < blockCount; age++) {
      support +=
          computeWeight(uplink.getTransitNs(age, -rate, 0) - lowestUplinkNs)
              + computeWeight(downlink.getTransitNs(age, rate, 0) - lowestDownlinkNs);
    }
    return support;
  }

  private static double computeWeight(double excessNs) {
    return 1 / (WEIGHT_SCALE_NS * WEIGHT_SCALE_NS + excessNs * excessNs);
  }

  /** Maximizes the gap between the two envelopes, which is concave in the rate. */
  private double findWidestBandRate(int blockCount) {
    double low = -CausalBracket.MAX_RATE_ERROR;
    double high = CausalBracket.MAX_RATE_ERROR;
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double rate = (low + high) / 2;
      double uplinkTimeNs = uplink.getTimeNs(uplink.findLowestAge(blockCount, -rate));
      double downlinkTimeNs = downlink.getTimeNs(downlink.findLowestAge(blockCount, rate));
      if (uplinkTimeNs > downlinkTimeNs) {
        low = rate;
      } else {
        high = rate;
      }
    }
    return (low + high) / 2;
  }

  /**
   * One step of reweighted least squares with a common slope. The widest band rests on three
   * points; this uses every point, weighted by its closeness to its envelope.
   */
  private double refineRate(int blockCount, double rate) {
    double covariance = 0;
    double variance = 0;
    for (int sign = -1; sign <= 1; sign += 2) {
      MinimumHistory history = sign < 0 ? uplink : downlink;
      double lowestNs = history.getLowestNs(blockCount, sign * rate, 0);
      double weightSum = 0;
      double timeSum = 0;
      double excessSum = 0;
      for (int age = 0; age < blockCount; age++) {
        double excessNs = history.getTransitNs(age, sign * rate, 0) - lowestNs;
        double timeNs = history.getTimeNs(age) - history.getTimeNs(0);
        double weight = computeWeight(excessNs);
        weightSum += weight;
        timeSum += weight * timeNs;
        excessSum += weight * excessNs;
        covariance += sign * weight * timeNs * excessNs;
        variance += weight * timeNs * timeNs;
      }
      covariance -= sign * timeSum * excessSum / weightSum;
      variance -= timeSum * timeSum / weightSum;
    }
    return variance > 0
        ? Numbers.clampMagnitude(rate + covariance / variance, CausalBracket.MAX_RATE_ERROR)
        : rate;
  }
}
