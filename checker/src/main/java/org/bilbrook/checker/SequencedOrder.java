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

  /** The true time before which an acknowledgement would reveal the order's batch early. */
  long earliestAcknowledgementNs;

  // From the gateway.
  long gatewaySequence;
  long trueTimeNs;
  long stampNs;
  long meanErrorNs;
  long reportedBoundNs;
  int raceId;
  boolean isHealthy;

  /** Backdated, or from an undeclared clock event before its gateway was flagged. */
  boolean isExemptFromTrueTime;
}
