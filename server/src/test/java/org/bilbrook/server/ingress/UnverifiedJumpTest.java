package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An ingress's clock jumps while no other host answers its time probes. */
class UnverifiedJumpTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(1);
  private SimulatedGateway gateway;
  private long jumpNs;
  private long lastAnswerTimeNs = Long.MAX_VALUE;
  private boolean isPeerTracked = true;

  /** Without a report, only the causal bracket bounds an order's time. */
  @BeforeEach
  void startTrading() {
    fixture.workerNetworks[0].close();
    fixture.startWorker(0, 1, new IngressClock());
    gateway = fixture.logOn(0);
    gateway.reportedBoundNs = Probe.NO_BOUND;
    gateway.setOrderRate(1000);
    fixture.runMilliseconds(4000);
  }

  @ParameterizedTest
  @ValueSource(longs = {900, 1800, 3000, -900, -1800})
  void declaredBoundCoversJump(long jumpUs) {
    lastAnswerTimeNs = fixture.marketClock.getTimeNs();
    jumpNs = jumpUs * 1000;

    assertDeclaredBoundsHold();
  }

  /** The new client's clock has the same error as the ingress's, and reports 50 us. */
  @ParameterizedTest
  @ValueSource(longs = {1800, -1800})
  void declaredBoundCoversJumpBeforeLogon(long jumpUs) {
    lastAnswerTimeNs = fixture.marketClock.getTimeNs();
    jumpNs = jumpUs * 1000;
    gateway.setOrderRate(0);
    fixture.runUntil(gateway::isDrained);
    gateway.client.close();
    gateway = fixture.startGateway(fixture.createSettings("firm0", OrderEntryFixture.TOKEN, 0));
    gateway.clockErrorNs = jumpNs;
    fixture.runUntil(gateway::isLoggedOn);

    assertDeclaredBoundsHold();
  }

  @Test
  void declaredBoundCoversJumpWhileNoOtherHostIsTracked() {
    lastAnswerTimeNs = fixture.marketClock.getTimeNs();
    isPeerTracked = false;
    fixture.runMilliseconds(100);
    jumpNs = 1_800_000;

    assertDeclaredBoundsHold();
  }

  /** Without a tracked peer, a majority of the replicas shares the ingress's clock. */
  @Test
  void allowanceEndsAfterFirstRemoteHostIsTracked() {
    int initialBoundNs = fixture.leader.readFeed().getLast().declaredBoundNs();
    isPeerTracked = false;
    fixture.runMilliseconds(100);
    isPeerTracked = true;

    jumpNs = 900_000;
    fixture.runMilliseconds(3000);

    int boundNs = fixture.leader.readFeed().getLast().declaredBoundNs();
    assertTrue(boundNs < initialBoundNs + 500_000, boundNs + " ns, from " + initialBoundNs);
  }

  @Test
  void refusesOrdersOfWrongClockAfterFirstRemoteHostIsTracked() {
    isPeerTracked = false;
    gateway.clockErrorNs = 50_000_000;
    fixture.runMilliseconds(100);
    isPeerTracked = true;
    fixture.runMilliseconds(100);

    long tag = gateway.submitOrder(0);
    fixture.runMilliseconds(100);

    assertEquals(RefusalReason.CLOCK_OUT_OF_RANGE, gateway.refusals.get(tag));
  }

  /** No other firm of the worker can show that the jump is the ingress's. */
  @ParameterizedTest
  @ValueSource(longs = {500, -500, 900})
  void jumpNeitherFlagsNorMovesWorkersOnlyFirm(long jumpUs) {
    gateway.reportedBoundNs = 50_000;
    lastAnswerTimeNs = fixture.marketClock.getTimeNs();
    jumpNs = jumpUs * 1000;
    fixture.runMilliseconds(1000);

    assertClockIsNeitherFlaggedNorMoved();
  }

  @ParameterizedTest
  @ValueSource(longs = {1800, -1800})
  void jumpNeitherFlagsNorMovesClockWhileNoOtherHostIsTracked(long jumpUs) {
    lastAnswerTimeNs = fixture.marketClock.getTimeNs();
    isPeerTracked = false;
    fixture.runMilliseconds(100);
    jumpNs = jumpUs * 1000;
    fixture.runMilliseconds(500);

    assertClockIsNeitherFlaggedNorMoved();
  }

  /** The logon follows either an older session's jump, or 150 ms without an answer. */
  @ParameterizedTest
  @CsvSource({"1800, true", "-1800, true", "1800, false", "-1800, false"})
  void jumpNeitherFlagsNorMovesClockThatLogsOn(long jumpUs, boolean hasOlderSession) {
    lastAnswerTimeNs = fixture.marketClock.getTimeNs();
    fixture.runMilliseconds(10);
    if (hasOlderSession) {
      jumpNs = jumpUs * 1000;
    }
    gateway.setOrderRate(0);
    fixture.runMilliseconds(10);
    fixture.runUntil(gateway::isDrained);
    gateway.client.close();
    fixture.runMilliseconds(hasOlderSession ? 0 : 150);
    jumpNs = jumpUs * 1000;
    gateway = fixture.startGateway(fixture.createSettings("firm0", OrderEntryFixture.TOKEN, 0));
    fixture.runUntil(gateway::isLoggedOn);
    fixture.runMilliseconds(250);

    assertClockIsNeitherFlaggedNorMoved();
  }

  @Test
  @ExpectedFailure("journal/bugs/unverified-jump-moves-clocks.md")
  void secondJumpNeitherFlagsNorMovesClock() {
    jumpNs = 1_800_000;
    fixture.runMilliseconds(20);
    jumpNs = 0;
    fixture.runMilliseconds(300);
    lastAnswerTimeNs = fixture.marketClock.getTimeNs();
    fixture.runMilliseconds(10);
    assertEquals(List.of(), gateway.clockNotices);
    jumpNs = 1_800_000;
    fixture.runMilliseconds(250);

    assertClockIsNeitherFlaggedNorMoved();
  }

  @Test
  void secondJumpWhileTimeProbesAreOverdueNeitherFlagsNorMovesClock() {
    jumpNs = 1_800_000;
    fixture.runMilliseconds(20);
    jumpNs = 0;
    fixture.runMilliseconds(300);
    lastAnswerTimeNs = fixture.marketClock.getTimeNs();
    fixture.runMilliseconds(150);
    jumpNs = 1_800_000;
    fixture.runMilliseconds(250);

    assertClockIsNeitherFlaggedNorMoved();
  }

  @Test
  void verifiedJumpOfWorkersOnlyFirmIsFlagged() {
    gateway.reportedBoundNs = 50_000;
    // Only the absence of an error in the time probes makes this the gateway's jump.
    jumpNs = 900_000;
    fixture.runMilliseconds(300);

    assertEquals(1, gateway.clockNotices.size());
  }

  @Test
  void missingAnswersAloneWidenNoBound() {
    int initialBoundNs = fixture.leader.readFeed().getLast().declaredBoundNs();

    lastAnswerTimeNs = fixture.marketClock.getTimeNs();
    fixture.runMilliseconds(300);

    int boundNs = fixture.leader.readFeed().getLast().declaredBoundNs();
    assertEquals(initialBoundNs, boundNs, initialBoundNs / 2.0);
  }

  private void assertClockIsNeitherFlaggedNorMoved() {
    gateway.setOrderRate(0);
    long trueTimeNs = fixture.marketClock.getTimeNs();
    gateway.submitOrder(0);
    fixture.drainAndVerify();

    assertEquals(List.of(), gateway.clockNotices);
    long errorNs = fixture.leader.readFeed().getLast().correctedTimeNs() - trueTimeNs;
    assertTrue(Math.abs(errorNs) <= 50_000, "errorNs " + errorNs);
  }

  private void assertDeclaredBoundsHold() {
    gateway.setOrderRate(0);
    Map<Long, Long> trueTimesNs = new HashMap<>();
    while (trueTimesNs.size() < 300) {
      trueTimesNs.put(gateway.submitOrder(0), fixture.marketClock.getTimeNs());
      fixture.runMilliseconds(1);
    }
    fixture.drainAndVerify();

    List<Committed> orders =
        fixture.leader.readFeed().stream().filter(it -> trueTimesNs.containsKey(it.tag())).toList();
    assertTrue(orders.size() > 290, "order count " + orders.size());
    for (Committed order : orders) {
      long errorNs = order.correctedTimeNs() - trueTimesNs.get(order.tag());
      assertTrue(Math.abs(errorNs) <= order.declaredBoundNs(), order + ", errorNs " + errorNs);
    }
  }

  private final class IngressClock implements MarketClock {
    @Override
    public long getTimeNs() {
      return fixture.marketClock.getTimeNs() + jumpNs;
    }

    @Override
    public long getBoundNs() {
      return 0;
    }

    @Override
    public long getVerifiedTimeNs() {
      return isPeerTracked
          ? Math.min(lastAnswerTimeNs, fixture.marketClock.getTimeNs() - 5_000_000)
          : Long.MAX_VALUE;
    }

    @Override
    public long getMaxHorizonNs() {
      return lastAnswerTimeNs;
    }

    @Override
    public boolean isSynchronized() {
      return true;
    }

    @Override
    public boolean isDoubtful() {
      return false;
    }

    @Override
    public long getUtcOffsetNs() {
      return 0;
    }

    @Override
    public long toMarketTimeNs(long monotonicNs) {
      return fixture.marketClock.toMarketTimeNs(monotonicNs) + jumpNs;
    }

    @Override
    public void advanceTo(long floorNs) {}
  }
}
