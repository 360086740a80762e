package org.bilbrook.core.clock;

import java.util.BitSet;

/**
 * Estimates the error that all probes of one ingress worker share, from its gateways, whose clocks
 * are right on average. Uncorrected, it would move them all against other workers' gateways. It
 * comes from the node's market time and from the worker's polling delay. Every call takes constant
 * time. See journal/market-time.md. Not thread-safe.
 */
public final class NodeErrorEstimator {
  /** Limits how much one firm's gateways can move the others'. */
  private static final int MIN_GATEWAY_COUNT = 16;

  /** No gateway counts as tighter than this, so that understating a bound buys no influence. */
  private static final double MIN_LIMIT_NS = 10_000;

  /** How far a busy worker's polling delay can move its probes' envelopes. */
  private static final long POLLING_BOUND_NS = 10_000;

  /** The typical error as a share of its bound. */
  private static final double ERROR_PER_BOUND = 0.1;

  private final BitSet countedGatewayIds = new BitSet();
  private long marketCentreNs;
  private long shiftNs;
  private double weightSum;
  private double residualSum;
  private double squaredResidualSum;

  /** Records the summary of one of this worker's gateways, which is net of the shift in force. */
  public void addSummary(ClockSummary summary) {
    PathEvidence path = summary.path();
    if (AsymmetryPriorFitter.isUsable(path) && !countedGatewayIds.get(summary.gatewayId())) {
      countedGatewayIds.set(summary.gatewayId());
      double residualNs = (double) (path.apparentOffsetNs() - marketCentreNs);
      double weight = AsymmetryPriorFitter.computeCentreWeight(path, residualNs, MIN_LIMIT_NS);
      weightSum += weight;
      residualSum += weight * residualNs;
      squaredResidualSum += Numbers.square(weight * residualNs);
    }
  }

  /**
   * Returns the market's prior centred on this worker, given the summaries since the last call.
   *
   * @param marketBoundNs this node's market time error bound, which limits the shift
   */
  public AsymmetryPrior adaptPrior(AsymmetryPrior marketPrior, long marketBoundNs) {
    double boundNs = (double) (marketBoundNs + POLLING_BOUND_NS);
    double estimateNs = (double) shiftNs;
    // After a large move of the centre, the weights were computed around the wrong value.
    if (countedGatewayIds.cardinality() >= MIN_GATEWAY_COUNT
        && Math.abs(marketCentreNs - marketPrior.getCentreNs()) < MIN_LIMIT_NS) {
      estimateNs += residualSum / weightSum + (marketCentreNs - marketPrior.getCentreNs());
      double errorVariance = Numbers.square(ERROR_PER_BOUND * boundNs);
      estimateNs *=
          errorVariance / (errorVariance + squaredResidualSum / Numbers.square(weightSum));
    }
    shiftNs = Math.round(Numbers.clampMagnitude(estimateNs, boundNs));
    marketCentreNs = marketPrior.getCentreNs();
    countedGatewayIds.clear();
    weightSum = 0;
    residualSum = 0;
    squaredResidualSum = 0;
    return marketPrior.withNodeShift(shiftNs);
  }
}
