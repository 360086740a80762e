package org.bilbrook.server.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Private results, topics and snapshots under the random faults of {@link SystemSimulationTest}.
 */
class ResultSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 24);
  private static final int MAX_CONCURRENT_SEEDS = 4;

  private static List<ClusterTemplate> templates;

  @BeforeAll
  static void createTemplates(@TempDir Path directory) throws IOException {
    templates = ClusterTemplate.createVariants(directory);
  }

  @Test
  void deliversEachViewCompletelyUnderRandomFaults() {
    List<String> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    MAX_CONCURRENT_SEEDS, ResultSimulationTest::describeFailure))
            .filter(failure -> !failure.isEmpty())
            .toList();

    assertTrue(failures.isEmpty(), () -> String.join("\n", failures));
  }

  @ParameterizedTest
  @CsvSource({
    "PRIVATE_RESULT_TO_OTHER_FIRM, result_leaked",
    "PRIVATE_RESULT_OMITTED, result_missing",
    "PRIVATE_RESULT_OMITTED, gap_detected_by_client",
    "STALE_SNAPSHOT, wrong_snapshot"
  })
  void catchesPlantedBug(PlantedBug bug, String expectedKey) {
    assertTrue(
        LongStream.range(0, 10)
            .mapToObj(seed -> runSeed(seed, bug))
            .anyMatch(
                result ->
                    result.violations().stream()
                        .anyMatch(violation -> violation.key().equals(expectedKey))));
  }

  private static SystemRun.Result runSeed(long seed, PlantedBug bug) {
    return new SystemRun(seed, templates.get(Math.floorMod(seed, templates.size())), bug, false)
        .runWithResults();
  }

  private static String describeFailure(long seed) {
    SystemRun.Result result = runSeed(seed, PlantedBug.NONE);
    return result.violations().isEmpty()
        ? ""
        : "seed %d: %s%n%s".formatted(seed, result.violations().getFirst(), result.report());
  }
}
