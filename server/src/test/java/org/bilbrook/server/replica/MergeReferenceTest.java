package org.bilbrook.server.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.ScriptedSource.OrderId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the merge with its definition for equal clocks: raise each accepted order's time to its
 * gateway's previous one, and sort the times.
 */
class MergeReferenceTest {
  private static final int SOURCE_COUNT = 3;
  private static final int GATEWAY_COUNT = 12;

  private final Set<Long> drawnTimesNs = new HashSet<>();
  private final Map<Integer, Long> lastTimesNsByGateway = new HashMap<>();
  private final TreeMap<Long, List<OrderId>> ordersByTime = new TreeMap<>();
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
    List<Long> expectedTimesNs = new ArrayList<>();
    ordersByTime.forEach(
        (timeNs, orders) -> {
          for (OrderId id : orders) {
            expectedOrder.add(id);
            expectedTimesNs.add(timeNs);
            expectedSequences.put(id, (long) expectedOrder.size());
          }
        });
    assertEquals(expectedOrder, fixture.readOrderIds());
    assertEquals(
        expectedTimesNs, fixture.readFeed().stream().map(it -> it.correctedTimeNs()).toList());
    Map<OrderId, Long> actualSequences = new HashMap<>();
    fixture.sources.forEach(
        source ->
            source.outcomes.forEach((id, outcome) -> actualSequences.put(id, outcome.sequence())));
    assertEquals(expectedSequences, actualSequences);
  }

  private void addOrder(SequencerFixture fixture, Random random, long timeNs) {
    int gatewayId = random.nextInt(1 + random.nextInt(GATEWAY_COUNT));
    ScriptedSource source = fixture.sources.get(gatewayId % SOURCE_COUNT);

    if (random.nextInt(20) == 0 || !drawnTimesNs.add(timeNs)) {
      expectedSequences.put(source.addRefusal(gatewayId, RefusalReason.RATE_LIMITED), 0L);
    } else {
      OrderId id = source.addOrders(gatewayId, timeNs, 1000, 1, Long.BYTES + random.nextInt(100));
      long raisedTimeNs = lastTimesNsByGateway.merge(gatewayId, timeNs, Math::max);
      ordersByTime.computeIfAbsent(raisedTimeNs, _ -> new ArrayList<>()).add(id);
    }
  }
}
