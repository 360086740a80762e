package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.LongStream;
import org.bilbrook.log.RandomFaultRun.PlantedBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The real log under random faults. {@code -Dlog.firstSeed=N -Dlog.seedCount=1} replays a failure,
 * and a larger count searches further.
 */
class LogSimulationTest {
  private static final long FIRST_SEED = Long.getLong("log.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("log.seedCount", 120);
  private static final int MAX_SEEDS_TO_CATCH_BUG = 300;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void keepsOneHistoryAndConverges(int replicaCount) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                new RandomFaultRun(seed, replicaCount, PlantedBug.NONE).runFaults();
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + ", " + replicaCount + " replicas", e);
              }
            });
  }

  @Test
  void replaysSeedExactly() {
    CommitHistory first = new RandomFaultRun(7, 3, PlantedBug.NONE).runFaults();
    CommitHistory second = new RandomFaultRun(7, 3, PlantedBug.NONE).runFaults();

    assertEquals(first.getCommitCount(), second.getCommitCount());
    int lastOrdinal = first.getCommitCount() - 1;
    assertEquals(first.getCommit(lastOrdinal), second.getCommit(lastOrdinal));
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_RECOVERY_GATE", "CONFIRM_BEFORE_SYNC"})
  void catchesPlantedBug(PlantedBug bug) {
    assertTrue(
        LongStream.range(0, MAX_SEEDS_TO_CATCH_BUG).anyMatch(seed -> losesCommit(seed, bug)));
  }

  /** Returns whether the run lost a committed entry; a mere failure to converge does not count. */
  private static boolean losesCommit(long seed, PlantedBug bug) {
    try {
      new RandomFaultRun(seed, 3, bug).runFaults();
    } catch (AssertionError | RuntimeException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (String.valueOf(cause.getMessage()).matches("(?s).*(committed entry|not a prefix).*")) {
          return true;
        }
      }
    }
    return false;
  }
}
