package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Draws markets of near and distant firms, with true reports or none, and then logons, logoffs,
 * handovers, failovers, steps and slews. Every order's declared interval is checked against true
 * time. {@code -DmixedMarketSeedCount=N} searches further.
 */
class MixedMarketPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("mixedMarketSeedCount", 100);
  private static final int WORKER_COUNT = 3;
  private static final int EVENT_COUNT = 25;

  @Test
  void declaredBoundsHoldAndTradingContinues() {
    List<String> violations = new ArrayList<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      SimulatedMarket market = runMarket(seed);
      if (market.maxIntervalGapNs > 0) {
        violations.add("seed " + seed + ": " + market.maxIntervalGapNs + " ns");
      }
      for (SimulatedGateway gateway : market.gateways) {
        assertFalse(gateway.estimator.getStatus().isBeyondWindow(), "seed " + seed);
      }
    }

    assertEquals(List.of(), violations);
  }

  private static SimulatedMarket runMarket(long seed) {
    var random = new SplittableRandom(seed);
    var market = new SimulatedMarket(seed, WORKER_COUNT);
    double trueOffsetUs = drawValue(random, 0, 0, 400, -1_000);
    double sharedErrorUs = drawValue(random, 0, 500, -300);
    market.utcOffsetNs = Math.round(1e3 * drawValue(random, 0, trueOffsetUs));
    List<SimulatedGateway> gateways = new ArrayList<>();
    for (int count = random.nextInt(2, 9); count > 0; count--) {
      double boundUs = drawValue(random, -1, -1, -1, 20, 50, 1_000);
      double errorUs =
          boundUs < 0
              ? sharedErrorUs + random.nextDouble(-40, 40)
              : (boundUs - 13) * random.nextDouble(-1, 1);
      SimulatedGateway gateway = market.addGateway(0, trueOffsetUs + errorUs, boundUs, 0);
      logOnOverNewPath(market, gateway, random);
      if (random.nextBoolean()) {
        market.logOff(gateway);
      }
      gateways.add(gateway);
    }
    for (int index = 0; index < EVENT_COUNT; index++) {
      SimulatedGateway gateway = gateways.get(random.nextInt(gateways.size()));
      switch (random.nextInt(8)) {
        case 0, 1 -> market.logOff(gateway);
        case 2, 3 -> market.logOn(gateway, random.nextInt(WORKER_COUNT));
        case 4 -> logOnOverNewPath(market, gateway, random);
        case 5 -> market.replaceLeader();
        case 6 -> market.restartWorker(random.nextInt(WORKER_COUNT));
        default -> moveClock(gateway, market.getTimeS() + 0.02, random);
      }
      market.runFor(random.nextDouble(0.1, 2.5));
    }
    market.runFor(2);
    return market;
  }

  private static void logOnOverNewPath(
      SimulatedMarket market, SimulatedGateway gateway, RandomGenerator random) {
    double uplinkUs = drawValue(random, 30, 30, 60, 250, 600, 1_500);
    double downlinkUs = uplinkUs * drawValue(random, 1, 1, 0.4, 2);
    gateway.uplinkUs = timeS -> uplinkUs;
    gateway.downlinkUs = timeS -> downlinkUs;
    market.logOn(gateway, random.nextInt(WORKER_COUNT));
  }

  /** Steps the clock or slews it within 1,000 ppm. A report grows first, and so stays true. */
  private static void moveClock(SimulatedGateway gateway, double startS, RandomGenerator random) {
    double changeUs = random.nextDouble(-500, 500);
    DoubleUnaryOperator ramp =
        SimulatedGateway.createRamp(0, changeUs, startS, drawValue(random, 1e-9, 1, 8));
    DoubleUnaryOperator offsetUs = gateway.offsetUs;
    gateway.offsetUs = timeS -> offsetUs.applyAsDouble(timeS) + ramp.applyAsDouble(timeS);
    double boundUs = gateway.reportedBoundUs.applyAsDouble(startS);
    gateway.reportedBoundUs = timeS -> boundUs < 0 ? boundUs : boundUs + Math.abs(changeUs);
  }

  private static double drawValue(RandomGenerator random, double... values) {
    return values[random.nextInt(values.length)];
  }
}
