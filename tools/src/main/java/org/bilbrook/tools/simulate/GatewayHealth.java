package org.bilbrook.tools.simulate;

import java.util.Arrays;
import java.util.List;
import org.bilbrook.tools.scenario.Scenario.ClockEvent;
import org.bilbrook.tools.scenario.SimulatedClock;

/** Tracks when each gateway's clock truly degrades and when the service flags it. */
final class GatewayHealth {
  private static final double DEGRADED_ERROR_NS = 150_000;
  private static final long WIN_RATIO_DELAY_NS = 2_000_000_000;
  private static final long NEVER = Long.MAX_VALUE / 2;

  private final List<SimulatedClock> clocks;
  private final long[] degradedTimesNs;
  private final long[] flagTimesNs;
  private long nowNs;

  GatewayHealth(List<SimulatedClock> clocks) {
    this.clocks = clocks;
    degradedTimesNs = new long[clocks.size()];
    flagTimesNs = new long[clocks.size()];
    Arrays.fill(degradedTimesNs, NEVER);
    Arrays.fill(flagTimesNs, NEVER);
  }

  void advanceTo(long timeNs, ClockLearner learner) {
    nowNs = timeNs;
    for (int gatewayId = 0; gatewayId < clocks.size(); gatewayId++) {
      if (!isHealthy(gatewayId)
          && clocks.get(gatewayId).getErrorMagnitudeNs(timeNs) > DEGRADED_ERROR_NS) {
        degradedTimesNs[gatewayId] = Math.min(degradedTimesNs[gatewayId], timeNs);
      }
      if (learner.getStatus(gatewayId).isFlagged()) {
        flagTimesNs[gatewayId] = Math.min(flagTimesNs[gatewayId], timeNs);
      }
    }
  }

  int getGatewayCount() {
    return clocks.size();
  }

  boolean isHealthy(int gatewayId) {
    return clocks.get(gatewayId).getEvents().isEmpty();
  }

  boolean isBackdater(int gatewayId) {
    return !isHealthy(gatewayId)
        && clocks.get(gatewayId).getEvents().stream()
            .anyMatch(event -> event.kind() == ClockEvent.Kind.BACKDATE);
  }

  /** Returns whether the gateway's races currently count towards its win ratio. */
  boolean isRaceCounted(int gatewayId) {
    if (isBackdater(gatewayId)) {
      return nowNs > degradedTimesNs[gatewayId] + WIN_RATIO_DELAY_NS;
    }
    return isHealthy(gatewayId) || nowNs > clocks.get(gatewayId).getEvents().getFirst().startNs();
  }

  boolean wasFlagged(int gatewayId) {
    return flagTimesNs[gatewayId] != NEVER;
  }

  double getDetectionMs(int gatewayId) {
    return wasFlagged(gatewayId) && degradedTimesNs[gatewayId] != NEVER
        ? Math.max(0, flagTimesNs[gatewayId] - degradedTimesNs[gatewayId]) / 1e6
        : Double.NaN;
  }
}
