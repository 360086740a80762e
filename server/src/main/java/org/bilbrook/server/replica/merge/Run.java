package org.bilbrook.server.replica.merge;

import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/** Consecutive orders of one gateway from one fragment: a slot of the {@link RunBuffer}. */
final class Run {
  int gatewayId;

  /** Null if the orders are accepted. */
  @Nullable RefusalReason refusalReason;

  // The rate limit of refused orders, as in an OutcomeBlock.
  long maxOrdersPerSecond;
  int firmGatewayCount;

  /** The number of orders that have no outcome block yet. */
  int undecidedCount;

  /** The number of accepted orders that are in no batch yet. */
  int queuedCount;

  /** The position in the buffer of the first of those orders' records. */
  long recordPosition;

  long baseStampNs;
  long maxTimeNs;
  int boundNs;
  int maxPayloadLength;
  int meanRecordLength;
  long fragmentNumber;
  @Nullable FragmentProgress progress;

  /** The gateway's next run. */
  @Nullable Run next;

  /** Whether the run has all of its outcomes and none of its times is pending. */
  boolean isFinished;
}
