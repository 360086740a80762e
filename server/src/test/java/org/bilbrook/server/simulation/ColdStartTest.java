package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The load starts at once on an idle cluster, which can commit over 300,000 orders a second. */
class ColdStartTest {
  private static final double WARM_CORE_COUNT = 0.25;

  private LoadedRun run;

  /** Each order costs the replicas {@code costFactor} times as much in the first second. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void refusesNothingWhileReplicasAreCold(int costFactor, @TempDir Path directory)
      throws IOException {
    List<OrderLedger.Entry> entries = offerLoad(directory, 200_000, costFactor);

    assertEquals(
        Set.of(OrderLedger.ACKNOWLEDGED),
        OrderLedger.countResults(entries).keySet(),
        run::describeTimeline);
  }

  @Test
  void shedsExcessLoadInFirstSecond(@TempDir Path directory) throws IOException {
    List<OrderLedger.Entry> entries = offerLoad(directory, 1_000_000, 1);

    assertTrue(OrderLedger.countResults(entries).containsKey("OVERLOADED"), run::describeTimeline);
    assertTrue(
        OrderLedger.findMaxLatencyNs(entries) <= 1500 * MILLISECOND_NS, run::describeTimeline);
  }

  private List<OrderLedger.Entry> offerLoad(Path directory, long ordersPerSecond, int costFactor)
      throws IOException {
    run =
        new LoadedRun(
            ClusterTemplate.create(directory, LocalTopology.createDefault()),
            Long.getLong("simulation.firstSeed", 0),
            ordersPerSecond);
    run.cluster.gateways.forEach(GatewayHost::stopSubmitting);
    run.runForMs(3500);
    long startNs = run.simulation.getTimeNs();
    run.setReplicaCoreCount(WARM_CORE_COUNT / costFactor);
    run.cluster.gateways.subList(0, LoadedRun.TRADER_COUNT).forEach(GatewayHost::resumeSubmitting);
    run.runForMs(1000);
    run.setReplicaCoreCount(WARM_CORE_COUNT);
    run.runForMs(2000);
    run.cluster.gateways.forEach(GatewayHost::stopSubmitting);
    run.runForMs(1000);
    return run.cluster.ledger.listEntries(startNs, Long.MAX_VALUE);
  }
}
