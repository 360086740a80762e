package org.bilbrook.server.ingress;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.GatewayClockEstimator;
import org.jspecify.annotations.Nullable;

/**
 * What the operator sees of one gateway's clock and path.
 *
 * @param correctionNs the error that is subtracted from its stamps, apart from the market offset
 * @param stampPosition mean position of its stamps between two frames: 0 at the earlier, 1 at the
 *     later
 * @param outlier the first figure that stands out, if any
 */
public record GatewayClockReport(
    int gatewayId,
    String firm,
    ClockStatus status,
    long correctionNs,
    long boundNs,
    long roundTripNs,
    double stampPosition,
    @Nullable Outlier outlier) {

  private static final long MAX_CORRECTION_NS = 100_000;

  /** A round trip stands out beyond this plus twice the worker's median. */
  private static final long ROUND_TRIP_MARGIN_NS = 500_000;

  /** A figure behind which a firm could hide a lead. */
  public enum Outlier {
    STAMP_POSITION,
    CORRECTION,
    ROUND_TRIP
  }

  static List<GatewayClockReport> createReports(List<GatewaySession> sessions) {
    List<GatewaySession> gateways =
        sessions.stream()
            .filter(session -> session.isEstablished && !session.isPublisher())
            .toList();
    long[] roundTripsNs =
        gateways.stream()
            .mapToLong(session -> session.estimator.getRoundTripNs())
            .sorted()
            .toArray();
    List<GatewayClockReport> reports = new ArrayList<>(gateways.size());
    for (GatewaySession session : gateways) {
      GatewayClockEstimator estimator = session.estimator;
      reports.add(
          new GatewayClockReport(
              session.gatewayId,
              session.firm.name(),
              session.clockStatus,
              estimator.getErrorNs(),
              estimator.getBoundNs(),
              estimator.getRoundTripNs(),
              estimator.getStampPosition(),
              findOutlier(session, roundTripsNs[roundTripsNs.length / 2])));
    }
    return reports;
  }

  private static @Nullable Outlier findOutlier(GatewaySession session, long medianRoundTripNs) {
    GatewayClockEstimator estimator = session.estimator;
    if (session.pace.stampPosition.isOutlier()) {
      return Outlier.STAMP_POSITION;
    }
    if (Math.abs(estimator.getErrorNs()) > MAX_CORRECTION_NS) {
      return Outlier.CORRECTION;
    }
    return estimator.getRoundTripNs() > 2 * medianRoundTripNs + ROUND_TRIP_MARGIN_NS
        ? Outlier.ROUND_TRIP
        : null;
  }
}
