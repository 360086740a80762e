package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a new session knows about a clock whose path is too long for causality to show its error.
 */
class ClockHistoryTest {
  private final SimulatedMarket market = new SimulatedMarket(2, 2);
  private final SimulatedGateway gateway = market.addGateway(0, 0, 20, 1_500);

  ClockHistoryTest() {
    for (int index = 0; index < 8; index++) {
      market.addGateway(index % 2, 0, 20, 30);
    }
  }

  @ParameterizedTest
  @CsvSource({"-500, 4", "500, 4", "-150, 4", "-500, 0.3", "-500, 1.1"})
  void flagAndCorrectionSurviveLogons(double errorUs, double sessionS) {
    refuteClock(errorUs);
    for (int index = 0; index < 30; index++) {
      market.logOn(gateway, index / 2 % 2);
      market.runFor(sessionS);
    }
    market.runFor(4);

    assertRefutedWithError(errorUs);
  }

  @ParameterizedTest
  @CsvSource({"1500, 2500", "1500, 3500", "500, 1500", "2500, 2500"})
  void logonOverAnotherPathDoesNotClearFlag(double uplinkUs, double downlinkUs) {
    refuteClock(-500);
    setPath(uplinkUs, downlinkUs);
    market.runFor(8);

    assertRefutedWithError(-500);
  }

  /** A clock that has moved is penalized by twice its slew's deviation, less 14 us. */
  @Test
  void logonJustBeforeEndOfBlockLeavesSlewPrecise() {
    refuteClock(-500);
    for (int count = 0; count < 40; count++) {
      market.logOn(gateway, 0);
      gateway.skipUntil(market.getTimeS() + 0.046);
      market.runFor(1);

      int deviationNs = gateway.estimator.createSummary().slewDeviationNs();
      assertTrue(
          deviationNs < 14_000, "slewDeviationNs is " + deviationNs + " after logon " + count);
    }
  }

  @Test
  void sessionWithoutEchoKeepsCorrection() {
    refuteClock(-500);
    market.logOn(gateway, 0);
    gateway.estimator.addProbe(new Probe(), SimulatedGateway.toNs(market.getTimeS()), 0);
    market.logOn(gateway, 0);
    market.runFor(5);

    assertRefutedWithError(-500);
  }

  @ParameterizedTest
  @ValueSource(doubles = {-900, -250, 400})
  void followsStepBetweenSessions(double errorUs) {
    refuteClock(-500);
    gateway.offsetUs = timeS -> errorUs;
    market.logOn(gateway, 0);
    market.runFor(5);

    assertRefutedWithError(errorUs);
  }

  @ParameterizedTest
  @CsvSource({"1300, 500, 0", "500, 1300, 0", "1500, 1500, 0", "1300, 500, 200", "900, 900, -800"})
  void clockThatIsRepairedBetweenSessionsRecovers(
      double uplinkUs, double downlinkUs, double delayChangeUs) {
    setPath(uplinkUs, downlinkUs);
    refuteClock(-500);
    gateway.offsetUs = timeS -> 0;
    setPath(uplinkUs + delayChangeUs, downlinkUs + delayChangeUs);
    market.runFor(4);
    gateway.clearStatistics();
    market.runFor(10);

    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
    assertEquals(0, gateway.getCorrectionErrorUs(), 10);
  }

  @Test
  void widePeerReportsDoNotMakePartialRepairComplete() {
    market.gateways.subList(1, 9).forEach(peer -> peer.reportedBoundUs = timeS -> 500);
    refuteClock(-1_000);
    gateway.offsetUs = timeS -> -400;
    market.logOn(gateway, 0);
    market.runFor(5);

    assertRefutedWithError(-400);
  }

  @Test
  void rightClockOnAnotherPathInheritsNoLead() {
    setPath(30, 30);
    refuteClock(1_000);
    gateway.offsetUs = timeS -> 0;
    setPath(1_500, 1_500);
    market.runFor(4);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertEquals(0, (double) gateway.estimator.getErrorNs(), 10_000);
  }

  @Test
  void fastClockOnLongerPathKeepsItsFlag() {
    setPath(30, 30);
    refuteClock(1_000);
    setPath(1_500, 1_500);
    market.runFor(4);

    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fastClockOnLongerPathGetsNoLeadAndRecoversAfterRepair(boolean isRepairedBetweenSessions) {
    setPath(30, 30);
    refuteClock(1_000);
    for (int index = 0; index < 2; index++) {
      setPath(1_500, 1_500);
      market.runFor(4);
    }
    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
    assertEquals(1_000_000, (double) gateway.estimator.getErrorNs(), 10_000);

    gateway.offsetUs = timeS -> 0;
    if (isRepairedBetweenSessions) {
      market.logOn(gateway, 0);
    }
    market.runFor(6);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertEquals(0, (double) gateway.estimator.getErrorNs(), 30_000);
    assertEquals(0, gateway.violationCount);
  }

  @Test
  void driftAccumulatesOverSessions() {
    gateway.offsetUs = createRamp(0, -250, 5, 75);
    for (int index = 0; index < 5; index++) {
      market.logOn(gateway, index % 2);
      market.runFor(16);
    }

    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
    assertEquals(-250_000, (double) gateway.estimator.getErrorNs(), 50_000);
  }

  @Test
  void boundCoversBracketAfterRepairAcrossHandovers() {
    refuteClock(-500);
    gateway.offsetUs = timeS -> 0;
    for (int index = 0; index < 11; index++) {
      market.runFor(5);
      assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
      assertTrue(gateway.estimator.getBoundNs() > 1_500_000, "session " + index);
      market.logOn(gateway, index % 2);
    }
    market.runFor(6);

    gateway.assertBoundIsNarrow();
  }

  @Test
  void refutationSurvivesLogonWhileBackdating() {
    refuteClock(-500);
    gateway.backdatingUs = timeS -> -3_000;
    market.runFor(2);
    assertEquals(ClockStatus.BACKDATING, gateway.estimator.getStatus());
    gateway.backdatingUs = timeS -> 0;
    market.logOn(gateway, 1);
    market.runFor(6);
    gateway.clearStatistics();
    market.runFor(1);

    assertRefutedWithError(-500);
  }

  private void setPath(double uplinkUs, double downlinkUs) {
    gateway.uplinkUs = timeS -> uplinkUs;
    gateway.downlinkUs = timeS -> downlinkUs;
    market.logOn(gateway, 0);
  }

  private void refuteClock(double errorUs) {
    market.runFor(8);
    gateway.offsetUs = timeS -> errorUs;
    market.runFor(2);
    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
    gateway.clearStatistics();
  }

  private void assertRefutedWithError(double expectedErrorUs) {
    assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateway.statuses);
    assertEquals(expectedErrorUs, gateway.estimator.getErrorNs() / 1e3, 30);
    assertEquals(0, gateway.violationCount);
  }
}
