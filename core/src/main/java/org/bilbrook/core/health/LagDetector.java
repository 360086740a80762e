package org.bilbrook.core.health;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the nodes of one role that are much slower than their peers. It decides nothing; {@link
 * Placement} does. The owner sets each node's delay, in any measure that is comparable among the
 * nodes, and calls {@link #updateNodes} periodically. It allocates nothing there, and is not
 * thread-safe.
 *
 * <p>A node <em>lags</em> while its delay is over twice that of its peers, and longer by more than
 * a tolerance. It is <em>slow</em> once it has lagged for {@code windowNs}, unless its delay is
 * falling. The peers' value is their upper quartile, so that hosts of uneven speed have no slow
 * tail. See journal/peer-health.md and journal/placement-function.md.
 */
public final class LagDetector {
  /** The value of a duration whose event has not occurred. */
  public static final long NEVER_NS = Long.MAX_VALUE / 4;

  private static final int LAG_FACTOR = 2;

  /** A node that lags for more than one part in this many plus one is eventually slow. */
  private static final int LAG_DECAY_DIVISOR = 8;

  private static final long PEAK_TIME_CONSTANT_NS = 2_000_000_000;

  /**
   * A client count is proven after this many consecutive periods without delay, and a peak counts
   * as noise for as many.
   */
  private static final int PERIOD_COUNT = 8;

  /** The sustained delay is the least of the means of this many periods. */
  private static final int SUSTAINED_PERIOD_COUNT = 4;

  private static final long PERIOD_NS = 250_000_000;

  /** The measurements of one node. */
  public static final class Node {
    private final long[] meanDelaysNs = new long[PERIOD_COUNT];
    private final long[] maxDelaysNs = new long[PERIOD_COUNT];
    private final int[] clientCounts = new int[PERIOD_COUNT];
    private boolean hasDelay;
    private boolean hadDelay;
    private boolean isDrained;
    private boolean isPeer;
    private boolean isLagging;
    private boolean isSlow;
    private long delayNs;
    private long peakDelayNs;
    private long noisePeakNs;
    private long lagNs;
    private long lagStartDelayNs;
    private long lagDurationNs;
    private long sinceSlowNs = NEVER_NS;
    private long sinceReturnNs = NEVER_NS;
    private long periodNs;
    private double periodDelaySum;
    private long periodMaxDelayNs;
    private int periodIndex;
    private int clientCount;
    private int provenClientCount;

    private Node() {}

    /** Sets the current delay. */
    public void setDelayNs(long delayNs) {
      this.delayNs = Math.max(0, Math.min(delayNs, NEVER_NS / (2 * LAG_FACTOR)));
      sinceReturnNs = hadDelay && !hasDelay ? 0 : sinceReturnNs;
      hasDelay = true;
      hadDelay = true;
    }

    public void setClientCount(int clientCount) {
      this.clientCount = clientCount;
    }

    /** Leaves a failed node out of the comparisons, until its delay is set again. */
    public void clearDelay() {
      hasDelay = false;
    }

    /** Forgets the node's lag, as after its restart. */
    public void clearLag() {
      lagNs = 0;
      isSlow = false;
    }

    /** A drained node has no load, so it is a peer only of a node that has no other. */
    public void setDrained(boolean isDrained) {
      sinceReturnNs = this.isDrained && !isDrained ? 0 : sinceReturnNs;
      this.isDrained = isDrained;
    }

    /** Returns whether the node lagged at the last update. */
    public boolean isLagging() {
      return isLagging;
    }

    public boolean isSlow() {
      return isSlow;
    }

    /** Returns the time since the node was last slow, or {@link #NEVER_NS}. */
    public long getSinceSlowNs() {
      return sinceSlowNs;
    }

    public NodeReport.Lag describeLag() {
      long sustainedNs = Long.MAX_VALUE;
      for (int age = 0; age < SUSTAINED_PERIOD_COUNT; age++) {
        sustainedNs =
            Math.min(sustainedNs, meanDelaysNs[Math.floorMod(periodIndex - age, PERIOD_COUNT)]);
      }
      return new NodeReport.Lag(
          delayNs,
          sustainedNs,
          peakDelayNs,
          lagDurationNs,
          sinceSlowNs,
          sinceReturnNs,
          provenClientCount);
    }

    private void recordDelay(long elapsedNs, long toleranceNs) {
      double decay = Math.min(1, (double) elapsedNs / PEAK_TIME_CONSTANT_NS);
      long currentNs = hasDelay ? delayNs : 0;
      peakDelayNs = Math.max(currentNs, (long) (peakDelayNs * (1 - decay)));
      periodDelaySum += (double) currentNs * elapsedNs;
      periodMaxDelayNs = Math.max(periodMaxDelayNs, currentNs);
      periodNs += elapsedNs;
      if (periodNs >= PERIOD_NS) {
        periodIndex = (periodIndex + 1) % PERIOD_COUNT;
        meanDelaysNs[periodIndex] = (long) (periodDelaySum / periodNs);
        maxDelaysNs[periodIndex] = periodMaxDelayNs;
        periodMaxDelayNs = 0;
        periodDelaySum = 0;
        periodNs = 0;
        clientCounts[periodIndex] = clientCount;
        int minCount = clientCount;
        long maxDelayNs = 0;
        for (int index = 0; index < PERIOD_COUNT; index++) {
          minCount = Math.min(minCount, clientCounts[index]);
          maxDelayNs = Math.max(maxDelayNs, meanDelaysNs[index]);
        }
        provenClientCount = maxDelayNs <= toleranceNs ? minCount : provenClientCount;
      }
      noisePeakNs = Math.min(peakDelayNs, findRecentMaxDelayNs());
    }

    /** Bounds the noise, since one stall of 1 s takes 8 s to decay below a peer's lag of 20 ms. */
    private long findRecentMaxDelayNs() {
      long maxDelayNs = periodMaxDelayNs;
      for (long periodMaxNs : maxDelaysNs) {
        maxDelayNs = Math.max(maxDelayNs, periodMaxNs);
      }
      return maxDelayNs;
    }
  }

  private final long windowNs;
  private final boolean isPeakTolerated;
  private final List<Node> nodes = new ArrayList<>();
  private long toleranceNs;
  private long[] sortedDelaysNs = new long[0];
  private long[] sortedPeaksNs = new long[0];
  private int peerCount;

  /**
   * Creates a comparison without nodes.
   *
   * @param toleranceNs a difference in delay that is never worth a move
   * @param windowNs how long a node must lag; intermittent lag accumulates
   * @param isPeakTolerated whether the tolerance grows by the peers' recent peak delay. Without
   *     that, the accumulated lag of equally noisy nodes is a random walk
   */
  public LagDetector(long toleranceNs, long windowNs, boolean isPeakTolerated) {
    this.toleranceNs = toleranceNs;
    this.windowNs = windowNs;
    this.isPeakTolerated = isPeakTolerated;
  }

  /** Replaces the tolerance, for an owner that measures the noise of its network. */
  public void setToleranceNs(long toleranceNs) {
    this.toleranceNs = toleranceNs;
  }

  /** Adds a node, which has no delay yet. */
  public Node addNode() {
    var node = new Node();
    nodes.add(node);
    sortedDelaysNs = new long[nodes.size()];
    sortedPeaksNs = new long[nodes.size()];
    return node;
  }

  /**
   * Counts the current delays as having lasted for {@code elapsedNs}, which must leave out pauses
   * of the calling thread.
   */
  public void updateNodes(long elapsedNs) {
    int undrainedCount = 0;
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      node.recordDelay(elapsedNs, toleranceNs);
      undrainedCount += node.hasDelay && !node.isDrained ? 1 : 0;
    }
    peerCount = 0;
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      node.isPeer = node.hasDelay && (!node.isDrained || undrainedCount < 2);
      if (node.isPeer) {
        sortedDelaysNs[peerCount] = node.delayNs;
        sortedPeaksNs[peerCount++] = node.noisePeakNs;
      }
    }
    Arrays.sort(sortedDelaysNs, 0, peerCount);
    Arrays.sort(sortedPeaksNs, 0, peerCount);
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      if (node.hasDelay) {
        accumulateLag(node, elapsedNs);
      }
      node.lagDurationNs = node.lagNs == 0 ? 0 : node.lagDurationNs + elapsedNs;
      node.sinceSlowNs =
          node.isSlow && node.hasDelay ? 0 : Math.min(NEVER_NS, node.sinceSlowNs + elapsedNs);
      node.sinceReturnNs = Math.min(NEVER_NS, node.sinceReturnNs + elapsedNs);
    }
  }

  private void accumulateLag(Node node, long elapsedNs) {
    long peerDelayNs = selectPeerValue(sortedDelaysNs, node, node.delayNs);
    long noiseNs = isPeakTolerated ? selectPeerValue(sortedPeaksNs, node, node.noisePeakNs) : 0;
    // The peak of taking over a drained node's clients must not hide that node's steady delay.
    noiseNs = node.isDrained ? Math.min(noiseNs, node.peakDelayNs / 2) : noiseNs;
    node.isLagging = isMuchLonger(node.delayNs - noiseNs, peerDelayNs);
    if (node.isLagging) {
      node.lagStartDelayNs = node.lagNs == 0 ? node.delayNs : node.lagStartDelayNs;
      node.lagNs = Math.min(windowNs, node.lagNs + elapsedNs);
    } else {
      // Equally noisy nodes lag in turn, which cancels out.
      boolean isAhead = isMuchLonger(peerDelayNs, node.delayNs);
      node.lagNs = Math.max(0, node.lagNs - (isAhead ? elapsedNs : elapsedNs / LAG_DECAY_DIVISOR));
    }
    boolean isFalling = node.delayNs < node.lagStartDelayNs - toleranceNs - noiseNs;
    if (node.lagNs >= windowNs && isFalling && node.sinceSlowNs > windowNs) {
      // The node is working off a backlog, so it gets another window.
      node.lagNs = 0;
    }
    node.isSlow = node.lagNs >= windowNs;
  }

  private boolean isMuchLonger(long delayNs, long otherDelayNs) {
    return delayNs > Math.max(LAG_FACTOR * otherDelayNs, otherDelayNs + toleranceNs);
  }

  /** Returns the upper quartile of the other peers' values, or {@code ownValue} without any. */
  private long selectPeerValue(long[] sortedValues, Node node, long ownValue) {
    int otherCount = node.isPeer ? peerCount - 1 : peerCount;
    if (otherCount == 0) {
      return ownValue;
    }
    int rank = (otherCount - 1) * 3 / 4;
    return sortedValues[node.isPeer && sortedValues[rank] >= ownValue ? rank + 1 : rank];
  }
}
