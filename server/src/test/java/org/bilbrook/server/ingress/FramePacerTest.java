package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FramePacerTest {
  private static final long PERIOD_NS = 100 * MILLISECOND_NS;

  private static final IngressSettings SETTINGS =
      new IngressSettings(
          MILLISECOND_NS / 2, MILLISECOND_NS, 100_000, MILLISECOND_NS, 0, PERIOD_NS, 1 << 20);

  private final FrameBudget budget = new FrameBudget(SETTINGS, 0);
  private final FrameIntervalSelector intervals = new FrameIntervalSelector(SETTINGS, 0);
  private final FramePacer pacer = new FramePacer(intervals, SETTINGS);
  private List<SessionPace> paces = List.of();
  private long nowNs;

  @Test
  void keepsConfiguredIntervalForFewGateways() {
    assertEquals(1e6, settleInterval(10, 9000, _ -> 1000), 0);
  }

  @Test
  void limitsFrameRate() {
    assertEquals(3e6, settleInterval(300, 1000, _ -> 1000), 0);
  }

  @Test
  void stretchesIntervalToTargetUtilizationAndBack() {
    double expectedNs = 140 * 10_000 / FrameBudget.TARGET_UTILIZATION;
    assertEquals(expectedNs, settleInterval(140, 10_000, _ -> 1000), 1e4);
    assertEquals(1.4e6, settleInterval(140, 1000, _ -> 1000), 0);
  }

  @Test
  void lengthensIntervalOnlyDuringBacklog() {
    settleInterval(100, 1000, _ -> 1000);
    runPeriod(1000, _ -> 1000, PERIOD_NS, 0);
    assertEquals(5 * MILLISECOND_NS, intervals.getFrameIntervalNs());
    runPeriod(1000, _ -> 1000, 0, 0);
    assertEquals(MILLISECOND_NS, intervals.getFrameIntervalNs());
  }

  @Test
  void lengthensIntervalWhileManyFirmsAreLate() {
    settleInterval(10, 1000, _ -> 1000);
    IntStream.range(0, 20).forEach(_ -> runPeriod(1000, _ -> 1000, 0, PERIOD_NS / 2));
    assertEquals(7 * MILLISECOND_NS, intervals.getFrameIntervalNs());
    assertEquals(1e6, settleInterval(10, 1000, _ -> 1000), 5e4);
  }

  @Test
  void putsOnlyLightGatewaysOnDemand() {
    double intervalNs = settleInterval(1000, 1000, rank -> 1000 / (rank + 1));

    assertTrue(intervalNs < 3e6, "periodic frames would need 10 ms, but got " + intervalNs);
    assertFalse(paces.getFirst().isOnDemand);
    assertTrue(paces.getLast().isOnDemand);
    assertEquals(intervalNs - 2e6, (double) pacer.selectLingerNs(paces.getLast()), 0);
  }

  @Test
  void coversPeriodicFrameUntilOnDemandIsAnnounced() {
    settleInterval(1000, 1000, _ -> 0);
    SessionPace pace = paces.getFirst();
    pace.announcedIntervalNs = 5 * MILLISECOND_NS;
    pace.announcedLingerNs = 5 * MILLISECOND_NS;
    assertTrue(pacer.isAnnouncementUrgent(pace));
    assertEquals(6 * MILLISECOND_NS, pacer.computeAllowanceNs(pace));

    pace.announcedIntervalNs = pacer.selectFrameIntervalNs(pace);
    pace.announcedLingerNs = pacer.selectLingerNs(pace);

    assertEquals(pace.announcedLingerNs + 2 * MILLISECOND_NS, pacer.computeAllowanceNs(pace));
  }

  @Test
  void keepsGatewayOnDemandAfterSingleOrderInQuietMarket() {
    settleInterval(1000, 1000, _ -> 0);

    runPeriod(1000, rank -> rank == 0 ? 1 : 0, 0, 0);

    assertTrue(paces.getFirst().isNextOnDemand);
  }

  @Test
  void keepsIdleGatewaysOnDemandDuringCongestion() {
    settleInterval(1000, 1000, _ -> 0);

    IntStream.range(0, 20).forEach(_ -> runPeriod(1000, _ -> 0, 0, PERIOD_NS / 2));

    assertTrue(intervals.getFrameIntervalNs() > 8 * MILLISECOND_NS);
    assertTrue(paces.getFirst().isNextOnDemand);
  }

  @Test
  void makesGatewayPeriodicOnBurst() {
    settleInterval(1000, 1000, _ -> 0);
    SessionPace pace = paces.getFirst();

    pacer.recordArrivals(pace, 4);
    assertTrue(pace.isOnDemand);
    pacer.recordArrivals(pace, 1);
    assertFalse(pace.isOnDemand);
  }

  @Test
  void spreadsRepliesOverRounds() {
    settleInterval(300, 1000, _ -> 1000);

    for (int round = 0; round < 10; round++) {
      long replyCount = paces.stream().filter(pace -> pacer.countFrame(pace, true, 0)).count();
      assertEquals(300 / 5.0, (double) replyCount, 20, "replies in round " + round);
    }
  }

  /** Returns the interval after 5 s in which each periodic frame takes {@code frameCostNs}. */
  private double settleInterval(int gatewayCount, long frameCostNs, IntUnaryOperator arrivals) {
    paces = IntStream.range(0, gatewayCount).mapToObj(SessionPace::new).toList();
    IntStream.range(0, 50).forEach(_ -> runPeriod(frameCostNs, arrivals, 0, 0));
    return (double) intervals.getFrameIntervalNs();
  }

  private void runPeriod(
      long frameCostNs, IntUnaryOperator arrivals, long backlogAgeNs, long sharedLatenessNs) {
    long frameCount = paces.size() * PERIOD_NS / intervals.getFrameIntervalNs();
    budget.recordMessage(nowNs);
    budget.recordCycleEnd(nowNs + Math.min(PERIOD_NS, frameCount * frameCostNs));
    for (int rank = 0; rank < paces.size(); rank++) {
      pacer.recordArrivals(paces.get(rank), arrivals.applyAsInt(rank));
    }
    nowNs += PERIOD_NS;
    budget.endPeriod(backlogAgeNs, sharedLatenessNs, nowNs);
    intervals.updateIntervals(paces, budget, nowNs);
  }
}
