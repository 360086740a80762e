package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which declared bounds cover the uncertainty of the market offset. */
class MarketUncertaintyTest {
  private final SimulatedMarket market = new SimulatedMarket(1, 2);

  @ParameterizedTest
  @CsvSource({"2e6, 60", "3.6e9, 60", "300e3, 60", "4900, 60", "20, 4000", "20, 3e6"})
  void onlyReportingFirmDoesNotWidenOtherBounds(double boundUs, double downlinkUs) {
    SimulatedGateway gateway = market.addGateway(0, 10, -1, 60);
    market.addGateway(1, -10, -1, 60);
    SimulatedGateway reporter = market.addGateway(0, 0, boundUs, 60);
    reporter.downlinkUs = timeS -> downlinkUs;
    market.logOn(reporter, 0);
    market.runFor(5);
    gateway.clearStatistics();
    market.runFor(5);

    gateway.assertBoundIsNarrow();
    assertIntervalsIntersect();
  }

  @ParameterizedTest
  @ValueSource(doubles = {-1, 20})
  void departedGatewayDoesNotWidenFirstBoundsOfNextOne(double boundUs) {
    SimulatedGateway departed = market.addGateway(0, 0, boundUs, 60);
    departed.downlinkUs = timeS -> 100e6;
    market.logOn(departed, 0);
    market.runFor(3);
    market.logOff(departed);
    market.runFor(1);
    SimulatedGateway gateway = market.addGateway(0, 0, -1, 60);
    market.runFor(0.1);

    assertTrue(gateway.getMeanBoundUs() < 1_000, "bound " + gateway.getMeanBoundUs());
  }

  @ParameterizedTest
  @CsvSource({"0, 6e3", "0, -6e3", "0, 900e3", "50e3, 25e3", "50e3, 56e3", "-50e3, 50e3"})
  void clockBeyondWindowIsRefusedBeforeFirstFit(double utcOffsetUs, double offsetUs) {
    market.utcOffsetNs = Math.round(utcOffsetUs * 1e3);
    SimulatedGateway gateway = market.addGateway(0, offsetUs, -1, 60);
    market.runFor(2);

    assertEquals(Set.of(ClockStatus.OFFSET_BEYOND_WINDOW), gateway.statuses);
  }

  @ParameterizedTest
  @CsvSource({"0, 4e3", "0, -4e3", "50e3, 54e3", "-900e3, -900e3", "37e6, 0"})
  void clockNearMarketTimeOrUtcTradesBeforeFirstFit(double utcOffsetUs, double offsetUs) {
    market.utcOffsetNs = Math.round(utcOffsetUs * 1e3);
    SimulatedGateway gateway = market.addGateway(0, offsetUs, -1, 60);
    market.runFor(0.5);

    assertEquals(Set.of(ClockStatus.COLD, ClockStatus.HEALTHY), gateway.statuses);
    assertEquals(0, gateway.violationCount);
  }

  /** Market time approaches UTC at 20 ppm while no gateway is logged on. */
  @ParameterizedTest
  @ValueSource(ints = {20, 400})
  void fitExpiresWhenMarketTimeMovesInEmptyMarket(int idleS) {
    market.utcOffsetNs = 10_000_000;
    SimulatedGateway departed = market.addGateway(0, 10_000, 20, 30);
    market.runFor(5);
    market.logOff(departed);
    market.runFor(idleS);
    market.utcOffsetNs -= 20_000L * idleS;
    SimulatedGateway gateway = market.addGateway(0, market.utcOffsetNs / 1e3, 20, 30);
    market.addGateway(1, market.utcOffsetNs / 1e3, -1, 30);
    market.runFor(6);

    assertEquals(Set.of(ClockStatus.COLD, ClockStatus.HEALTHY), gateway.statuses);
    gateway.assertBoundIsNarrow(market.utcOffsetNs / 1e3);
    assertIntervalsIntersect();
  }

  /** At 400 us the reporters do not support the market offset, but are not refuted either. */
  @ParameterizedTest
  @CsvSource({"1, 600, 0", "1, 400, 0", "2, 600, 0", "2, 600, 1", "2, 400, 1", "3, 2000, 0"})
  void boundsHoldWhileDistantReportersLogOnAndOff(int count, double delayUs, int workerIndex) {
    market.utcOffsetNs = 500_000;
    for (int index = 0; index < 4; index++) {
      market.addGateway(1 - workerIndex, 500, -1, 30);
    }
    market.runFor(8);
    for (int index = 0; index < count; index++) {
      market.addGateway(workerIndex, 0, 20, delayUs);
      market.runFor(5);
    }
    for (int index = 0; index < count; index++) {
      market.logOff(market.gateways.get(4));
      market.runFor(5);
    }

    assertIntervalsIntersect();
  }

  @Test
  void twoDistantReportersKeepNarrowBounds() {
    market.addGateway(0, 0, -1, 30);
    market.addGateway(0, 0, 20, 600);
    SimulatedGateway reporter = market.addGateway(1, 0, 20, 900);
    market.runFor(6);

    reporter.assertBoundIsNarrow();
  }

  @Test
  void onlyReportingFirmKeepsNarrowBoundOnShortPath() {
    market.addGateway(0, 0, -1, 30);
    market.runFor(3);
    SimulatedGateway reporter = market.addGateway(1, 0, 20, 60);
    market.runFor(5);

    reporter.assertBoundIsNarrow();
  }

  private void assertIntervalsIntersect() {
    assertTrue(market.maxIntervalGapNs <= 0, "gap of " + market.maxIntervalGapNs + " ns");
  }
}
