package org.bilbrook.core.clock;

/**
 * Learns one gateway's clock. For each frame call {@link #addProbe}, then {@link #observeOrders} if
 * it has new orders; the getters then apply to that frame. Not thread-safe.
 */
public final class GatewayClockEstimator {
  private final int gatewayId;
  private long boundNs;
  private long delayNs;

  public GatewayClockEstimator(int gatewayId, ClockSettings settings) {
    this.gatewayId = gatewayId;
  }

  /** Call at each logon: the path and the gateway's monotonic clock may have changed. */
  public void startSession() {}

  /** Resumes from a summary that any ingress created. Call it after {@link #startSession()}. */
  public void restore(ClockSummary summary) {}

  /** Sets the prior. Cheap enough to call for each frame. */
  public void setAsymmetryPrior(AsymmetryPrior prior) {}

  /**
   * Adds a frame's probe. Any field values are safe.
   *
   * @param receiveTimeNs market time of the socket read
   * @param marketBoundNs this node's market time error bound
   */
  public void addProbe(Probe probe, long receiveTimeNs, long marketBoundNs) {
    delayNs = Math.max(0, receiveTimeNs - probe.getReadingNs());
    boundNs =
        marketBoundNs + (probe.getReportedBoundNs() < 0 ? delayNs : probe.getReportedBoundNs());
  }

  /** Records the raw stamps of the frame's orders, for the order rate and backdating detection. */
  public void observeOrders(int orderCount, long minStampNs, long maxStampNs) {}

  /** Returns the learned error: an order's time is its stamp minus this. */
  public long getCorrectionNs() {
    return 0;
  }

  /** Returns the radius around an order's time that contains its true time. */
  public long getBoundNs() {
    return boundNs;
  }

  /** Returns how much earlier than the previous frame's reading an honest stamp can be. */
  public long getJitterExtentNs() {
    return 2 * boundNs;
  }

  /** Returns the uplink delay without queueing. */
  public long getOneWayDelayNs() {
    return delayNs;
  }

  public ClockStatus getStatus() {
    return ClockStatus.COLD;
  }

  /** Creates a summary. Allocates and takes some microseconds, so call it a few times a second. */
  public ClockSummary createSummary() {
    int[] knotsNs = new int[ClockSummary.KNOT_COUNT];
    java.util.Arrays.setAll(knotsNs, index -> (index - 16) * 500);
    return new ClockSummary(gatewayId, getStatus(), knotsNs, 10_000, 0, 0, PathEvidence.NONE);
  }
}
