package org.bilbrook.core.clock;

/**
 * Tracks when other ingress workers may hold another market-wide offset than this one, or none.
 *
 * <p>A reported bound holds around the gateways' time, and a causal bracket around market time.
 * Bounds from two workers are comparable only if they cover a common time, so each side of a change
 * also covers the other for as long as a prior can take to reach all workers. See
 * journal/declared-bounds.md.
 */
final class MarketOffsetTransition {
  /** A market too small for a prior is judged against market time itself after this long. */
  private static final long PRIOR_TIMEOUT_NS = 3_000_000_000L;

  /** Longer than ingresses can disagree about the market-wide offset while both are sources. */
  private static final long OFFSET_TRANSITION_NS = 3_000_000_000L;

  /** Longer than a source can lack a prior that another one has received. */
  private static final long FIRST_PRIOR_TRANSITION_NS = 1_000_000_000;

  private AsymmetryPrior prior = AsymmetryPrior.INITIAL;
  private boolean hasProbe;
  private long nowNs;
  private long fitChangeTimeNs;
  private long offsetChangeTimeNs;
  private long offsetChangeNs;

  void startSession() {
    hasProbe = false;
  }

  /** Records the prior under which a probe is processed at {@code receiveTimeNs}. */
  void addProbe(AsymmetryPrior newPrior, long receiveTimeNs) {
    nowNs = receiveTimeNs;
    if (!hasProbe || newPrior.isFitted() != prior.isFitted()) {
      fitChangeTimeNs = nowNs;
    }
    long changeNs = Math.abs(newPrior.getMarketOffsetNs() - prior.getMarketOffsetNs());
    if (!hasProbe || changeNs > 0) {
      offsetChangeNs += changeNs;
      offsetChangeTimeNs = nowNs;
    } else if (nowNs - offsetChangeTimeNs > OFFSET_TRANSITION_NS) {
      offsetChangeNs = 0;
    }
    prior = newPrior;
    hasProbe = true;
  }

  /** Returns false while a fitted prior may still arrive. */
  boolean isOffsetKnown() {
    return prior.isFitted() || nowNs - fitChangeTimeNs > PRIOR_TIMEOUT_NS;
  }

  /** Returns whether every worker that has waited out its timeout holds a fitted prior by now. */
  boolean isPriorEverywhere() {
    return prior.isFitted() && nowNs - fitChangeTimeNs > FIRST_PRIOR_TRANSITION_NS;
  }

  /** Returns how far another worker's market-wide offset can be from the one in force. */
  long getOffsetChangeNs() {
    return offsetChangeNs;
  }
}
