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
  private static final long PERIOD_NS = 10 * MILLISECOND_NS;
  private static final IngressSettings SETTINGS =
      new IngressSettings(
          MILLISECOND_NS / 2,
          MILLISECOND_NS,
          100_000,
          MILLISECOND_NS,
          0,
          100 * MILLISECOND_NS,
          1 << 20,
          false,
          false);

  private final FrameIntervalController controller = new FrameIntervalController(SETTINGS, 0);
  private final FramePacer pacer = new FramePacer(SETTINGS, 0);
  private List<SessionPace> paces = List.of();
  private long backlogAgeNs;
  private long sharedLatenessNs;
  private long nowNs;

  @Test
  void keepsConfiguredIntervalForFewGateways() {
    assertEquals(1e6, settleInterval(10, 9000, _ -> 100), 0);
  }

  @Test
  void limitsFrameRate() {
    assertEquals(3e6, settleInterval(300, 1000, _ -> 100), 1e3);
  }

  @Test
  void stretchesIntervalToTargetUtilizationAndBack() {
    double expectedNs = 140 * 10_000 / FrameIntervalController.TARGET_UTILIZATION;
    assertEquals(expectedNs, settleInterval(140, 10_000, _ -> 100), 1e4);
    assertEquals(1.4e6, settleInterval(140, 1000, _ -> 100), 1e3);
  }

  @Test
  void lengthensIntervalOnlyDuringBacklog() {
    backlogAgeNs = 200 * MILLISECOND_NS;
    assertEquals(4e6, settleInterval(100, 1000, _ -> 100), 5e5);
    backlogAgeNs = 0;
    assertEquals(1e6, settleInterval(100, 1000, _ -> 100), 1e3);
  }

  @Test
  void lengthensIntervalWhileManyFirmsAreLate() {
    sharedLatenessNs = PERIOD_NS / 2;
    assertEquals(4e6, settleInterval(100, 1000, _ -> 100), 5e5);
    sharedLatenessNs = 0;
    assertEquals(1e6, settleInterval(100, 1000, _ -> 100), 1e3);
  }

  @Test
  void putsOnlyLightGatewaysOnDemand() {
    double intervalNs = settleInterval(1000, 1000, rank -> 100 / (rank + 1));

    assertTrue(intervalNs < 3e6, "periodic frames would need 10 ms, but got " + intervalNs);
    assertFalse(paces.getFirst().isOnDemand);
    assertTrue(paces.getLast().isOnDemand);
    assertEquals(intervalNs - 2e6, (double) pacer.selectLingerNs(paces.getLast()), 0);
  }

  @Test
  void givesQuietMarketShorterIntervalThanBusyOne() {
    assertTrue(settleInterval(300, 1000, _ -> 0) < 0.8 * settleInterval(300, 1000, _ -> 100));
  }

  @Test
  void coversPeriodicFrameUntilOnDemandIsAnnounced() {
    settleInterval(1000, 1000, _ -> 0);
    SessionPace pace = paces.getFirst();
    pace.announcedIntervalNs = 5 * MILLISECOND_NS;
    pace.announcedLingerNs = 5 * MILLISECOND_NS;
    assertTrue(pacer.isAnnouncementUrgent(pace));
    assertEquals(6 * MILLISECOND_NS, pacer.computeAllowanceNs(pace));

    pace.announcedIntervalNs = pacer.selectHeartbeatIntervalNs(pace);
    pace.announcedLingerNs = pacer.selectLingerNs(pace);
    assertEquals(pace.announcedLingerNs + 2 * MILLISECOND_NS, pacer.computeAllowanceNs(pace));
  }

  @Test
  void keepsGatewayOnDemandAfterSingleOrderInQuietMarket() {
    settleInterval(1000, 1000, _ -> 0);

    runPeriod(1000, rank -> rank == 0 ? 1 : 0);

    assertTrue(paces.getFirst().isOnDemand);
  }

  @Test
  void keepsIdleGatewaysOnDemandDuringCongestion() {
    double quietIntervalNs = settleInterval(1000, 1000, _ -> 0);

    sharedLatenessNs = PERIOD_NS / 2;
    IntStream.range(0, 200).forEach(_ -> runPeriod(1000, _ -> 0));

    assertTrue(pacer.getIntervalNs() > quietIntervalNs);
    assertTrue(paces.getFirst().isOnDemand);
  }

  @Test
  void makesGatewayPeriodicOnBurst() {
    settleInterval(1000, 1000, _ -> 0);
    SessionPace pace = paces.getFirst();
    pacer.recordArrivals(pace, 4, nowNs);
    assertTrue(pace.isOnDemand);
    pacer.recordArrivals(pace, 1, nowNs);
    assertFalse(pace.isOnDemand);
  }

  @Test
  void spreadsRepliesOverRounds() {
    settleInterval(200, 1000, _ -> 100);
    for (int round = 0; round < 10; round++) {
      long replyCount = paces.stream().filter(pace -> pacer.countFrame(pace, true, 0)).count();
      assertEquals(200 / 5.0, (double) replyCount, 15, "replies in round " + round);
    }
  }

  @Test
  void limitsReplyRateOfLoadedWorker() {
    pacer.setIntervalNs(PERIOD_NS);
    pacer.setFrameRate(400 * 1e9 / PERIOD_NS);

    long replyCount =
        IntStream.range(0, 400)
            .filter(id -> pacer.countFrame(new SessionPace(id), true, 0))
            .count();

    assertEquals(200, (double) replyCount, 30);
  }

  @Test
  void limitsImmediateRepliesAtLongInterval() {
    pacer.setIntervalNs(8_000_000);
    pacer.setFrameRate(120 / 0.008);
    long replyCount = IntStream.range(0, 120).filter(_ -> pacer.tryReplyImmediately(nowNs)).count();
    assertEquals(8, replyCount);
  }

  /** Returns the interval after 5 s in which each frame takes {@code frameCostNs}. */
  private double settleInterval(
      int gatewayCount, long frameCostNs, IntUnaryOperator arrivalsPerPeriod) {
    paces = IntStream.range(0, gatewayCount).mapToObj(SessionPace::new).toList();
    IntStream.range(0, 500).forEach(_ -> runPeriod(frameCostNs, arrivalsPerPeriod));
    return (double) pacer.getIntervalNs();
  }

  private void runPeriod(long frameCostNs, IntUnaryOperator arrivalsPerPeriod) {
    double framesPerSecond = paces.stream().mapToDouble(pacer::computeFrameRate).sum();
    controller.recordMessage(nowNs);
    controller.recordCycleEnd(
        nowNs + (long) (PERIOD_NS * Math.min(1, framesPerSecond * frameCostNs / 1e9)));
    nowNs += PERIOD_NS;
    for (int rank = 0; rank < paces.size(); rank++) {
      pacer.recordArrivals(paces.get(rank), arrivalsPerPeriod.applyAsInt(rank), nowNs);
    }
    controller.endPeriod(
        pacer.getIntervalNs(), framesPerSecond, backlogAgeNs, sharedLatenessNs, nowNs);
    pacer.setIntervalNs(controller.getRequiredIntervalNs());
    pacer.setFrameRate(framesPerSecond);
  }
}
