package org.bilbrook.tools.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.bilbrook.checker.report.Report.SlowBatch;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.server.replica.metrics.BatchTrace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TailAnalysisTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int STAGE_COUNT = 8;

  @ParameterizedTest
  @CsvSource({
    "0, window, gateways-17",
    "1, read, replica-2 sequencer",
    "2, queue, replica-2 sequencer",
    "3, merge, replica-2 sequencer",
    "4, commit, replica-2 log",
    "5, release, replica-2 release",
    "6, first_delivery, every relay",
    "7, last_delivery, participants-4"
  })
  void namesTheLongestStageAndItsThread(
      int stageIndex, String expectedStage, String expectedThread) {
    TailAnalysis.Attribution batch = attributeBatch(stageIndex, 17);

    assertEquals(expectedStage, batch.stage());
    assertEquals(expectedThread, batch.thread());
    assertEquals(11_000, batch.stagesUs().get(expectedStage));
    assertEquals(18_000, batch.stagesUs().values().stream().mapToLong(Long::longValue).sum());
  }

  @Test
  void summarizesByStageAndThread() {
    TailAnalysis.Attribution stalledWorker = attributeBatch(0, FragmentWriter.NO_GATEWAY_ID);

    assertEquals(
        List.of(
            "Slowest 4 batches, from 18.0 ms, by their longest stage:",
            "  window 75%, mean 11.0 ms: ingress-1 worker 1 (2), gateways-17 (1)",
            "  commit 25%, mean 11.0 ms: replica-2 log (1)"),
        TailAnalysis.formatLines(
            List.of(attributeBatch(4, 17), attributeBatch(0, 17), stalledWorker, stalledWorker)));
  }

  @Test
  void attributesDeliveryWithoutATrace() {
    TailAnalysis.Attribution batch =
        createAnalysis(Map.of()).attributeBatch(new SlowBatch(9, 0, 2000, 3000, 9000, 4));

    assertEquals("participants-4", batch.thread());
    assertEquals(
        Map.of("untraced", 2L, "first_delivery", 1L, "last_delivery", 6L), batch.stagesUs());
  }

  /** Every stage takes 1 ms, except the one at {@code slowIndex}, which takes 11 ms. */
  private static TailAnalysis.Attribution attributeBatch(int slowIndex, int lastGatewayId) {
    long[] endsNs = new long[STAGE_COUNT];
    for (int index = 0; index < STAGE_COUNT; index++) {
      endsNs[index] = (index + (index >= slowIndex ? 11 : 1)) * MILLISECOND_NS;
    }
    var closure = new BatchTrace.Closure(1, "ingress-1", 1, lastGatewayId, endsNs[0], endsNs[1]);
    var trace = new BatchTrace(9, 0, closure, endsNs[2], endsNs[3], endsNs[4]);
    return createAnalysis(Map.of(9L, new TailAnalysis.LeaderTrace("replica-2", trace)))
        .attributeBatch(new SlowBatch(9, 0, endsNs[5], endsNs[6], endsNs[7], 4));
  }

  private static TailAnalysis createAnalysis(Map<Long, TailAnalysis.LeaderTrace> traces) {
    return new TailAnalysis(traces, id -> "gateways-" + id, index -> "participants-" + index, 0);
  }
}
