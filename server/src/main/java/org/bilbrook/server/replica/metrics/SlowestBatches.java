package org.bilbrook.server.replica.metrics;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Keeps the traces of the batches that took longest to commit. Thread-safe. */
public final class SlowestBatches {
  static final int MAX_TRACE_COUNT = 8192;

  private PriorityQueue<BatchTrace> traces = createQueue();

  public synchronized void addTrace(BatchTrace trace) {
    if (traces.size() < MAX_TRACE_COUNT) {
      traces.add(trace);
    } else if (trace.getDurationNs() > traces.element().getDurationNs()) {
      traces.remove();
      traces.add(trace);
    }
  }

  /** Returns the traces since the previous call, in no particular order. */
  public List<BatchTrace> drainTraces() {
    PriorityQueue<BatchTrace> drained = createQueue();
    // The sequencer's thread waits only for the exchange.
    synchronized (this) {
      PriorityQueue<BatchTrace> empty = drained;
      drained = traces;
      traces = empty;
    }
    return List.copyOf(drained);
  }

  private static PriorityQueue<BatchTrace> createQueue() {
    return new PriorityQueue<>(
        MAX_TRACE_COUNT, Comparator.comparingLong(BatchTrace::getDurationNs));
  }
}
