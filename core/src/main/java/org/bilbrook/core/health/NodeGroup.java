package org.bilbrook.core.health;

import java.util.concurrent.TimeUnit;

/** Nodes that can take each other's work. */
public enum NodeGroup {
  REPLICA(5, 0),
  INGRESS(5, 8),
  EDGE_RELAY(10, 30);

  private final long minHoldDownNs;
  private final long returnPeriodNs;

  NodeGroup(long minHoldDownS, long returnPeriodS) {
    minHoldDownNs = TimeUnit.SECONDS.toNanos(minHoldDownS);
    returnPeriodNs = TimeUnit.SECONDS.toNanos(returnPeriodS);
  }

  /** Returns the first {@link PlacementAction#holdDownNs} of a series. */
  long getMinHoldDownNs() {
    return minHoldDownNs;
  }

  /** Returns the time within which clients return to a node, at their limited rate. */
  long getReturnPeriodNs() {
    return returnPeriodNs;
  }
}
