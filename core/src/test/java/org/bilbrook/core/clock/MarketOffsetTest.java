package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Markets whose gateways share an offset from market time, under stalls and restarts. Two orders
 * can be placed against true time only if their declared intervals, each taken relative to its own
 * true time, are disjoint. So all intervals of one period must intersect.
 */
class MarketOffsetTest {
  private static final int SEED_COUNT = Integer.getInteger("marketOffsetSeedCount", 12);
  private static final int INGRESS_COUNT = 3;
  private static final int GATEWAYS_PER_INGRESS = 6;
  private static final double STEP_S = 0.05;
  private static final double FAULT_END_S = 12;
  private static final double END_S = 20;

  @ParameterizedTest
  @ValueSource(doubles = {0, 400, -1_200, 2_000, -4_000, 7_000, 29_000, -29_000, 300_000})
  void declaredIntervalsAlwaysIntersectAndEndNarrow(double offsetUs) {
    List<String> conflicts = new ArrayList<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Market market = new Market(new Random(seed * 7_919 + (long) offsetUs), offsetUs);
      long gapNs = Long.MIN_VALUE;
      while (market.timeS < END_S && gapNs <= 0) {
        gapNs = market.runStep();
      }
      if (gapNs > 0) {
        conflicts.add("seed %d: %d ns apart at %.2f s".formatted(seed, gapNs, market.timeS));
      } else {
        market.gateways.forEach(gateway -> gateway.assertBoundIsNarrow(offsetUs));
      }
    }
    assertEquals(List.of(), conflicts);
  }

  /** One ingress worker and its gateways, of which the first reports no bound. */
  private static final class Ingress {
    final List<SimulatedGateway> gateways = new ArrayList<>();
    WorkerClocks worker;
    double fitDueS = Double.POSITIVE_INFINITY;

    Ingress(int workerId, Random random, double offsetUs) {
      worker = new WorkerClocks(workerId, ClockSettings.DEFAULTS);
      for (int index = 0; index < GATEWAYS_PER_INGRESS; index++) {
        SimulatedGateway gateway =
            new SimulatedGateway(
                (random.nextLong() << 11) + (long) workerId * GATEWAYS_PER_INGRESS + index);
        gateway.isAlone = false;
        gateway.logOn(worker, gateway.gatewayId);
        double ownOffsetUs = offsetUs + random.nextDouble(-30, 30);
        double boundUs = index == 0 ? -1 : 45;
        gateway.offsetUs = unused -> ownOffsetUs;
        gateway.reportedBoundUs = unused -> boundUs;
        gateway.frameIntervalUs = 5_000;
        gateways.add(gateway);
      }
    }

    /** Delays each gateway's frames, replies or both by up to {@code maxDelayUs}. */
    void stallPaths(Random random, double maxDelayUs, double endS) {
      for (SimulatedGateway gateway : gateways) {
        double uplinkUs = random.nextInt(4) == 0 ? 0 : random.nextDouble(maxDelayUs);
        double downlinkUs = random.nextInt(4) == 0 ? 0 : random.nextDouble(maxDelayUs);
        gateway.uplinkUs = atS -> 60 + (atS < endS ? uplinkUs : 0);
        gateway.downlinkUs = atS -> 60 + (atS < endS ? downlinkUs : 0);
      }
    }

    void restartNode() {
      worker = new WorkerClocks(worker.workerId, ClockSettings.DEFAULTS);
      for (SimulatedGateway gateway : gateways) {
        gateway.worker = worker;
        gateway.reconnect();
      }
    }
  }

  private static final class Market {
    final Random random;
    final long utcOffsetNs;
    final List<Ingress> ingresses;
    final List<SimulatedGateway> gateways;
    MarketFit fit = MarketFit.NONE;
    double fitDueS = 0.6;
    double timeS;

    Market(Random random, double offsetUs) {
      this.random = random;
      utcOffsetNs = Math.round(offsetUs * 1e3);
      ingresses =
          IntStream.range(0, INGRESS_COUNT)
              .mapToObj(index -> new Ingress(index, random, offsetUs))
              .toList();
      gateways = ingresses.stream().flatMap(ingress -> ingress.gateways.stream()).toList();
      stallIngresses();
    }

    /** Returns the gap between the two most distant intervals; positive if they are disjoint. */
    long runStep() {
      if (timeS < FAULT_END_S && random.nextInt(20) == 0) {
        injectFault();
      }
      distributeFit();
      long timeNs = SimulatedGateway.toNs(timeS);
      ingresses.forEach(each -> each.worker.discardStaleFit(timeNs, 0, utcOffsetNs));
      ingresses.forEach(each -> each.worker.startBlock(SimulatedGateway.toNs(timeS), 0));
      timeS += STEP_S;
      long maxStartNs = Long.MIN_VALUE / 2;
      long minEndNs = Long.MAX_VALUE / 2;
      for (SimulatedGateway gateway : gateways) {
        gateway.clearStatistics();
        gateway.runUntil(timeS);
        maxStartNs = Math.max(maxStartNs, gateway.maxIntervalStartNs);
        minEndNs = Math.min(minEndNs, gateway.minIntervalEndNs);
      }
      return maxStartNs - minEndNs;
    }

    private void injectFault() {
      switch (random.nextInt(4)) {
        case 0 -> stallIngresses();
        case 1 -> ingresses.get(random.nextInt(INGRESS_COUNT)).restartNode();
        case 2 -> changeLeader();
        default -> {
          changeLeader();
          ingresses.stream().filter(unused -> random.nextInt(3) > 0).forEach(Ingress::restartNode);
          stallIngresses();
        }
      }
    }

    private void stallIngresses() {
      double maxDelayUs = 500 * Math.pow(200, random.nextDouble());
      for (Ingress ingress : ingresses) {
        if (random.nextInt(4) > 0) {
          ingress.stallPaths(random, maxDelayUs, timeS + random.nextDouble(3));
        }
      }
    }

    /** A new leader has no fit, and sends none until its first fit. */
    private void changeLeader() {
      fit = MarketFit.NONE;
      fitDueS = timeS + 0.6;
      ingresses.forEach(ingress -> ingress.fitDueS = Double.POSITIVE_INFINITY);
    }

    private void distributeFit() {
      if (timeS >= fitDueS) {
        fitDueS = timeS + 0.5;
        fit =
            MarketFit.fitMarket(
                gateways.stream().map(each -> each.estimator.createSummary()).toList(),
                utcOffsetNs);
        ingresses.forEach(ingress -> ingress.fitDueS = timeS + random.nextDouble(-0.1, 0.4));
      }
      for (Ingress ingress : ingresses) {
        if (timeS >= ingress.fitDueS) {
          ingress.fitDueS = Double.POSITIVE_INFINITY;
          ingress.worker.setFit(fit, SimulatedGateway.toNs(timeS));
        }
      }
    }
  }
}
