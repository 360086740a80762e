package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.bilbrook.server.replica.SequencerFixture.FeedRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The times that the leader gives a gateway whose traffic is dense beside its jitter. */
class AveragedTimesTest {
  private static final int MAX_BOUND_NS = 200_000;
  private static final int MODEL_WAIT_MS = 1_100;

  static LongStream getSeeds() {
    return LongStream.range(0, 30);
  }

  @Test
  void laterRunLowersPendingOrdersAndWidensTheirBound() {
    var fixture = new SequencerFixture(1, 1);
    ScriptedSource source = fixture.sources.getFirst();
    fixture.logOn(source, 0);
    source.reportClockSummary(createSummary(0, 20_000, 200_000));
    fixture.runMilliseconds(MODEL_WAIT_MS);
    long timeNs = fixture.getTimeNs() + 1_000_000;

    source.addOrders(0, timeNs + 20_000, 30_000, 1, 8);
    source.addOrders(0, timeNs + 22_000, 30_000, 1, 8);
    source.closeThrough(timeNs - 200_000);
    fixture.runMilliseconds(3);
    source.addOrders(0, timeNs - 42_000, 700_000, 1, 8);
    // The batch ends between the first order's stamp and its new time.
    source.closeThrough(timeNs + 15_000);
    fixture.runMilliseconds(3);

    List<FeedRecord> feed = fixture.readFeed();
    assertEquals(3, feed.size());
    for (FeedRecord order : feed) {
      assertTrue(Math.abs(order.correctedTimeNs() - timeNs) <= 1_000, order.toString());
      assertTrue(order.declaredBoundNs() >= 700_000, order.toString());
    }
  }

  /** Errors at the edge of changing bounds, across batches, changing rules and failovers. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void ordersKeepTheirSequenceAndDeclaredBounds(long seed) {
    var fixture = new SequencerFixture(seed, 1);
    var random = new Random(seed);
    ScriptedSource source = fixture.sources.getFirst();
    fixture.logOn(source, 0);
    fixture.logOn(source, 1);
    Map<OrderId, Long> trueTimesNs = new HashMap<>();
    for (int step = 0; step < 1_500; step++) {
      int gatewayId = random.nextInt(2);
      long nowNs = fixture.getTimeNs();
      if (step % 50 == 0) {
        source.reportClockSummary(
            createSummary(gatewayId, random.nextInt(5_000, 100_000), random.nextInt(200_000)));
      }
      for (int count = random.nextInt(4); count > 0; count--) {
        int boundNs = random.nextInt(3) == 0 ? MAX_BOUND_NS : 1 + random.nextInt(20_000);
        long timeNs = nowNs + (random.nextBoolean() ? boundNs : -boundNs);
        int basketSize = random.nextInt(40) == 0 ? 300 : 1;
        OrderId first = source.addOrders(gatewayId, timeNs, boundNs, basketSize, 8);
        for (int index = 0; index < basketSize; index++) {
          trueTimesNs.put(new OrderId(gatewayId, first.gatewaySequence() + index), nowNs);
        }
      }
      if (random.nextInt(2) == 0) {
        source.closeThrough(nowNs - MAX_BOUND_NS);
      }
      if (random.nextInt(700) == 0) {
        fixture.replaceLeader(random.nextBoolean());
      }
      fixture.simulation.runStep();
    }
    fixture.runMilliseconds(2);
    fixture.closeAllSlots();

    List<FeedRecord> feed = fixture.readFeed();
    assertEquals(trueTimesNs.size(), feed.size());
    long[] lastSequences = new long[2];
    for (FeedRecord order : feed) {
      long errorNs = Math.abs(order.correctedTimeNs() - trueTimesNs.get(order.id()));
      assertTrue(errorNs <= order.declaredBoundNs(), order + " has error " + errorNs);
      assertEquals(++lastSequences[order.id().gatewayId()], order.id().gatewaySequence());
    }
  }

  /** The jitter is uniform. */
  private static ClockSummary createSummary(int gatewayId, int deviationNs, int ordersPerSecond) {
    int[] knotsNs =
        IntStream.rangeClosed(-16, 16)
            .map(index -> (int) (Math.sqrt(3) * deviationNs * index / 16))
            .toArray();
    return new ClockSummary(
        gatewayId, ClockStatus.HEALTHY, knotsNs, 0, ordersPerSecond, 0, PathEvidence.NONE);
  }
}
