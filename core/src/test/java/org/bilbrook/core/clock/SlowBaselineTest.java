package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.Set;
import org.bilbrook.core.ordering.ModelBuilder;
import org.bilbrook.core.ordering.PreparedModel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A clock that is 500 us slow from its logon and reports 20 us, among eleven correct clocks. */
class SlowBaselineTest {
  private final SimulatedMarket market = new SimulatedMarket(3, 1);
  private final SimulatedGateway gateway = market.addGateway(0, -500, 20, 180);

  SlowBaselineTest() {
    for (int index = 0; index < 11; index++) {
      market.addGateway(0, 0, 20, 150 + 4 * index);
    }
  }

  @Test
  void correctionAndPenaltyCoverErrorFromFirstFlag() {
    runUntilFlagged();

    assertNoLeadFor(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void flagSurvivesSharedJitter(long seed) {
    addSharedJitter(seed);
    runUntilFlagged();
    market.runFor(30);

    assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateway.statuses);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void correctionAndPenaltyCoverErrorUnderSharedJitter(long seed) {
    addSharedJitter(seed);
    runUntilFlagged();

    assertNoLeadFor(30);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 20})
  void repairEndsFlagAndCorrection(double repairDurationS) {
    assertRecoveryAfterRepair(repairDurationS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 20})
  void repairUnderSharedJitterEndsFlagAndCorrection(double repairDurationS) {
    addSharedJitter(1);

    assertRecoveryAfterRepair(repairDurationS);
  }

  @Test
  void repairLargerThanTrackedShiftEndsFlag() {
    addSharedJitter(241);
    gateway.isMonotonicDisciplined = true;
    gateway.offsetUs = createRamp(-1_200, 0, 8, 2);
    market.runFor(15);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
  }

  @Test
  void repairOnAsymmetricPathEndsFlagAndCorrection() {
    gateway.uplinkUs = timeS -> 1_500;
    gateway.downlinkUs = timeS -> 20;

    assertRecoveryAfterRepair(0.001);
  }

  @Test
  void flagSurvivesLogonUnderSharedJitter() {
    addSharedJitter(1);
    runUntilFlagged();
    market.runFor(5);
    market.logOn(gateway, 0);
    market.runFor(20);

    assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateway.statuses);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void correctionAndPenaltyCoverErrorAfterLogonUnderSharedJitter(long seed) {
    addSharedJitter(seed);
    runUntilFlagged();
    market.runFor(5);
    market.logOn(gateway, 0);
    market.runFor(0.25);

    assertNoLeadFor(10);
  }

  @Test
  void repairBetweenSessionsUnderSharedJitterEndsFlagAndCorrection() {
    addSharedJitter(1);
    runUntilFlagged();
    market.runFor(5);
    gateway.offsetUs = timeS -> 0;
    market.logOn(gateway, 0);
    market.runFor(5);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertEquals(0, (double) gateway.estimator.getErrorNs(), 45_000);
  }

  @Test
  void repairThatUplinkDelayCancelsEndsFlagWithRawTime() {
    gateway.hasRawTime = true;
    gateway.isMonotonicDisciplined = true;
    gateway.offsetUs = createRamp(-900, 0, 8, 2);
    gateway.uplinkUs = createRamp(600, 2_700, 8, 2);
    gateway.downlinkUs = timeS -> 600;
    market.runFor(30);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
  }

  @Test
  void flagSurvivesPeriodWithoutReportedBound() {
    gateway.uplinkUs = timeS -> timeS < 8 ? 600 : 1_600;
    gateway.downlinkUs = gateway.uplinkUs;
    gateway.reportedBoundUs = timeS -> timeS > 12 && timeS < 14 ? -1 : 20;

    assertSlowClockKeepsFlag();
  }

  @Test
  void flagSurvivesLongerDownlink() {
    gateway.uplinkUs = timeS -> 600;
    gateway.downlinkUs = timeS -> timeS < 8 ? 600 : 1_600;

    assertSlowClockKeepsFlag();
  }

  private void assertSlowClockKeepsFlag() {
    gateway.offsetUs = timeS -> -900;
    runUntilFlagged();
    market.runFor(30);

    assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateway.statuses);
  }

  private void assertRecoveryAfterRepair(double repairDurationS) {
    gateway.isMonotonicDisciplined = repairDurationS > 1;
    gateway.offsetUs = createRamp(-500, 0, 8, repairDurationS);
    market.runFor(8);
    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
    market.runFor(repairDurationS + 5);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertEquals(0, (double) gateway.estimator.getErrorNs(), 45_000);
  }

  /** Adds a delay of 0 to 600 us, redrawn every 150 ms, to both directions of every path. */
  private void addSharedJitter(long seed) {
    double[] delaysUs = new Random(seed).doubles(1_000, 0, 600).toArray();
    for (SimulatedGateway each : market.gateways) {
      double baseDelayUs = each.uplinkUs.applyAsDouble(0);
      each.uplinkUs = timeS -> baseDelayUs + delaysUs[(int) (timeS / 0.15)];
      each.downlinkUs = each.uplinkUs;
    }
  }

  private void runUntilFlagged() {
    while (gateway.estimator.getStatus() != ClockStatus.BOUND_REFUTED) {
      assertTrue(market.getTimeS() < 30, "status is not BOUND_REFUTED after 30 s");
      market.runFor(0.05);
    }
    gateway.clearStatistics();
  }

  private void assertNoLeadFor(double durationS) {
    double endS = market.getTimeS() + durationS;
    while (market.getTimeS() < endS) {
      long leadNs = 500_000 + gateway.estimator.getErrorNs() - computePenaltyNs();
      assertTrue(leadNs <= 0, "leadNs is " + leadNs + " at " + market.getTimeS() + " s");
      market.runFor(0.25);
    }
  }

  private int computePenaltyNs() {
    List<ClockSummary> summaries =
        market.gateways.stream().map(each -> each.estimator.createSummary()).toList();
    return new ModelBuilder()
        .buildModel(PreparedModel.createInitial(), summaries)
        .orElseThrow()
        .getModel()
        .getEntry(gateway.gatewayId)
        .getPenaltyNs();
  }
}
