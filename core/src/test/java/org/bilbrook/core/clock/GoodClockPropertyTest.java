package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Draws the standing queues, handovers and failovers of an overloaded market. No clock with a true
 * report may be flagged, or corrected beyond that report. {@code -DgoodClockSeedCount=N} searches
 * further.
 */
class GoodClockPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("goodClockSeedCount", 20);
  private static final int GATEWAY_COUNT = 40;
  private static final int HOST_COUNT = 5;
  private static final int EVENT_COUNT = 6;
  private static final double REPORTED_BOUND_US = 45;
  private static final double DELAY_US = 60;

  @Test
  void overloadNeitherFlagsNorMovesGoodClock() {
    assertNoViolations(LongStream.range(0, SEED_COUNT).toArray());
  }

  @Test
  void logonsDuringLastingOverloadMoveNoGoodClock() {
    assertNoViolations(67, 99, 401, 861, 952);
  }

  @Test
  void queueThatEmptiesForOneBlockMovesNoGoodClock() {
    assertNoViolations(393, 1149);
  }

  @Test
  void queueThatChangesDirectionMovesNoGoodClock() {
    assertNoViolations(410);
  }

  private static void assertNoViolations(long... seeds) {
    List<String> violations = new ArrayList<>();
    for (long seed : seeds) {
      List<SimulatedGateway> gateways = runMarket(seed).gateways;
      long flagCount = gateways.stream().filter(each -> each.firstFlagTimeS > 0).count();
      double maxResidualUs =
          gateways.stream().mapToDouble(each -> each.maxResidualUs).max().orElseThrow();
      if (flagCount > 0 || maxResidualUs > REPORTED_BOUND_US) {
        violations.add(
            "seed %d: %d flags, residual %.0f us".formatted(seed, flagCount, maxResidualUs));
      }
    }

    assertEquals(List.of(), violations);
  }

  private static SimulatedMarket runMarket(long seed) {
    var random = new SplittableRandom(seed);
    var market = new SimulatedMarket(seed, 2);
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      market.addGateway(index % 2, random.nextDouble(-20, 20), REPORTED_BOUND_US, DELAY_US);
    }
    market.runFor(6);
    for (int index = 0; index < EVENT_COUNT; index++) {
      switch (random.nextInt(4)) {
        case 0 -> market.restartWorker(random.nextInt(2));
        case 1 -> market.replaceLeader();
        default -> {}
      }
      setQueues(market, 100 * Math.pow(50, random.nextDouble()), random);
      market.runFor(random.nextDouble(0.5, 4));
      setQueues(market, 0, random);
      market.runFor(random.nextDouble(0, 4));
    }
    return market;
  }

  /** Gives each worker and each gateway host a standing queue of up to {@code maxQueueUs}. */
  private static void setQueues(SimulatedMarket market, double maxQueueUs, RandomGenerator random) {
    double[] workerShares = random.doubles(2).toArray();
    double[] uplinkShares = random.doubles(HOST_COUNT).toArray();
    double[] downlinkShares = random.doubles(HOST_COUNT).toArray();
    for (SimulatedGateway gateway : market.gateways) {
      int hostIndex = gateway.gatewayId % HOST_COUNT;
      double uplinkUs =
          maxQueueUs * (workerShares[gateway.worker.workerId] + uplinkShares[hostIndex]);
      double downlinkUs = maxQueueUs * downlinkShares[hostIndex];
      gateway.uplinkUs = timeS -> DELAY_US + uplinkUs;
      gateway.downlinkUs = timeS -> DELAY_US + downlinkUs;
      gateway.uplinkQueueingUs = timeS -> 40 + uplinkUs / 2;
      gateway.downlinkQueueingUs = timeS -> 40 + downlinkUs / 2;
    }
  }
}
