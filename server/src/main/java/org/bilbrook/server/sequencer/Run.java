package org.bilbrook.server.sequencer;

import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/** Consecutive orders of one gateway from one fragment: a pooled node of a {@link GatewayQueue}. */
final class Run {
  /** Null if the orders are accepted. */
  @Nullable RefusalReason refusalReason;

  /** The number of orders that have no outcome block yet. */
  int undecidedCount;

  /** The number of accepted orders that are in no batch yet. */
  int queuedCount;

  long baseStampNs;
  long maxTimeNs;
  long fragmentNumber;
  @Nullable FragmentProgress progress;
  @Nullable Run next;
}
