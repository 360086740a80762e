package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two gateways flood replicas that can commit over 300,000 orders a second, and may pause. */
class StallDuringOverloadTest {
  private static final int HEAVY_SENDER_COUNT = 2;
  private static final int FIRST_IDLE_ID = 8;

  @ParameterizedTest
  @CsvSource({"400, false", "800, false", "400, true", "800, true"})
  void refusesOnlyHeavySenders(long stallMs, boolean areMostIdle, @TempDir Path directory)
      throws IOException {
    var run =
        new LoadedRun(
            ClusterTemplate.create(directory, LocalTopology.createDefault()),
            Long.getLong("simulation.firstSeed", 0),
            80_000);
    SimulatedCluster cluster = run.cluster;
    if (areMostIdle) {
      run.setLoad(HEAVY_SENDER_COUNT, FIRST_IDLE_ID, 60_000);
      run.setLoad(FIRST_IDLE_ID, LoadedRun.TRADER_COUNT, 500);
    }
    run.runForMs(2500);
    run.setReplicaCoreCount(0.25);
    long startNs = run.simulation.getTimeNs();
    run.setLoad(0, HEAVY_SENDER_COUNT, 500_000);
    run.runForMs(1200);
    cluster.replicas.forEach(host -> host.setPaused(true));
    run.runForMs(stallMs);
    cluster.replicas.forEach(host -> host.setPaused(false));
    run.runForMs(1200);

    assertOnlyHeavySendersRefused(run, startNs);
  }

  @ParameterizedTest
  @ValueSource(longs = {80_000, 140_000})
  void startOfFloodRefusesOnlyHeavySendersBesideIdleGateways(
      long lightOrdersPerSecond, @TempDir Path directory) throws IOException {
    var run =
        new LoadedRun(
            ClusterTemplate.create(directory, LocalTopology.createDefault()),
            Long.getLong("simulation.firstSeed", 0),
            750);
    run.setLoad(HEAVY_SENDER_COUNT, HEAVY_SENDER_COUNT + 8, lightOrdersPerSecond);
    run.runForMs(2500);
    run.setReplicaCoreCount(0.25);
    run.runForMs(1500);
    long startNs = run.simulation.getTimeNs();
    run.setLoad(0, HEAVY_SENDER_COUNT, 1_500_000);
    run.runForMs(2000);

    assertOnlyHeavySendersRefused(run, startNs);
  }

  private static void assertOnlyHeavySendersRefused(LoadedRun run, long startNs) {
    SimulatedCluster cluster = run.cluster;
    cluster.gateways.forEach(GatewayHost::stopSubmitting);
    run.runForMs(1000);

    Map<Boolean, List<OrderLedger.Entry>> entriesByHeaviness =
        cluster.ledger.listEntries(startNs, Long.MAX_VALUE).stream()
            .collect(Collectors.partitioningBy(it -> it.gatewayId() < HEAVY_SENDER_COUNT));
    var lightCounts = OrderLedger.countResults(entriesByHeaviness.get(false));
    assertEquals(
        Set.of(OrderLedger.ACKNOWLEDGED),
        lightCounts.keySet(),
        () -> "lightCounts is " + lightCounts + run.describeTimeline());
    assertEquals(
        Set.of(OrderLedger.ACKNOWLEDGED, "OVERLOADED"),
        OrderLedger.countResults(entriesByHeaviness.get(true)).keySet());
  }
}
