package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.bilbrook.server.replica.SequencerFixture.FeedRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Errors at the very edge of changing bounds, across slots, batches and leader failovers. */
class DeclaredBoundPropertyTest {
  private static final int GATEWAY_COUNT = 6;
  private static final int MAX_BOUND_NS = 200_000;

  static LongStream getSeeds() {
    return LongStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void correctedTimeIsWithinDeclaredBoundOfTrueTime(long seed) {
    var fixture = new SequencerFixture(seed, 2);
    var random = new Random(seed);
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      fixture.logOn(fixture.sources.get(gatewayId % 2), gatewayId);
    }
    fixture.runMilliseconds(1);
    Map<OrderId, Long> trueTimesNs = new HashMap<>();
    for (int step = 0; step < 600; step++) {
      int gatewayId = random.nextInt(GATEWAY_COUNT);
      int boundNs = random.nextInt(8) == 0 ? MAX_BOUND_NS : 1 + random.nextInt(20_000);
      long nowNs = fixture.getTimeNs();
      long timeNs = nowNs + (random.nextBoolean() ? boundNs : -boundNs);
      ScriptedSource source = fixture.sources.get(gatewayId % 2);
      trueTimesNs.put(source.addOrders(gatewayId, timeNs, boundNs, 1, 8), nowNs);
      if (random.nextInt(3) == 0) {
        source.closeThrough(nowNs - MAX_BOUND_NS);
      }
      fixture.log.isCommitting = random.nextInt(4) > 0;
      if (random.nextInt(80) == 0) {
        fixture.replaceLeader(random.nextBoolean());
      }
      fixture.simulation.runStep();
    }
    fixture.log.isCommitting = true;
    fixture.closeAllSlots();

    List<FeedRecord> feed = fixture.readFeed();
    assertEquals(trueTimesNs.size(), feed.size());
    long[] lastSequences = new long[GATEWAY_COUNT];
    for (int index = 0; index < feed.size(); index++) {
      FeedRecord order = feed.get(index);
      int gatewayId = order.id().gatewayId();
      long errorNs = Math.abs(order.correctedTimeNs() - trueTimesNs.get(order.id()));
      assertTrue(errorNs <= order.declaredBoundNs(), order + " has error " + errorNs);
      assertTrue(index == 0 || feed.get(index - 1).correctedTimeNs() <= order.correctedTimeNs());
      assertEquals(++lastSequences[gatewayId], order.id().gatewaySequence());
      assertEquals(
          new ScriptedSource.Outcome(index + 1, order.declaredBoundNs(), null),
          fixture.sources.get(gatewayId % 2).outcomes.get(order.id()));
    }
  }

  /** Bounds and lateness around their limits, under models with the largest penalties. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void extremeOrderIsRefusedOrWithinDeclaredBound(long seed) {
    var fixture = new SequencerFixture(seed, 1);
    var random = new Random(seed);
    ScriptedSource source = fixture.sources.getFirst();
    source.maxLatenessNs = Integer.MAX_VALUE;
    fixture.logOn(source, 0);
    Map<OrderId, Long> trueTimesNs = new HashMap<>();
    for (int step = 0; step < 20; step++) {
      source.reportClockSummary(drawExtremeSummary(random));
      source.closeThrough(fixture.getTimeNs());
      fixture.runMilliseconds(25);
      int boundNs = drawAroundLimit(random, BoundLimits.MAX_INGRESS_BOUND_NS);
      long timeNs = fixture.getTimeNs() - drawAroundLimit(random, BoundLimits.MAX_LATENESS_NS);
      trueTimesNs.put(source.addOrders(0, timeNs, boundNs, 1, 8), timeNs - boundNs);
      source.closeThrough(fixture.getTimeNs());
      // Times are reassigned in sequence, which these true times do not follow.
      while (source.outcomes.size() <= step) {
        fixture.closeAllSlots();
      }
    }

    assertFalse(fixture.readFeed().isEmpty());
    for (FeedRecord order : fixture.readFeed()) {
      long errorNs = Math.abs(order.correctedTimeNs() - trueTimesNs.get(order.id()));
      assertTrue(errorNs <= order.declaredBoundNs(), order + " has error " + errorNs);
    }
  }

  private static int drawAroundLimit(Random random, int limitNs) {
    return random.nextInt(4) == 0 ? random.nextInt(Integer.MAX_VALUE) : limitNs;
  }

  private static ClockSummary drawExtremeSummary(Random random) {
    int[] knotsNs = random.ints().distinct().limit(ClockSummary.KNOT_COUNT).sorted().toArray();
    ClockStatus status = random.nextBoolean() ? ClockStatus.BACKDATING : ClockStatus.HEALTHY;
    int excessNs = status == ClockStatus.BACKDATING ? Integer.MAX_VALUE : 0;
    return new ClockSummary(0, status, knotsNs, Integer.MAX_VALUE, 1, excessNs, PathEvidence.NONE);
  }
}
