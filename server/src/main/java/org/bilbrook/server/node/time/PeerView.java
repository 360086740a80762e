package org.bilbrook.server.node.time;

/**
 * One node's clocks, as this node sees them at one instant.
 *
 * @param index the peer's index among all nodes, of which the replicas come first
 * @param monotonicNs the peer's monotonic time
 * @param rate its rate against this node's monotonic clock, minus 1
 * @param rateBound the largest error of {@code rate}
 * @param boundNs the largest error of {@code monotonicNs}
 * @param isKernelShared whether both nodes read the same monotonic clock
 */
record PeerView(
    int index,
    NodeTime time,
    long monotonicNs,
    double rate,
    double rateBound,
    long boundNs,
    boolean isKernelShared) {
  long getMarketTimeNs() {
    return time.mapping().toMarketTimeNs(monotonicNs);
  }

  long getHostTimeNs() {
    return monotonicNs + time.hostOffsetNs();
  }

  /**
   * Returns the rate of the peer's real-time clock against this node's monotonic clock, minus 1.
   */
  double getHostSlew() {
    return time.hostSlew() + rate;
  }

  /** Extends the peer's {@code estimate} to this node, whose market time is {@code ownTimeNs}. */
  ReferenceEstimate extendPath(ReferenceEstimate estimate, long ownTimeNs) {
    return new ReferenceEstimate(
        getMarketTimeNs() + estimate.offsetNs() - ownTimeNs,
        estimate.slew() + rate,
        estimate.boundNs() + boundNs);
  }
}
