package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.client.gateway.GatewaySettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Publishers send more than a slow leader can sequence. Virtual time does not pass while results
 * are labelled, so the leader runs one duty cycle in each {@link #BATCH_INTERVAL_MS}.
 */
class ResultFloodTest {
  private static final int BATCH_INTERVAL_MS = 25;
  private static final int FLOOD_DURATION_MS = 2000;
  private static final int WORKER_COUNT = 4;
  private static final int FIRST_PUBLISHER_ID = 8;

  /** A gateway's worker is its id modulo the worker count. The leader polls worker 0 first. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 16, 250000, 4096",
    "0, 1, 16, 250000, 4096",
    "3, 3, 16, 80000, 4096",
    "0, 4, 16, 60000, 4096",
    "1, 1, 1000, 12000, 196",
    "0, 4, 1000, 4000, 196"
  })
  void answersOrdersAndFillsBatchesWithResults(
      int traderId, int publisherCount, int payloadLength, int resultsPerSecond, int batchCount) {
    var fixture = new OrderEntryFixture(WORKER_COUNT);
    fixture.simulation.setSocketBufferLength(4 << 20);
    SimulatedGateway trader = fixture.logOn(traderId);
    trader.payloadLength = 1000;
    trader.setOrderRate(4000);
    List<SimulatedGateway> publishers = new ArrayList<>();
    for (int id = FIRST_PUBLISHER_ID; id < FIRST_PUBLISHER_ID + publisherCount; id++) {
      fixture.assignPublisherRole(id);
      publishers.add(fixture.logOn(id, GatewaySettings::asPublisher));
    }
    runSlowLeader(fixture, 500);
    for (SimulatedGateway publisher : publishers) {
      publisher.payloadLength = payloadLength;
      publisher.setOrderRate(resultsPerSecond);
    }
    long maxRetainedBytes = runSlowLeader(fixture, FLOOD_DURATION_MS);
    int resultCount =
        publishers.stream().mapToInt(it -> it.sequencesByGatewaySequence.size()).sum();
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
    assertTrue(
        trader.maxLatencyNs < 150 * MILLISECOND_NS, "maxLatencyNs is " + trader.maxLatencyNs);
    int maxResultCount = batchCount * FLOOD_DURATION_MS / BATCH_INTERVAL_MS;
    assertTrue(resultCount > 0.9 * maxResultCount, resultCount + " of " + maxResultCount);
    // Orders stay retained behind their worker's results, and then count as a backlog.
    assertTrue(maxRetainedBytes < 3 << 20, "maxRetainedBytes is " + maxRetainedBytes);
  }

  /** Returns the most that one worker has retained. */
  private static long runSlowLeader(OrderEntryFixture fixture, int durationMs) {
    long maxRetainedBytes = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += BATCH_INTERVAL_MS) {
      fixture.leader.pause();
      fixture.runMilliseconds(BATCH_INTERVAL_MS);
      fixture.leader.resume();
      fixture.simulation.runStep();
      for (IngressWorker worker : fixture.workers) {
        maxRetainedBytes = Math.max(maxRetainedBytes, worker.getStatus().retainedBytes());
      }
    }
    return maxRetainedBytes;
  }
}
