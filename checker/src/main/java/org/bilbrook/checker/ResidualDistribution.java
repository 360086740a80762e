package org.bilbrook.checker;

import java.util.Arrays;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;

/** A gateway's published piecewise-uniform distribution of corrected minus true time. */
final class ResidualDistribution {
  private static final int SEGMENT_COUNT = GatewayModel.KNOT_COUNT - 1;

  private final double minNs;
  private final double maxNs;
  private final double[] knotsNs = new double[SEGMENT_COUNT + 1];

  /** The reciprocal of each segment's width. */
  private final double[] densities = new double[SEGMENT_COUNT];

  /** The integral of the distribution function up to each knot, in units of segments. */
  private final double[] integrals = new double[SEGMENT_COUNT + 1];

  ResidualDistribution(GatewayModel entry) {
    Arrays.setAll(knotsNs, entry::getKnotNs);
    minNs = knotsNs[0];
    maxNs = knotsNs[SEGMENT_COUNT];
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      double widthNs = knotsNs[i + 1] - knotsNs[i];
      densities[i] = 1 / widthNs;
      integrals[i + 1] = integrals[i] + (i + 0.5) * widthNs;
    }
  }

  static ResidualDistribution[] createAll(Model model, int gatewayCount) {
    var distributions = new ResidualDistribution[gatewayCount];
    Arrays.setAll(distributions, gatewayId -> new ResidualDistribution(model.getEntry(gatewayId)));
    return distributions;
  }

  boolean hasSameKnots(ResidualDistribution other) {
    return Arrays.equals(knotsNs, other.knotsNs);
  }

  /**
   * Returns the probability that an order of this gateway came before one of {@code other},
   * although its published time is {@code gapNs} later. That is P(R - R_other &gt; gapNs): the
   * mean, over this distribution, of the other's distribution function at {@code R - gapNs}. On one
   * segment that mean is a difference of the function's integral, so the result is exact.
   */
  double computeProbabilityFirst(ResidualDistribution other, long gapNs) {
    if (maxNs - gapNs <= other.minNs) {
      return 0;
    } else if (minNs - gapNs >= other.maxNs) {
      return 1;
    }
    double sum = 0;
    double previousIntegral = 0;
    int passedKnotCount = 0;
    for (int i = 0; i <= SEGMENT_COUNT; i++) {
      double xNs = knotsNs[i] - gapNs;
      while (passedKnotCount <= SEGMENT_COUNT && other.knotsNs[passedKnotCount] <= xNs) {
        passedKnotCount++;
      }
      double integral = passedKnotCount == 0 ? 0 : other.integrateSegment(passedKnotCount - 1, xNs);
      if (i > 0) {
        sum += (integral - previousIntegral) * densities[i - 1];
      }
      previousIntegral = integral;
    }
    return sum / (SEGMENT_COUNT * SEGMENT_COUNT);
  }

  private double integrateSegment(int knotIndex, double xNs) {
    double distanceNs = xNs - knotsNs[knotIndex];
    double density = knotIndex < SEGMENT_COUNT ? densities[knotIndex] : 0;
    return integrals[knotIndex] + distanceNs * (knotIndex + 0.5 * distanceNs * density);
  }
}
