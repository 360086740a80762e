package org.bilbrook.server.replica.health;

import java.util.concurrent.TimeUnit;

/** A delay that every replica measures in the same way, whether or not it leads. */
enum HealthMeasure {
  /** The fastest one counts, because a single slow ingress hands its gateways over. */
  INGRESSES("the round trip to the ingresses", 5),

  /** The second slowest one counts, because the tree tolerates one slow root. */
  RELAYS("the round trip to the root relays", 5),

  REPLICAS("the round trip to a majority of the replicas", 5),

  /** Measured on an otherwise idle thread, so that load does not count. */
  PROCESSOR("the mean wait for a CPU", 5),

  DISK("the time until a write is durable", 20),

  /** Only the leader's event loops are busy, so nothing short of a hang may count. */
  THREADS("the response time of an event loop", 250),

  /** A leader proposes nothing without market time, and its clock may stand still for long. */
  MARKET_TIME("the wait for market time", 250),

  /**
   * Only a leader has it, so it cannot show that a follower's links would carry more. The placement
   * function makes one transfer, and no other if that did not help.
   */
  REPLICATION("the wait for the followers beyond their own delays", 250);

  private final String description;
  private final long toleranceNs;

  HealthMeasure(String description, long toleranceMs) {
    this.description = description;
    toleranceNs = TimeUnit.MILLISECONDS.toNanos(toleranceMs);
  }

  /** Returns how long a replica must lag in this measure. A burst of load fills links briefly. */
  long getWindowNs() {
    return TimeUnit.MILLISECONDS.toNanos(this == REPLICATION ? 2000 : 500);
  }

  String getDescription() {
    return description;
  }

  /** Returns a difference between replicas that is not worth a change of leader. */
  long getToleranceNs() {
    return toleranceNs;
  }
}
