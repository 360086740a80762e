package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.bilbrook.server.ingress.LeaderRates.computeAverage;

/** One session's demand and backlog, by which {@link LoadShedder} limits it. */
final class SessionLoad {
  /** Spans several frames at the longest frame interval. */
  private static final double DEMAND_TIME_CONSTANT_NS = (double) MILLISECONDS.toNanos(50);

  /** Spans the burst that follows a stall of the gateway or of its worker. */
  private static final double MEAN_DEMAND_TIME_CONSTANT_NS = (double) MILLISECONDS.toNanos(1000);

  private long offeredBytes;
  private double demandBytesPerNs;
  private double meanDemandBytesPerNs;

  /** Length admitted in this period, plus the excess over the limits of earlier periods. */
  private long chargedBytes;

  /** Estimated length of the admitted orders from {@link #backlogStartSequence} on. */
  private double backlogBytes;

  private long backlogStartSequence;

  void recordDemand(int length) {
    offeredBytes += length;
  }

  /**
   * Counts {@code length} bytes if they fit the period's {@code byteLimit}, or a backlog of {@code
   * exemptBacklogBytes}, and returns whether they do.
   */
  boolean admitBytes(int length, long byteLimit, long exemptBacklogBytes) {
    if (backlogBytes + length > exemptBacklogBytes && chargedBytes >= byteLimit) {
      return false;
    }
    backlogBytes += length;
    // A frame can hold several periods' orders, so its excess is charged to the following ones.
    chargedBytes += backlogBytes > exemptBacklogBytes ? length : 0;
    return true;
  }

  double getDemandBytesPerNs() {
    return demandBytesPerNs;
  }

  double getMeanDemandBytesPerNs() {
    return meanDemandBytesPerNs;
  }

  /** Ends a period of {@code elapsedNs}, in which the limit was {@code byteLimit}. */
  void endPeriod(long elapsedNs, long byteLimit) {
    demandBytesPerNs =
        computeAverage(demandBytesPerNs, offeredBytes, DEMAND_TIME_CONSTANT_NS, elapsedNs);
    meanDemandBytesPerNs =
        computeAverage(meanDemandBytesPerNs, offeredBytes, MEAN_DEMAND_TIME_CONSTANT_NS, elapsedNs);
    offeredBytes = 0;
    chargedBytes = Math.max(0, chargedBytes - byteLimit);
  }

  /** Reduces the backlog by the share of its orders that have got an outcome. */
  void updateBacklog(long nextGatewaySequence, long nextOutcomeSequence) {
    long previousCount = nextGatewaySequence - backlogStartSequence;
    backlogBytes *=
        (double) (nextGatewaySequence - nextOutcomeSequence) / Math.max(1, previousCount);
    backlogStartSequence = nextOutcomeSequence;
  }
}
