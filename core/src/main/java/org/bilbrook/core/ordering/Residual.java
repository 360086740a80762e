package org.bilbrook.core.ordering;

import java.util.Arrays;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;

/** The distribution of a gateway's reassigned time minus true time, before any shape offset. */
@SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
record Residual(ClockSummary summary, int[] quantilesNs, Shape shape) {
  /** Spares ordinary clocks, whose jitter is small beside the gaps in a real race. */
  private static final int WAIVED_PENALTY_NS = 1_500;

  // Where a correction is precise, two deviations would lose nearly every close race.
  private static final int WAIVED_OFFSET_PENALTY_NS = 14_000;
  private static final int MIN_OFFSET_PENALTY_NS = 700;

  static Residual deriveFrom(ClockSummary summary, Model model) {
    // A gateway beyond the window has no accepted orders, and its shape must not affect the solve.
    // A degraded one keeps its shape and penalty, because its next frame can be in range.
    int[] quantilesNs =
        summary.status().isBeyondWindow() && !summary.underlyingStatus().isDegraded()
            ? getQuantiles(model.getDefaultEntry())
            : ResidualQuantiles.extendTails(
                ResidualQuantiles.computeQuantiles(
                    summary.jitterKnotsNs(),
                    summary.ordersPerSecond(),
                    summary.offsetDeviationNs()),
                summary.outlierDeviationNs());
    return new Residual(summary, quantilesNs, new Shape(quantilesNs));
  }

  /** Returns the quantiles of an entry's residual before its shape offset is subtracted. */
  static int[] getQuantiles(GatewayModel entry) {
    return shiftKnots(entry.copyKnotsNs(), entry.getShapeOffsetNs());
  }

  static int[] shiftKnots(int[] knotsNs, int shiftNs) {
    return Arrays.stream(knotsNs).map(knotNs -> knotNs + shiftNs).toArray();
  }

  boolean isDegraded() {
    return summary.underlyingStatus().isDegraded();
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

  /**
   * Returns the penalty of a gateway that is not degraded, which grows continuously with its
   * jitter. An unresolved offset does not count, since a firm cannot draw it again for each order.
   */
  int computeJitterPenaltyNs(RacePenalty racePenalty, int shapeOffsetNs) {
    if (summary.isPenaltyWaived()
        || summary.status() != ClockStatus.HEALTHY
        || racePenalty.computePenaltyNs(shiftKnots(quantilesNs, -shapeOffsetNs))
            <= WAIVED_PENALTY_NS) {
      return 0;
    }
    int[] jitterNs =
        ResidualQuantiles.computeQuantiles(summary.jitterKnotsNs(), summary.ordersPerSecond(), 0);
    return Math.max(
        0, racePenalty.computePenaltyNs(shiftKnots(jitterNs, -shapeOffsetNs)) - WAIVED_PENALTY_NS);
  }

  /**
   * Returns the penalty of a degraded gateway. The error of its correction recurs in every race, so
   * about two deviations of a large one are added.
   */
  int computePenaltyNs(RacePenalty racePenalty, int shapeOffsetNs) {
    if (summary.isPenaltyWaived()) {
      return 0;
    }
    long penaltyNs =
        (long) racePenalty.computePenaltyNs(shiftKnots(quantilesNs, -shapeOffsetNs))
            + Math.max(
                MIN_OFFSET_PENALTY_NS, 2L * summary.offsetDeviationNs() - WAIVED_OFFSET_PENALTY_NS)
            + Math.max(0, summary.backdatingExcessNs());
    return (int) Math.min(BoundLimits.MAX_PENALTY_NS, penaltyNs);
  }
}
