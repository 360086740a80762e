package org.bilbrook.server.simulation;

/** A defect that a run adds around the production classes, to show that the checks detect it. */
enum PlantedBug {
  NONE,
  /** The leader applies each entry when it appends it, and sends its outcomes at once. */
  ACKNOWLEDGE_BEFORE_COMMIT,
  /** Outcomes are sent at commit, without waiting for the release position. */
  ACKNOWLEDGE_BEFORE_RELEASE,
  /** A batch's key is sent when the batch is proposed. */
  KEY_BEFORE_COMMIT,
  /** A new leader ignores the outcomes of inherited entries, so it accepts their orders again. */
  NO_DEDUPLICATION,
  /** A replica whose disk was replaced votes and confirms at once. */
  NO_RECOVERY_GATE,
  /** A replica's writes return before they are durable. */
  NO_FSYNC,
  /** The edges take firm 1 for the publisher of some private results, and send them to it. */
  PRIVATE_RESULT_TO_OTHER_FIRM,
  /** Some batches reach the edges without their private results. */
  PRIVATE_RESULT_OMITTED,
  /** Every topic starts at sequence number 1, whatever snapshots it has. */
  STALE_SNAPSHOT
}
