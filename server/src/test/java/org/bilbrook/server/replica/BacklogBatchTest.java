package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.server.replica.merge.PendingTimes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flow control reads a backlog far enough ahead to fill each batch, whatever the order rate. */
class BacklogBatchTest {
  private static final int GATEWAY_COUNT = 50;
  private static final int ORDER_COUNT = 30 * PendingTimes.MAX_SELECTED_COUNT;

  @ParameterizedTest
  @ValueSource(doubles = {500_000, 2_000_000, 10_000_000})
  void fillsBatchesInBacklog(double ordersPerSecond) {
    var leader = new LeaderBenchmark(GATEWAY_COUNT, ordersPerSecond, 0);
    leader.sequenceOrders(ORDER_COUNT);
    long startSequence = leader.getCommittedSequence();
    long startBatchCount = leader.getBatchCount();

    leader.sequenceOrders(ORDER_COUNT);

    long meanOrderCount =
        (leader.getCommittedSequence() - startSequence)
            / (leader.getBatchCount() - startBatchCount);
    assertTrue(
        meanOrderCount > 0.8 * PendingTimes.MAX_SELECTED_COUNT,
        "meanOrderCount is " + meanOrderCount);
  }
}
