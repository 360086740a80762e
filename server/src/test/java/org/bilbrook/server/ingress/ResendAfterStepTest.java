package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway resends orders that were stamped before a signalled step of its clock. */
class ResendAfterStepTest {
  private final OrderEntryFixture fixture =
      new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(100_000, 384L << 20, true));

  @ParameterizedTest
  @CsvSource({"0, 50000", "1, 50000", "1, -1"})
  void resendOnStreamAfterSmallStepRefusesNoOrder(int stepCount, long reportedBoundNs) {
    fixture.startTrading(10, 2000);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.reportedBoundNs = reportedBoundNs;
    fixture.runMilliseconds(3500);

    setDatagramsLost(true);
    gateway.clockErrorNs += 5_000L * stepCount;
    gateway.stepCount += stepCount;
    fixture.runMilliseconds(2);
    setDatagramsLost(false);
    fixture.runMilliseconds(200);
    fixture.drainAndVerify();

    assertEquals(Map.of(), gateway.refusals);
  }

  /**
   * Only lost datagrams have a probe of the clock between its two steps. The report is false, and
   * the path's asymmetry adds to the error.
   */
  @ParameterizedTest
  @ValueSource(longs = {20_000, ClockSource.NO_BOUND})
  void noResentOrderLeavesItsBoundAfterReversedStep(long reportedBoundNs) {
    fixture.simulation.setDelay("gateway0", "ingress0", 1_500_000, 0);
    fixture.startTrading(10, 2000);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.reportedBoundNs = reportedBoundNs;
    gateway.clockErrorNs = 1_400_000;
    fixture.runMilliseconds(3500);
    gateway.setOrderRate(0);

    setDatagramsLost(true);
    gateway.clockErrorNs += 900_000;
    gateway.stepCount++;
    Map<Long, Long> trueTimesNs = new HashMap<>();
    for (int index = 0; index < 10; index++) {
      trueTimesNs.put(gateway.submitOrder(0), fixture.marketClock.getTimeNs());
      fixture.simulation.runFor(200_000);
    }
    gateway.clockErrorNs -= 900_000;
    gateway.stepCount++;
    fixture.runMilliseconds(2);
    setDatagramsLost(false);
    fixture.runMilliseconds(200);
    Set<Long> resentSequences = Set.copyOf(trueTimesNs.keySet());
    long laterSequence = gateway.submitOrder(0);
    trueTimesNs.put(laterSequence, fixture.marketClock.getTimeNs());
    fixture.drainAndVerify();

    for (Committed order : fixture.leader.readFeed()) {
      if (order.gatewayId() == 0 && trueTimesNs.containsKey(order.tag())) {
        long errorNs = order.correctedTimeNs() - trueTimesNs.get(order.tag());
        assertTrue(Math.abs(errorNs) <= order.declaredBoundNs(), order + ", errorNs " + errorNs);
      }
    }
    assertTrue(gateway.sequencesByGatewaySequence.containsKey(laterSequence));
    // The client cannot bound these orders. A fix that accepts them must pass the check above.
    assertTrue(gateway.refusals.keySet().containsAll(resentSequences));
    assertEquals(Set.of(RefusalReason.CLOCK_OUT_OF_RANGE), gateway.getRefusalReasons());
  }

  @Test
  @ExpectedFailure("journal/bugs/step-refuses-resent-orders.md")
  void handoverAfterSmallStepRefusesNoOrder() {
    var handoverFixture = new OrderEntryFixture(2);
    handoverFixture.startTrading(2, 1000);
    handoverFixture.runMilliseconds(3500);
    SimulatedGateway gateway = handoverFixture.gateways.getFirst();

    handoverFixture.workerNetworks[0].setPaused(true);
    handoverFixture.runMilliseconds(20);
    gateway.clockErrorNs += 5_000;
    gateway.stepCount++;
    handoverFixture.runUntil(() -> gateway.client.getIngressName().equals("ingress1"));
    handoverFixture.runMilliseconds(200);
    handoverFixture.drainAndVerify();

    assertEquals(Map.of(), gateway.refusals);
  }

  private void setDatagramsLost(boolean isLost) {
    fixture
        .workerNetworks[0]
        .getDatagrams()
        .setFilter((host, bytes) -> isLost && host.equals("gateway0") ? List.of() : List.of(bytes));
  }
}
