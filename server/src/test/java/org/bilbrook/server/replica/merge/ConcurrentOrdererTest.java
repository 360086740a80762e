package org.bilbrook.server.replica.merge;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.Limits;
import org.junit.jupiter.api.Test;

class ConcurrentOrdererTest {
  private static final PreparedModel MODEL = PreparedModel.createInitial();

  @Test
  void ordersKeysWhicheverThreadClaimsThem() {
    try (ExecutorService helper = Executors.newSingleThreadExecutor()) {
      assertOrdersLikeOneThread(helper);
    }
  }

  @Test
  void ordersKeysIfTheHelperNeverRuns() {
    assertOrdersLikeOneThread(_ -> {});
  }

  @Test
  void reportsAFailureOfTheHelper() {
    var orderer = new ConcurrentOrderer(Runnable::run);
    orderer.startOrdering(new long[0], Limits.MAX_BATCH_RECORD_COUNT + 1, MODEL, 0, 0);
    assertThrows(IllegalStateException.class, orderer::awaitKeys);
  }

  private static void assertOrdersLikeOneThread(Executor helper) {
    var random = new SplittableRandom(1);
    var orderer = new ConcurrentOrderer(helper);
    var reference = new BatchOrderer();
    for (int seed = 0; seed < 200; seed++) {
      long[] keys =
          random
              .longs(random.nextInt(10_000), 0, 1_000_000)
              .map(offsetNs -> BatchOrderer.packEntry(offsetNs, random.nextInt(600)))
              .toArray();
      long[] expected = keys.clone();
      orderer.startOrdering(keys, keys.length, MODEL, 0, seed);
      reference.orderKeys(expected, expected.length, MODEL, 0, seed);
      orderer.awaitKeys();
      assertArrayEquals(expected, keys);
    }
  }
}
