package org.bilbrook.server.replica.metrics;

import java.util.ArrayDeque;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.server.replica.metrics.BatchTrace.Closure;

/** Follows one leadership's batches from the closure of their first slot to their commit. */
public final class BatchTracer {
  /** In a longer backlog, a batch gets the closure of a later slot. */
  private static final int MAX_CLOSURE_COUNT = 4096;

  private final SlowestBatches slowestBatches;
  private final ArrayDeque<Closure> closures = new ArrayDeque<>();
  private final ArrayDeque<BatchTrace> uncommitted = new ArrayDeque<>();
  private long closedThroughNs;

  public BatchTracer(SlowestBatches slowestBatches) {
    this.slowestBatches = slowestBatches;
  }

  /** Returns the {@code closedThroughNs} of the last closure. */
  public long getClosedThroughNs() {
    return closedThroughNs;
  }

  /** Adds a closure beyond {@link #getClosedThroughNs}. */
  public void addClosure(Closure closure) {
    closedThroughNs = closure.closedThroughNs();
    if (closures.size() == MAX_CLOSURE_COUNT) {
      closures.remove();
    }
    closures.add(closure);
  }

  /**
   * Records a batch with orders.
   *
   * @param awaitedThroughNs the time beyond which every source had to close for the first order
   */
  public void recordMerge(
      long batchNumber,
      long orderTimeNs,
      long awaitedThroughNs,
      long mergeStartNs,
      long mergeEndNs) {
    while (!closures.isEmpty() && closures.element().closedThroughNs() <= awaitedThroughNs) {
      closures.remove();
    }
    // An eviction or the end of a hold closes slots without a fragment.
    Closure closure =
        closures.isEmpty()
            ? new Closure(0, "", 0, FragmentWriter.NO_GATEWAY_ID, mergeStartNs, mergeStartNs)
            : closures.element();
    uncommitted.add(new BatchTrace(batchNumber, orderTimeNs, closure, mergeStartNs, mergeEndNs, 0));
  }

  public void recordCommit(long batchNumber, long commitTimeNs) {
    if (!uncommitted.isEmpty() && uncommitted.element().batchNumber() == batchNumber) {
      BatchTrace trace = uncommitted.remove();
      slowestBatches.addTrace(
          new BatchTrace(
              batchNumber,
              trace.orderTimeNs(),
              trace.closure(),
              trace.mergeStartNs(),
              trace.mergeEndNs(),
              commitTimeNs));
    }
  }
}
