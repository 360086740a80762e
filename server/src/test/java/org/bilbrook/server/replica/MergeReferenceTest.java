package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the merge with its definition for equal clocks: sort all times, and give each gateway's
 * positions to its accepted orders in gateway sequence.
 */
class MergeReferenceTest {
  private static final int SOURCE_COUNT = 3;
  private static final int GATEWAY_COUNT = 12;

  private final TreeMap<Long, Integer> gatewayIdsByTime = new TreeMap<>();
  private final Map<Integer, Queue<OrderId>> ordersByGateway = new HashMap<>();
  private final Map<OrderId, Long> expectedSequences = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void givesTheOrderAndOutcomesOfPlainSort(long seed, boolean hasFailovers) {
    var fixture = new SequencerFixture(seed, SOURCE_COUNT);
    for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
      fixture.logOn(fixture.sources.get(gatewayId % SOURCE_COUNT), gatewayId);
    }
    Random random = fixture.simulation.getRandom();
    for (int slot = 1; slot <= 200; slot++) {
      for (int count = random.nextInt(100); count > 0; count--) {
        // A new leader clamps the times that are out of their gateway's sequence.
        long offsetNs = hasFailovers ? (100 - count) * 10_000L : random.nextInt(2_000_000);
        addOrder(fixture, random, fixture.getTimeNs() + offsetNs);
      }
      fixture.sources.get(random.nextInt(SOURCE_COUNT)).closeThrough(fixture.getTimeNs());
      fixture.log.isCommitting = random.nextInt(4) > 0;
      fixture.runMilliseconds(1);
      if (hasFailovers && slot % 70 == 0) {
        fixture.replaceLeader(random.nextBoolean());
      }
    }
    fixture.log.isCommitting = true;
    fixture.closeAllSlots();

    List<OrderId> expectedOrder = new ArrayList<>();
    for (int gatewayId : gatewayIdsByTime.values()) {
      expectedOrder.add(ordersByGateway.get(gatewayId).remove());
      expectedSequences.put(expectedOrder.getLast(), (long) expectedOrder.size());
    }
    assertEquals(expectedOrder, fixture.readOrderIds());
    assertEquals(
        List.copyOf(gatewayIdsByTime.keySet()),
        fixture.readFeed().stream().map(it -> it.correctedTimeNs()).toList());
    Map<OrderId, Long> actualSequences = new HashMap<>();
    fixture.sources.forEach(
        source ->
            source.outcomes.forEach((id, outcome) -> actualSequences.put(id, outcome.sequence())));
    assertEquals(expectedSequences, actualSequences);
  }

  private void addOrder(SequencerFixture fixture, Random random, long timeNs) {
    int gatewayId = random.nextInt(1 + random.nextInt(GATEWAY_COUNT));
    ScriptedSource source = fixture.sources.get(gatewayId % SOURCE_COUNT);

    if (random.nextInt(20) == 0 || gatewayIdsByTime.putIfAbsent(timeNs, gatewayId) != null) {
      expectedSequences.put(source.addRefusal(gatewayId, RefusalReason.RATE_LIMITED), 0L);
    } else {
      OrderId id = source.addOrders(gatewayId, timeNs, 1000, 1, Long.BYTES + random.nextInt(100));
      ordersByGateway.computeIfAbsent(gatewayId, _ -> new ArrayDeque<>()).add(id);
    }
  }
}
