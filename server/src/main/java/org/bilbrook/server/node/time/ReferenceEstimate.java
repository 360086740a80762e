package org.bilbrook.server.node.time;

import java.util.List;

/**
 * The reference's market time as a node sees it.
 *
 * @param offsetNs the reference's market time minus the node's
 * @param slew its rate against the node's monotonic clock, minus 1
 * @param boundNs the largest error of {@code offsetNs}
 */
record ReferenceEstimate(long offsetNs, double slew, long boundNs) {
  /** A path whose bound exceeds the tightest one by more than this adds no information. */
  private static final long MAX_EXCESS_BOUND_NS = 1_000_000;

  /**
   * Combines the estimates over several paths. With the direct path twice and every path of two
   * links once, their mean is the least-squares solution for a full mesh.
   */
  static ReferenceEstimate combinePaths(List<ReferenceEstimate> allPaths) {
    long minBoundNs = allPaths.stream().mapToLong(ReferenceEstimate::boundNs).min().orElseThrow();
    List<ReferenceEstimate> paths =
        allPaths.stream().filter(it -> it.boundNs <= minBoundNs + MAX_EXCESS_BOUND_NS).toList();
    long offsetNs =
        Math.round(
            RobustStatistics.computeWinsorizedMean(
                paths.stream().mapToDouble(ReferenceEstimate::offsetNs).toArray()));
    return new ReferenceEstimate(
        offsetNs,
        RobustStatistics.computeWinsorizedMean(
            paths.stream().mapToDouble(ReferenceEstimate::slew).toArray()),
        paths.stream()
            .mapToLong(it -> it.boundNs + Math.abs(it.offsetNs - offsetNs))
            .min()
            .orElseThrow());
  }
}
