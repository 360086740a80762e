package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The whole system under random faults. {@code -Dsimulation.firstSeed=N -Dsimulation.seedCount=1}
 * replays a failure, and a larger count searches further.
 */
class SystemSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 300);
  private static final int MAX_SEEDS_TO_CATCH_BUG = 200;

  /** Each seed holds a whole cluster in memory, so one for each core would exhaust the heap. */
  private static final int MAX_CONCURRENT_SEEDS = 4;

  private static List<ClusterTemplate> templates;

  @BeforeAll
  static void createTemplates(@TempDir Path directory) throws IOException {
    templates = ClusterTemplate.createVariants(directory);
  }

  @Test
  void keepsPromisesUnderRandomFaults() {
    assertSeedsPass(SEED_COUNT, false);
  }

  @Test
  void keepsPromisesWithDefaultSettings() {
    assertSeedsPass(Math.ceilDiv(SEED_COUNT, 10), true);
  }

  @Test
  void keepsPromisesWithForwardingEdges(@TempDir Path directory) throws IOException {
    ClusterTemplate template =
        ClusterTemplate.create(
            directory,
            LocalTopology.createDefault()
                .withRelays(6, 2)
                .withSetting("release.edge_forwarding", "true"));
    for (long seed = FIRST_SEED; seed < FIRST_SEED + Math.ceilDiv(SEED_COUNT, 10); seed++) {
      assertEquals(
          List.of(),
          new SystemRun(seed, template, PlantedBug.NONE, false).runSimulation().violations(),
          "seed " + seed);
    }
  }

  @Test
  void keepsPromisesToIdleAndClosingGateways() {
    assertSeedsPass(
        Math.ceilDiv(SEED_COUNT, 8),
        seed -> new SessionRun(seed, selectTemplate(seed)).runSimulation());
  }

  private static void assertSeedsPass(long seedCount, boolean hasDefaultSettings) {
    assertSeedsPass(seedCount, seed -> describeFailure(seed, hasDefaultSettings));
  }

  /** {@code run} returns an empty string if its seed passes. */
  private static void assertSeedsPass(long seedCount, LongFunction<String> run) {
    List<String> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + seedCount)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_SEEDS, seed -> prependReplayOptions(seed, run.apply(seed))))
            .filter(failure -> !failure.isEmpty())
            .toList();
    assertTrue(
        failures.isEmpty(),
        () -> failures.size() + " seeds failed:\n" + String.join("\n", failures));
  }

  @Test
  void replaysSeedExactly() {
    assertEquals(runSeed(7, PlantedBug.NONE), runSeed(7, PlantedBug.NONE));
  }

  @ParameterizedTest
  @CsvSource({
    "ACKNOWLEDGE_BEFORE_COMMIT, acknowledged_before_commit",
    "ACKNOWLEDGE_BEFORE_RELEASE, early_release",
    "KEY_BEFORE_COMMIT, delivered_before_commit",
    "NO_DEDUPLICATION, duplicated",
    "NO_FSYNC, committed_entry_changed",
    "NO_RECOVERY_GATE, committed_entry_changed"
  })
  void catchesPlantedBug(PlantedBug bug, String expectedKey) {
    assertTrue(
        LongStream.range(0, MAX_SEEDS_TO_CATCH_BUG)
            .boxed()
            .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_SEEDS, seed -> runSeed(seed, bug)))
            .flatMap(result -> result.violations().stream())
            .anyMatch(violation -> violation.key().equals(expectedKey)),
        "none of " + MAX_SEEDS_TO_CATCH_BUG + " seeds reported " + expectedKey);
  }

  private static SystemRun.Result runSeed(long seed, PlantedBug bug) {
    return runSeed(seed, bug, false);
  }

  private static SystemRun.Result runSeed(long seed, PlantedBug bug, boolean hasDefaultSettings) {
    return new SystemRun(seed, selectTemplate(seed), bug, hasDefaultSettings).runSimulation();
  }

  private static ClusterTemplate selectTemplate(long seed) {
    return templates.get(Math.floorMod(seed, templates.size()));
  }

  private static String prependReplayOptions(long seed, String failure) {
    return failure.isEmpty()
        ? ""
        : "-Dsimulation.firstSeed=%d -Dsimulation.seedCount=1: %s".formatted(seed, failure);
  }

  /** Returns an empty string if the seed passes. */
  private static String describeFailure(long seed, boolean hasDefaultSettings) {
    SystemRun.Result result = runSeed(seed, PlantedBug.NONE, hasDefaultSettings);
    List<Violation> violations = result.violations();
    return violations.isEmpty() ? "" : violations.getFirst() + "\n" + result.report();
  }
}
