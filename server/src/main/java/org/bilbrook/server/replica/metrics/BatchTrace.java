package org.bilbrook.server.replica.metrics;

/**
 * The market times at which a batch passed the stages up to its commit.
 *
 * @param orderTimeNs the time of its first order
 * @param closure that of the first order's slot
 */
public record BatchTrace(
    long batchNumber,
    long orderTimeNs,
    Closure closure,
    long mergeStartNs,
    long mergeEndNs,
    long commitTimeNs) {

  /**
   * The fragment with which the last source closed the slots through {@code closedThroughNs}.
   *
   * @param lastGatewayId see the {@code Fragment} message
   * @param closeTimeNs when the source closed them
   * @param readTimeNs when the leader had read the fragment
   */
  public record Closure(
      long closedThroughNs,
      String ingressName,
      int sourceId,
      int lastGatewayId,
      long closeTimeNs,
      long readTimeNs) {}

  long getDurationNs() {
    return commitTimeNs - orderTimeNs;
  }
}
