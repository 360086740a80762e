package org.bilbrook.tools.scenario;

import static java.util.stream.Collectors.groupingBy;
import static org.bilbrook.tools.scenario.TestScenarios.createWorkload;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.OrderPayloads;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final long SECOND_NS = 1_000_000_000;

  private record Arrival(int gatewayId, long timeNs, int orderCount, int raceId) {}

  @Test
  void dividesOrdersByZipfShareWhateverTheBasketSize() {
    Workload workload = createWorkload("zipf_exponent = 1\nbasket_orders = [1, 4]", "", "");
    double harmonicSum = IntStream.rangeClosed(1, 10).mapToDouble(rank -> 1.0 / rank).sum();

    for (int gatewayId = 0; gatewayId < 10; gatewayId++) {
      double expectedCount = 21 * 10_000 / harmonicSum / (gatewayId + 1);
      int orderCount =
          listArrivals(workload, gatewayId).stream().mapToInt(Arrival::orderCount).sum();
      assertEquals(expectedCount, orderCount, 7 * Math.sqrt(expectedCount));
    }
  }

  @Test
  void multipliesOverlappingSurges() {
    String surge = "[[load.surges]]\nat_s = %d\nduration_s = %d\nmultiplier = %d\n";
    List<Arrival> arrivals =
        listArrivals(
            createWorkload(
                surge.formatted(2, 2, 3) + surge.formatted(3, 2, 2) + surge.formatted(7, 1, 0),
                "",
                ""),
            0);

    int[] expectedCounts = {1_000, 1_000, 3_000, 6_000, 2_000, 1_000, 1_000, 0, 1_000};
    for (int index = 0; index < expectedCounts.length; index++) {
      long second = index;
      long count =
          arrivals.stream().filter(a -> Math.floorDiv(a.timeNs(), SECOND_NS) == second).count();
      assertEquals(expectedCounts[index], (double) count, 4 * Math.sqrt(expectedCounts[index]));
    }
  }

  @Test
  void mergesRacesOfDistinctGatewaysInTimeOrder() {
    Workload workload =
        createWorkload(
            "[load.races]\nper_second = 500\ngateway_count = 3\ntrue_spread_us = 4000\n"
                + "among_busiest = 5",
            "",
            "");
    List<Arrival> raceOrders = new ArrayList<>();
    for (int gatewayId = 0; gatewayId < 10; gatewayId++) {
      List<Arrival> arrivals = listArrivals(workload, gatewayId);
      List<Long> timesNs = arrivals.stream().map(Arrival::timeNs).toList();
      assertEquals(timesNs.stream().sorted().toList(), timesNs);
      assertTrue(timesNs.getFirst() >= -SECOND_NS && timesNs.getLast() < 20 * SECOND_NS);
      arrivals.stream().filter(a -> a.raceId() != GatewaySchedule.NO_RACE).forEach(raceOrders::add);
    }

    Collection<List<Arrival>> races =
        raceOrders.stream().collect(groupingBy(Arrival::raceId)).values();
    assertEquals(21 * 500, races.size(), 400);
    for (List<Arrival> race : races) {
      assertEquals(
          3, race.stream().map(Arrival::gatewayId).filter(id -> id < 5).distinct().count());
      LongSummaryStatistics timesNs = race.stream().mapToLong(Arrival::timeNs).summaryStatistics();
      assertTrue(timesNs.getMax() - timesNs.getMin() <= 4_000_000);
    }
  }

  @Test
  void dependsOnTheSeedAlone() {
    Workload workload = createWorkload("", "", "");
    List<Arrival> expected = listArrivals(workload, 4);

    assertEquals(expected, listArrivals(new Workload(workload.getScenario()), 4));
    assertNotEquals(expected, listArrivals(new Workload(workload.getScenario().withSeed(4)), 4));
  }

  @Test
  void givesEachClockGroupItsShare() {
    Workload workload = createWorkload("", "", "[[clocks]]\nname = \"second\"\nshare = 4");

    assertEquals(
        8,
        IntStream.range(0, 10)
            .filter(gatewayId -> workload.getClockGroup(gatewayId).name().equals("second"))
            .count());
  }

  @Test
  void detectsAChangeInAnyByteOfAPayload() {
    var buffer = new UnsafeBuffer(new byte[48]);
    for (int length = 1; length <= 41; length++) {
      OrderPayloads.writePayload(7, 99, buffer, length);
      assertTrue(OrderPayloads.matchesPayload(7, 99, buffer, 0, length));
      for (int index = 0; index < length; index++) {
        buffer.putByte(index, (byte) ~buffer.getByte(index));
        assertFalse(OrderPayloads.matchesPayload(7, 99, buffer, 0, length));
        buffer.putByte(index, (byte) ~buffer.getByte(index));
      }
    }
    assertFalse(OrderPayloads.matchesPayload(7, 100, buffer, 0, 41));
    assertFalse(OrderPayloads.matchesPayload(8, 99, buffer, 0, 41));
  }

  private static List<Arrival> listArrivals(Workload workload, int gatewayId) {
    List<Arrival> arrivals = new ArrayList<>();
    GatewaySchedule schedule = workload.createSchedule(gatewayId);
    for (; schedule.getTimeNs() != GatewaySchedule.END; schedule.advanceSchedule()) {
      arrivals.add(
          new Arrival(
              gatewayId, schedule.getTimeNs(), schedule.getOrderCount(), schedule.getRaceId()));
    }
    return arrivals;
  }
}
