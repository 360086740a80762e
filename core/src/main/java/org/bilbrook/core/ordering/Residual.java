package org.bilbrook.core.ordering;

import java.util.Arrays;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;

/**
 * The distribution of a gateway's reassigned time minus true time, before any shape offset.
 *
 * @param isolatedJitterNs the quantiles for an order that is close to no other, without the error
 *     of the correction
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record Residual(
    ClockSummary summary,
    int[] quantilesNs,
    Shape shape,
    SequenceRule rule,
    int[] isolatedJitterNs) {
  static Residual deriveFrom(ClockSummary summary, Model model) {
    // A gateway beyond the window has no accepted orders, and its shape must not affect the solve.
    // A degraded one keeps its shape and penalty, because its next frame can be in range.
    if (summary.status().isBeyondWindow() && !summary.underlyingStatus().isDegraded()) {
      int[] defaultNs = getQuantiles(model.getDefaultEntry());
      int[] noJitterNs = ResidualQuantiles.roundKnots(i -> 0);
      return new Residual(
          summary, defaultNs, new Shape(defaultNs), SequenceRule.RUNNING_MAXIMUM, noJitterNs);
    }
    // Rounding and a shape offset move times beyond their reports, as a penalty does.
    double ordersPerSecond =
        summary.isPenaltyWaived() || !Double.isFinite(summary.ordersPerSecond())
            ? 0
            : summary.ordersPerSecond();
    int[] jitterNs = ResidualQuantiles.limitJitter(summary.jitterKnotsNs());
    var rule = SequenceRule.selectRule(new Shape(jitterNs).getDeviationNs(), ordersPerSecond);
    int[] quantilesNs =
        ResidualQuantiles.addOffsetError(
            ResidualQuantiles.reassignJitter(jitterNs, ordersPerSecond, rule),
            summary.offsetDeviationNs());
    return new Residual(
        summary,
        quantilesNs,
        new Shape(quantilesNs),
        rule,
        ResidualQuantiles.addRoundingError(jitterNs, rule));
  }

  /** Returns the quantiles of an entry's residual before its shape offset is subtracted. */
  static int[] getQuantiles(GatewayModel entry) {
    return shiftKnots(entry.copyKnotsNs(), entry.getShapeOffsetNs());
  }

  static int[] shiftKnots(int[] knotsNs, int shiftNs) {
    return Arrays.stream(knotsNs).map(knotNs -> knotNs + shiftNs).toArray();
  }

  int getFlags() {
    return (summary.status().isFlagged() ? GatewayModel.FLAG_DEGRADED : 0)
        | (summary.underlyingStatus() == ClockStatus.BACKDATING ? GatewayModel.FLAG_BACKDATING : 0);
  }

  /** Returns a positive, finite rate whatever the summary holds. */
  double getRate() {
    double rate = summary.ordersPerSecond();
    return Double.isFinite(rate) ? Math.max(1, rate) : 1;
  }
}
