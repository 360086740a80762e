package org.bilbrook.server.replica.metrics;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.bilbrook.server.replica.metrics.BatchTrace.Closure;
import org.junit.jupiter.api.Test;

class BatchTracerTest {
  private final SlowestBatches slowestBatches = new SlowestBatches();
  private final BatchTracer tracer = new BatchTracer(slowestBatches);

  @Test
  void selectsTheClosureOfTheFirstOrdersSlotInABacklog() {
    var second = new Closure(200, "ingress-2", 1, 8, 230, 900);
    tracer.addClosure(new Closure(100, "ingress-1", 0, 7, 130, 900));
    tracer.addClosure(second);
    tracer.addClosure(new Closure(300, "ingress-1", 0, 9, 330, 900));
    tracer.recordMerge(5, 95, 100, 910, 920);
    tracer.recordCommit(4, 925);
    tracer.recordCommit(5, 930);

    assertEquals(
        List.of(new BatchTrace(5, 95, second, 910, 920, 930)), slowestBatches.drainTraces());
    assertEquals(List.of(), slowestBatches.drainTraces());
  }

  @Test
  void discardsTheFastestBatchAtTheLimit() {
    for (int batchNumber = 0; batchNumber <= SlowestBatches.MAX_TRACE_COUNT; batchNumber++) {
      tracer.recordMerge(batchNumber, 0, 0, 1, 2);
      tracer.recordCommit(batchNumber, batchNumber == 7 ? 3 : 10);
    }
    List<BatchTrace> traces = slowestBatches.drainTraces();

    assertEquals(SlowestBatches.MAX_TRACE_COUNT, traces.size());
    assertEquals(0, traces.stream().filter(trace -> trace.batchNumber() == 7).count());
  }
}
