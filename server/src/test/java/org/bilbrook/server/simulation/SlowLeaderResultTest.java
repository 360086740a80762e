package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replicas have a twentieth of a core, which is enough for the orders alone. */
class SlowLeaderResultTest {
  private LoadedRun run;

  @Test
  void answersQuicklyWithoutResults() {
    assertAcknowledgedWithinMs(300);
  }

  @Test
  @ExpectedFailure("journal/bugs/result-flood-starves-orders.md")
  void answersQuicklyBesideResultFlood() {
    run.cluster.gateways.get(LoadedRun.TRADER_COUNT).setOpenLoopLoad(MILLISECOND_NS / 5, 1000);

    assertAcknowledgedWithinMs(300);
  }

  @BeforeEach
  void startRun(@TempDir Path directory) throws IOException {
    run =
        new LoadedRun(
            ClusterTemplate.create(directory, LocalTopology.createDefault()),
            Long.getLong("simulation.firstSeed", 0),
            10_000);
    run.runForMs(3500);
    run.setReplicaCoreCount(0.05);
  }

  private void assertAcknowledgedWithinMs(long maxLatencyMs) {
    long startNs = run.simulation.getTimeNs();
    run.runForMs(3000);
    List<OrderLedger.Entry> entries =
        run.cluster.ledger.listEntries(startNs, Long.MAX_VALUE).stream()
            .filter(it -> it.gatewayId() < LoadedRun.TRADER_COUNT)
            .toList();
    assertEquals(
        Set.of(OrderLedger.ACKNOWLEDGED),
        OrderLedger.countResults(entries).keySet(),
        run::describeTimeline);
    assertTrue(
        OrderLedger.findMaxLatencyNs(entries) <= maxLatencyMs * MILLISECOND_NS,
        run::describeTimeline);
  }
}
