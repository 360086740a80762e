package org.bilbrook.tools.release;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A benchmark throws unless every batch reaches every receiver over real sockets. */
class ReleaseBenchmarkTest {
  private static final ReleaseLoad LOAD =
      new ReleaseLoad(3, 1, 20_000, 2_000_000, 50_000_000, 200_000_000);

  @ParameterizedTest
  @EnumSource(names = {"TRUSTED_HOLD", "AFTER_COMMIT", "STALLING_TWO_PARENTS"})
  void treeDeliversEveryBatch(TreeBenchmark.Variant variant) throws Exception {
    assertTrue(TreeBenchmark.runBenchmark(LOAD, variant).contains("batches; spread"));
  }

  @ParameterizedTest
  @EnumSource(names = {"TCP_PLAINTEXT", "UDP_KEY_WITH_LOSS"})
  void lastHopDeliversEveryBatch(LastHopBenchmark.Variant variant) throws Exception {
    assertTrue(LastHopBenchmark.runBenchmark(LOAD, variant).startsWith("100 batches; spread"));
  }
}
