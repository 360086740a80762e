package org.bilbrook.checker;

/** One order of the feed joined with its submission. A single instance is reused. */
final class SequencedOrder {
  // From the feed.
  long sequence;
  int gatewayId;
  int payloadOffset;
  int payloadLength;
  long correctedNs;
  int declaredBoundNs;
  int penaltyNs;
  long modelVersion;

  /** The index of the order's batch in the {@link BatchTable}. */
  int batchIndex;

  // From the gateway.
  long gatewaySequence;
  long trueTimeNs;
  long stampNs;
  long meanErrorNs;
  long reportedBoundNs;
  int raceId;
  boolean isHealthy;

  /** The true-time promise exempts such an order, and no other. */
  boolean isBackdated;
}
