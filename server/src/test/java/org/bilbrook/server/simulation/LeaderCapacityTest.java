package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The replicas lose a fifth of their CPU time at or above the peak rate. Each order represents
 * {@link #SCALE} real ones. The sources of the costs are in
 * journal/bugs/leader-falls-behind-at-peak.md.
 */
class LeaderCapacityTest {
  private static final int SCALE = 100;
  private static final long BATCH_NS = 50_000;

  @ParameterizedTest
  @CsvSource({"4000000, 180", "2000000, 234"})
  void refusesNothingAndAnswersPromptly(
      long ordersPerSecond, long orderCostNs, @TempDir Path directory) throws IOException {
    var run =
        new LoadedRun(
            ClusterTemplate.create(directory, LocalTopology.createDefault()),
            0,
            AbstractLoadTest.ORDERS_PER_SECOND);
    run.runForMs(AbstractLoadTest.RECOVERY_MS);
    run.cluster.batchCostsNs = batch -> BATCH_NS + batch.getRecordCount() * orderCostNs * SCALE;
    long intervalNs = 1000 * MILLISECOND_NS * SCALE * LoadedRun.TRADER_COUNT / ordersPerSecond;
    run.cluster
        .gateways
        .subList(0, LoadedRun.TRADER_COUNT)
        .forEach(gateway -> gateway.setOpenLoopLoad(intervalNs, Long.BYTES));
    run.runForMs(1000);

    long startNs = run.simulation.getTimeNs();
    var random = new Random(1);
    while (run.simulation.getTimeNs() < startNs + 5000 * MILLISECOND_NS) {
      int stallMs = random.nextInt(1, 5);
      run.setReplicaCoreCount(0);
      run.runForMs(stallMs);
      run.setReplicaCoreCount(LoadedRun.CORE_COUNT);
      run.runForMs(4L * stallMs);
    }
    long endNs = run.simulation.getTimeNs();
    run.runForMs(1000);

    List<OrderLedger.Entry> entries = run.cluster.ledger.listEntries(startNs, endNs);
    assertEquals(
        AbstractLoadTest.ALL_ACKNOWLEDGED,
        OrderLedger.countResults(entries).keySet(),
        run::describeTimeline);
    assertTrue(
        OrderLedger.findMaxLatencyNs(entries) <= 100 * MILLISECOND_NS, run::describeTimeline);
  }
}
