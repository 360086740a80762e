package org.bilbrook.core.clock;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates an ingress's own market time error from its gateways, whose clocks are right on average.
 * Uncorrected, that error would move all of them together against other ingresses' gateways. See
 * journal/market-time.md. Not thread-safe.
 */
public final class NodeErrorEstimator {
  /** Limits how much one firm's gateways can move the others'. */
  private static final int MIN_GATEWAY_COUNT = 16;

  /** The typical market time error as a share of its causal bound. */
  private static final double ERROR_PER_BOUND = 0.1;

  /** The typical clock offset as a share of its limit. */
  private static final double OFFSET_PER_LIMIT = 0.4;

  private final Map<Integer, PathEvidence> pathsByGateway = new HashMap<>();
  private long shiftNs;

  /** Records the summary of one of this ingress's gateways. */
  public void addSummary(ClockSummary summary) {
    if (AsymmetryPriorFitter.isUsable(summary.path())) {
      pathsByGateway.put(summary.gatewayId(), summary.path());
    }
  }

  /**
   * Returns the market's prior centred on this ingress, given the summaries since the last call.
   *
   * @param marketBoundNs this node's market time error bound, which limits the shift
   */
  public AsymmetryPrior adaptPrior(AsymmetryPrior marketPrior, long marketBoundNs) {
    if (marketBoundNs > 0 && pathsByGateway.size() >= MIN_GATEWAY_COUNT) {
      List<PathEvidence> paths = List.copyOf(pathsByGateway.values());
      // Summaries are already net of the shift in force.
      double measuredNs = shiftNs + AsymmetryPriorFitter.fitCentre(paths) - marketPrior.getCentreNs();
      double limitNs = AsymmetryPriorFitter.computePercentile(paths, PathEvidence::offsetLimitNs, 50);
      double measurementVariance = Numbers.square(OFFSET_PER_LIMIT * limitNs) / paths.size();
      double errorVariance = Numbers.square(ERROR_PER_BOUND * marketBoundNs);
      shiftNs = Math.round(measuredNs * errorVariance / (errorVariance + measurementVariance));
    }
    pathsByGateway.clear();
    shiftNs = Math.max(-marketBoundNs, Math.min(marketBoundNs, shiftNs));
    return marketPrior.withNodeShift(shiftNs);
  }
}
