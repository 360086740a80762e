package org.bilbrook.tools.acceptance;

/** The ways in which a record can contradict a promise. */
enum Violation {
  /** An acknowledged order is not in the final replay at its sequence number. */
  ACKNOWLEDGED_ORDER,
  /** An order has no outcome or several, or a publisher's result was refused. */
  OUTCOME,
  /** A refused order is in the feed. */
  REFUSED_ORDER,
  /** A record of the feed is not what its gateway submitted. */
  PAYLOAD,
  /** An order is in the feed twice, or after a later order of its gateway. */
  GATEWAY_SEQUENCE,
  /** Batch or sequence numbers of the final replay are not consecutive from 1. */
  FEED_GAP,
  /** A participant's batches are not those of the final replay, once each and in order. */
  FEED_DIFFERENCE,
  /** Two orders whose declared intervals are disjoint are against true time. */
  TRUE_TIME,
  /** Corrected times are outside their declared bounds, or an acknowledgement understates one. */
  DECLARED_BOUND,
  /** Of two neighbours in a batch, the likelier first is second. */
  NEIGHBOUR_ORDER,
  /** A probability above the threshold is overridden, or a model allows that. */
  THRESHOLD,
  /** The probability that a participant's client computes is not the model's. */
  PUBLISHED_PROBABILITY,
  /** A degraded clock is not flagged and penalized, or stays so after its recovery. */
  CLOCK_FLAG,
  /** An exact tie is against the tie hash. */
  TIE_ORDER,
  /** A batch names the wrong model, or undercuts the keys of an earlier batch. */
  BATCH_BOUNDARY,
  /** A batch or an acknowledgement arrived before the release time. */
  EARLY_RELEASE,
  /** A replayed or delayed batch is not marked late. */
  LATE_MARK,
  /** One participant is reliably ahead of another. */
  FIRST_DELIVERY,
  /** A gateway was admitted beyond its rate limit, or limited within it or without having one. */
  RATE_LIMIT,
  /** A revoked firm logged on, traded or received a batch, or was not told of its revocation. */
  REVOCATION,
  /** Trading did not halt while the disks were full, or halted while they were not. */
  FULL_DISK,
  /** A client or a node failed, the cluster did not recover, or a disk failed verification. */
  AVAILABILITY
}
