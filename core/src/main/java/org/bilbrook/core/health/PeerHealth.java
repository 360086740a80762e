package org.bilbrook.core.health;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which nodes of one role are so much slower than their peers that their work should move.
 * The owner sets each node's delay, in any measure that is comparable among the nodes, and calls
 * {@link #updateNodes} periodically. It allocates nothing there, and is not thread-safe.
 *
 * <p>A node <em>lags</em> while its delay exceeds twice the median of its peers plus {@code
 * toleranceNs}. It is <em>excluded</em> once it has lagged for {@code windowNs}, unless its delay
 * is falling or the other nodes cannot carry the load. See journal/peer-health.md.
 */
public final class PeerHealth {
  private static final int LAG_FACTOR = 2;

  /** A node that lags for more than one part in this many plus one is eventually excluded. */
  private static final int LAG_DECAY_DIVISOR = 8;

  private static final int MAX_HOLD_DOWN_FACTOR = 32;

  /** The measurements of one node, and its exclusion state. */
  public static final class Node {
    private boolean hasDelay;
    private long delayNs;
    private double load;
    private double capacity;

    private long lagNs;
    private long lagStartDelayNs;
    private long recoveredNs;
    private long holdDownNs;
    private boolean isLagging;
    private boolean isExcluded;

    private Node() {}

    /** Sets the current delay. For a silent node, pass the time since its last progress. */
    public void setDelayNs(long delayNs) {
      this.delayNs = Math.max(0, Math.min(delayNs, Long.MAX_VALUE / (2 * LAG_FACTOR)));
      hasDelay = true;
    }

    /** Leaves the node out of comparisons and of the capacity, until its delay is set again. */
    public void clearDelay() {
      hasDelay = false;
    }

    /**
     * Sets the node's present load and the most that it can carry, in a unit common to all nodes.
     * Without it, any one node can carry everything.
     */
    public void setLoad(double load, double capacity) {
      this.load = load;
      this.capacity = capacity;
    }

    /** Forgets the node's lag and ends its exclusion, as after its restart. */
    public void clearExclusion() {
      lagNs = 0;
      isExcluded = false;
    }

    /** Ends an exclusion that its owner rejects, so that it lengthens no later hold-down. */
    public void revokeExclusion() {
      clearExclusion();
      holdDownNs /= 2;
    }

    /** Returns whether the node lagged at the last update. */
    public boolean isLagging() {
      return isLagging;
    }

    /** Returns whether the node's work should move to its peers, and none should move to it. */
    public boolean isExcluded() {
      return isExcluded;
    }
  }

  private long toleranceNs;
  private final long windowNs;
  private final long minHoldDownNs;
  private final List<Node> nodes = new ArrayList<>();
  private long[] peerDelaysNs = new long[0];

  /**
   * Creates a comparison without nodes.
   *
   * @param toleranceNs a difference in delay that is never worth a move
   * @param windowNs how long a node must lag; intermittent lag accumulates
   * @param minHoldDownNs how long an excluded node must not lag before it returns. It doubles each
   *     time that the node is excluded again soon after
   */
  public PeerHealth(long toleranceNs, long windowNs, long minHoldDownNs) {
    this.toleranceNs = toleranceNs;
    this.windowNs = windowNs;
    this.minHoldDownNs = minHoldDownNs;
  }

  /** Replaces the tolerance, for an owner that measures the noise of its network. */
  public void setToleranceNs(long toleranceNs) {
    this.toleranceNs = toleranceNs;
  }

  /** Adds a node, which has no delay yet. */
  public Node addNode() {
    var node = new Node();
    nodes.add(node);
    peerDelaysNs = new long[nodes.size()];
    return node;
  }

  /**
   * Counts the current delays as having lasted for {@code elapsedNs}, which must leave out pauses
   * of the calling thread.
   */
  public void updateNodes(long elapsedNs) {
    for (int index = 0; index < nodes.size(); index++) {
      Node node = nodes.get(index);
      if (node.hasDelay) {
        accumulateLag(node, elapsedNs);
        updateExclusion(node, elapsedNs);
      }
    }
  }

  private void accumulateLag(Node node, long elapsedNs) {
    long peerDelayNs = computePeerDelayNs(node);
    node.isLagging = isMuchLonger(node.delayNs, peerDelayNs);
    if (node.isLagging) {
      node.lagStartDelayNs = node.lagNs == 0 ? node.delayNs : node.lagStartDelayNs;
      node.lagNs = Math.min(windowNs, node.lagNs + elapsedNs);
      return;
    }
    // Equally noisy nodes lag in turn, which cancels out.
    boolean isAhead = isMuchLonger(peerDelayNs, node.delayNs);
    node.lagNs = Math.max(0, node.lagNs - (isAhead ? elapsedNs : elapsedNs / LAG_DECAY_DIVISOR));
  }

  private void updateExclusion(Node node, long elapsedNs) {
    boolean isSlow = node.lagNs >= windowNs;
    node.recoveredNs = isSlow ? 0 : node.recoveredNs + elapsedNs;
    if (node.isExcluded) {
      node.isExcluded = node.recoveredNs < node.holdDownNs && canPeersCarryLoad(node);
    } else if (!isSlow) {
      node.holdDownNs = Math.max(0, node.holdDownNs - elapsedNs / LAG_DECAY_DIVISOR);
    } else if (node.delayNs < node.lagStartDelayNs - toleranceNs) {
      // The node is working off a backlog, so it gets another window.
      node.lagNs = 0;
    } else if (canPeersCarryLoad(node)) {
      node.isExcluded = true;
      node.holdDownNs =
          Math.max(
              minHoldDownNs, Math.min(2 * node.holdDownNs, MAX_HOLD_DOWN_FACTOR * minHoldDownNs));
    }
  }

  private boolean isMuchLonger(long delayNs, long otherDelayNs) {
    return delayNs > LAG_FACTOR * otherDelayNs + toleranceNs;
  }

  /** Returns the lower median of the other nodes' delays, or the node's own if there are none. */
  private long computePeerDelayNs(Node node) {
    int peerCount = 0;
    for (int index = 0; index < nodes.size(); index++) {
      Node peer = nodes.get(index);
      if (peer.hasDelay && !peer.equals(node)) {
        peerDelaysNs[peerCount++] = peer.delayNs;
      }
    }
    Arrays.sort(peerDelaysNs, 0, peerCount);
    return peerCount == 0 ? node.delayNs : peerDelaysNs[(peerCount - 1) / 2];
  }

  private boolean canPeersCarryLoad(Node node) {
    boolean hasSurvivor = false;
    double spareCapacity = 0;
    for (int index = 0; index < nodes.size(); index++) {
      Node peer = nodes.get(index);
      boolean isSurvivor =
          peer.hasDelay && !peer.isExcluded && peer.lagNs < windowNs && !peer.equals(node);
      hasSurvivor |= isSurvivor;
      spareCapacity += (isSurvivor ? peer.capacity : 0) - peer.load;
    }
    return hasSurvivor && spareCapacity >= 0;
  }
}
