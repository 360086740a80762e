package org.bilbrook.server.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.bilbrook.server.sequencer.ScriptedSource.OrderId;
import org.bilbrook.server.sequencer.SequencerFixture.FeedRecord;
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
}
