package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each test of a subclass in a {@link LoadedRun} of several seeds, which {@code
 * -Dsimulation.firstSeed} and {@code -Dsimulation.seedCount} select. A failure prints a timeline.
 */
@ParameterizedClass(name = "seed {0}")
@MethodSource("listSeeds")
abstract class AbstractLoadTest {
  static final long ORDERS_PER_SECOND = 100_000;
  static final long RECOVERY_MS = 3000;
  static final Set<String> ALL_ACKNOWLEDGED = Set.of(OrderLedger.ACKNOWLEDGED);
  private static final long MAX_NORMAL_LATENCY_NS = 100 * MILLISECOND_NS;

  @Parameter long seed;
  LoadedRun run;
  SimulatedCluster cluster;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 3));
  }

  @BeforeEach
  void startIntoFullLoad(@TempDir Path directory) throws IOException {
    run =
        new LoadedRun(
            ClusterTemplate.create(directory, LocalTopology.createDefault()),
            seed,
            ORDERS_PER_SECOND);
    cluster = run.cluster;
    assertRecovery();
    run.resetActionCounts();
  }

  @AfterEach
  void checkPromises() {
    try {
      cluster.gateways.forEach(GatewayHost::stopSubmitting);
      run.runForMs(500);
      cluster.checker.verifyHistory();
      assertEquals(List.of(), run.simulation.getHandlerErrors());
      assertEquals(List.of(), cluster.checker.getViolations());
    } finally {
      // An instance outlives its test, and the heap has no room for two runs.
      run = null;
      cluster = null;
    }
  }

  /** The replicas can then commit about 300,000 to 400,000 orders a second. */
  void limitReplicaCpu() {
    run.setReplicaCoreCount(0.25);
  }

  /** Returns the acknowledgements per nanosecond from {@code startNs} to before {@code endNs}. */
  double measureGoodput(long startNs, long endNs) {
    long count =
        cluster.ledger.listEntries(0, endNs).stream()
            .filter(it -> it.result().equals(OrderLedger.ACKNOWLEDGED))
            .mapToLong(it -> it.submitTimeNs() + it.latencyNs())
            .filter(timeNs -> timeNs >= startNs && timeNs < endNs)
            .count();
    return (double) count / (endNs - startNs);
  }

  void assertResults(List<OrderLedger.Entry> entries, Set<String> expectedResults) {
    assertEquals(
        expectedResults, OrderLedger.countResults(entries).keySet(), run::describeTimeline);
  }

  void assertNoAction() {
    assertEquals(Map.of(), run.countActions(), run::describeTimeline);
  }

  void assertRecovery() {
    run.runForMs(RECOVERY_MS);
    assertNormalService();
  }

  /** Every order must be acknowledged promptly, and every client must trade. */
  void assertNormalService() {
    long startNs = run.simulation.getTimeNs();
    run.runForMs(500);
    List<OrderLedger.Entry> entries = cluster.ledger.listEntries(startNs, Long.MAX_VALUE);
    assertResults(entries, ALL_ACKNOWLEDGED);
    assertTrue(
        OrderLedger.findMaxLatencyNs(entries) <= MAX_NORMAL_LATENCY_NS, run::describeTimeline);
    assertTrue(cluster.hasTradedSince(startNs + 300 * MILLISECOND_NS), cluster::describeState);
  }
}
