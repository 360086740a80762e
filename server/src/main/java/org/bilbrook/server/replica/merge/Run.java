package org.bilbrook.server.replica.merge;

import static java.util.Objects.requireNonNull;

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

  /** The number of orders that have no outcome block yet. The run is finished when it is 0. */
  int undecidedCount;

  /** The number of accepted orders that are in no batch yet. */
  int queuedCount;

  /**
   * The position in the buffer of the first of those orders' {@link OrderIndex} entries, or of the
   * first such result's record.
   */
  long position;

  /** The distance from {@link #position} to the first record of a run of orders. */
  int recordsDistance;

  long baseStampNs;
  int boundNs;
  FragmentProgress.@Nullable Fragment fragment;

  /** The gateway's next run. */
  @Nullable Run next;

  /** The gateway's previous run of orders. Valid while it is pending, under one averaging rule. */
  @Nullable Run previous;

  /** Ends the run, so that its fragment need not be retained for it. */
  void finishRun() {
    undecidedCount = 0;
    queuedCount = 0;
    requireNonNull(fragment).removeRun();
  }
}
