package org.bilbrook.tools.scenario;

import org.bilbrook.tools.scenario.Scenario.ClockGroup;
import org.bilbrook.tools.scenario.Scenario.Range;

/** The added one-way delays between one client and the service. Not thread-safe. */
public final class SimulatedPath {
  private final long uplinkDelayNs;
  private final long downlinkDelayNs;
  private final double meanExtraDelayNs;
  private final Range flowDelayNs;
  private final SeededRandom random;

  /** Creates a path with fixed delays and an exponential extra delay for each message. */
  public SimulatedPath(
      long uplinkDelayNs, long downlinkDelayNs, double meanExtraDelayNs, SeededRandom random) {
    this(uplinkDelayNs, downlinkDelayNs, meanExtraDelayNs, new Range(0, 0), random);
  }

  private SimulatedPath(
      long uplinkDelayNs,
      long downlinkDelayNs,
      double meanExtraDelayNs,
      Range flowDelayNs,
      SeededRandom random) {
    this.flowDelayNs = flowDelayNs;
    this.uplinkDelayNs = uplinkDelayNs;
    this.downlinkDelayNs = downlinkDelayNs;
    this.meanExtraDelayNs = meanExtraDelayNs;
    this.random = random;
  }

  /** Creates a path that adds no delay. */
  public static SimulatedPath createDirect() {
    return new SimulatedPath(0, 0, 0, new SeededRandom(0, "direct path", 0));
  }

  static SimulatedPath drawPath(ClockGroup group, SeededRandom random) {
    return new SimulatedPath(
        Math.round(group.uplinkDelayNs().draw(random)),
        Math.round(group.downlinkDelayNs().draw(random)),
        group.delayJitterNs().draw(random),
        group.flowDelayNs(),
        random);
  }

  /** Draws the path of one connection or source port: this one plus a delay in each direction. */
  public SimulatedPath drawFlow() {
    if (flowDelayNs.high() == 0) {
      return this;
    }
    return new SimulatedPath(
        uplinkDelayNs + drawFlowDelayNs(),
        downlinkDelayNs + drawFlowDelayNs(),
        meanExtraDelayNs,
        random);
  }

  /** Draws the further delay of one direction of one connection or source port. */
  public long drawFlowDelayNs() {
    return flowDelayNs.high() == 0 ? 0 : Math.round(flowDelayNs.draw(random));
  }

  /** Returns true with the probability {@code lossShare}. */
  public boolean drawLoss(double lossShare) {
    return lossShare > 0 && random.nextDouble() < lossShare;
  }

  /** Returns the longest round trip of any flow, without the exponential extra delays. */
  public long getMaxRoundTripNs() {
    return uplinkDelayNs + downlinkDelayNs + 2 * Math.round(flowDelayNs.high());
  }

  /** Returns the longest one-way delay of any flow, without the exponential extra delay. */
  public long getMaxOneWayDelayNs() {
    return Math.max(uplinkDelayNs, downlinkDelayNs) + Math.round(flowDelayNs.high());
  }

  /** Returns the sum of a round trip's two extra delays that about one in 2,000 exceeds. */
  public long getMaxJitterNs() {
    return Math.round(10 * meanExtraDelayNs);
  }

  public boolean hasUplinkDelay() {
    return uplinkDelayNs > 0 || meanExtraDelayNs > 0;
  }

  /** Draws the delay of one message to the service. */
  public long drawUplinkDelayNs() {
    return uplinkDelayNs + drawExtraDelayNs();
  }

  /** Draws the delay of one message from the service. */
  public long drawDownlinkDelayNs() {
    return downlinkDelayNs + drawExtraDelayNs();
  }

  private long drawExtraDelayNs() {
    return meanExtraDelayNs == 0 ? 0 : Math.round(meanExtraDelayNs * random.nextExponential());
  }
}
