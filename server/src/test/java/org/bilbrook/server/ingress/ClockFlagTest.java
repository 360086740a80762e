package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.IntSummaryStatistics;
import java.util.List;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Flags and penalties across outages of the leader. All durations are virtual. */
class ClockFlagTest {
  private static final int MIN_PENALTY_NS = 100_000;
  private static final int HEALTHY_JITTER_NS = 5_000;

  private final OrderEntryFixture fixture = new OrderEntryFixture(1);
  private SimulatedGateway gateway;

  @BeforeEach
  void startTrading() {
    fixture.startTrading(3, 200);
    gateway = fixture.gateways.getFirst();
    gateway.reportedBoundNs = 600_000;
    gateway.maxJitterNs = HEALTHY_JITTER_NS;
    fixture.runMilliseconds(1000);
  }

  @Test
  void penalizesOnlyTheDegradedPartOfBacklog() {
    long crashTimeNs = fixture.marketClock.getTimeNs();
    fixture.leader.crash();
    fixture.runMilliseconds(1000);
    gateway.maxJitterNs = 500_000;
    fixture.runMilliseconds(2000);
    gateway.maxJitterNs = HEALTHY_JITTER_NS;
    fixture.runMilliseconds(3000);
    fixture.startNextLeader();
    fixture.drainAndVerify();

    assertEquals(0, summarizePenalties(crashTimeNs, 0, 900).getMax());
    assertTrue(summarizePenalties(crashTimeNs, 1700, 3000).getMin() > MIN_PENALTY_NS);
    assertEquals(0, summarizePenalties(crashTimeNs, 5500, 6000).getMax());
  }

  @Test
  void keepsFlagOfGatewayThatIsLoggedOffDuringLeaderChange() {
    gateway.maxJitterNs = 500_000;
    fixture.runMilliseconds(1000);
    gateway.network.close();
    fixture.runMilliseconds(100);
    fixture.leader.crash();
    fixture.startNextLeader();
    fixture.runMilliseconds(100);

    long logonTimeNs = fixture.marketClock.getTimeNs();
    SimulatedGateway restarted = fixture.logOn(0);
    restarted.setOrderRate(200);
    fixture.runMilliseconds(1500);

    assertFalse(restarted.clockNotices.isEmpty());
    assertTrue(restarted.clockNotices.getFirst().isDegraded());
    assertTrue(summarizePenalties(logonTimeNs, 0, 400).getMin() > MIN_PENALTY_NS);
  }

  @Test
  void statusListsEveryGatewayAndNamesOutlier() {
    fixture.runMilliseconds(2000);
    gateway.clockErrorNs -= 300_000;
    fixture.runMilliseconds(1000);

    List<GatewayClockReport> reports = fixture.workers[0].getStatus().gateways();
    assertEquals(3, reports.size());
    assertEquals(GatewayClockReport.Outlier.CORRECTION, reports.getFirst().outlier());
    assertEquals(-300_000, (double) reports.getFirst().correctionNs(), 20_000);
    assertNull(reports.get(1).outlier());
  }

  /** Returns the penalties of gateway 0's orders in an interval after {@code originNs}. */
  private IntSummaryStatistics summarizePenalties(long originNs, int startMs, int endMs) {
    IntSummaryStatistics penalties =
        fixture.leader.readFeed().stream()
            .filter(order -> order.gatewayId() == 0)
            .filter(order -> order.correctedTimeNs() >= originNs + startMs * MILLISECOND_NS)
            .filter(order -> order.correctedTimeNs() < originNs + endMs * MILLISECOND_NS)
            .mapToInt(Committed::penaltyNs)
            .summaryStatistics();
    assertTrue(penalties.getCount() > 0);
    return penalties;
  }
}
