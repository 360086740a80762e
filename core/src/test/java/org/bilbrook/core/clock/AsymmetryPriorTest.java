package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Whole markets, in which estimators and the prior learn from each other. */
class AsymmetryPriorTest {
  private final List<SimulatedGateway> gateways =
      IntStream.range(0, 60).mapToObj(SimulatedGateway::new).toList();
  private AsymmetryPrior prior = AsymmetryPrior.INITIAL;
  private final List<NodeErrorEstimator> ingresses =
      List.of(new NodeErrorEstimator(), new NodeErrorEstimator());
  private double timeS;

  @Test
  void correctsOffsetsOnSymmetricPathsAndSparesGoodClocksOnAsymmetricOnes() {
    setOffsets(0);
    for (int index = 0; index < 20; index++) {
      SimulatedGateway gateway = gateways.get(index);
      double uplinkUs = index % 2 == 0 ? 400 : 5;
      gateway.uplinkUs = atS -> uplinkUs;
      gateway.downlinkUs = atS -> 405 - uplinkUs;
      gateway.offsetUs = atS -> 2;
      gateway.reportedBoundUs = atS -> 15;
    }
    runMarketUntil(6);
    assertNoFlag();
    gateways.forEach(SimulatedGateway::clearStatistics);
    runMarketUntil(8);

    for (SimulatedGateway gateway : gateways.subList(0, 20)) {
      assertTrue(gateway.getCorrectionErrorUs() < 4, "error " + gateway.getCorrectionErrorUs());
    }
    // Raw errors average 14 us. Large ones are only partly corrected, since they may be asymmetry.
    double meanErrorUs =
        gateways.subList(20, 60).stream()
            .mapToDouble(SimulatedGateway::getCorrectionErrorUs)
            .average()
            .orElseThrow();
    assertTrue(meanErrorUs < 3, "mean error " + meanErrorUs);
    assertEquals(0, prior.getMarketOffsetNs());
  }

  @Test
  void judgesGatewaysNetOfMarketWideOffset() {
    setOffsets(-20_000);
    runMarketUntil(8);

    assertNoFlag();
    assertEquals(-20_000_000, (double) prior.getMarketOffsetNs(), 5_000);
    for (SimulatedGateway gateway : gateways) {
      assertEquals(
          gateway.offsetUs.applyAsDouble(timeS) * 1e3,
          (double) gateway.estimator.getCorrectionNs(),
          6_000);
      assertTrue(
          gateway.estimator.getBoundNs() < 90_000, "bound " + gateway.estimator.getBoundNs());
    }
  }

  @Test
  void boundCoversMarketTimeUntilMarketWideOffsetIsKnown() {
    var gateway = new SimulatedGateway(1);
    gateway.offsetUs = atS -> 29_000;
    // A round trip that is longer than the offset cannot refute the report.
    gateway.uplinkUs = atS -> 40_000;

    gateway.runUntil(0.5);

    assertEquals(0, gateway.violationCount);
  }

  @Test
  void boundCoversMarketTimeWhileBracketCannotConfirmMarketWideOffset() {
    var gateway = new SimulatedGateway(1);
    gateway.estimator.setAsymmetryPrior(SimulatedGateway.createSymmetricPrior());
    gateway.offsetUs = atS -> 29_000;
    gateway.uplinkUs = atS -> 40_000;

    gateway.runUntil(0.5);

    assertEquals(0, gateway.violationCount);
  }

  @Test
  void minorityCannotMoveMarketWideOffset() {
    setOffsets(0);
    gateways.subList(0, 25).forEach(gateway -> gateway.offsetUs = atS -> -3_000);
    runMarketUntil(3);

    assertEquals(0, prior.getMarketOffsetNs());
    for (int index = 0; index < gateways.size(); index++) {
      assertEquals(
          index < 25 ? ClockStatus.BOUND_REFUTED : ClockStatus.HEALTHY,
          gateways.get(index).estimator.getStatus());
    }
  }

  @Test
  void ingressErrorDoesNotFavourItsGateways() {
    setOffsets(0);
    gateways.forEach(gateway -> gateway.nodeBoundNs = 150_000);
    gateways.subList(0, 30).forEach(gateway -> gateway.nodeErrorNs = -40_000);
    runMarketUntil(6);
    assertNoFlag();
    gateways.forEach(SimulatedGateway::clearStatistics);
    runMarketUntil(8);

    for (SimulatedGateway gateway : gateways) {
      assertTrue(gateway.getCorrectionErrorUs() < 5, "error " + gateway.getCorrectionErrorUs());
      assertEquals(0, gateway.violationCount);
    }
  }

  @Test
  void needsSeveralGateways() {
    gateways.get(0).runUntil(1);

    assertSame(
        prior, AsymmetryPrior.fitPrior(prior, List.of(gateways.get(0).estimator.createSummary())));
  }

  @Test
  void pathDelayUsesReportedBoundToSplitRoundTrip() {
    for (long boundNs : new long[] {Probe.NO_BOUND, 10_000}) {
      PathDelayEstimator estimator = new PathDelayEstimator();
      assertEquals(0, estimator.getDownlinkDelayNs());
      for (long sendNs = SimulatedGateway.EPOCH_NS;
          sendNs < SimulatedGateway.EPOCH_NS + 3_000_000_000L;
          sendNs += 20_000_000) {
        long readingNs = sendNs + 400_000 + 7_000;
        estimator.addProbe(
            new Probe().set(readingNs, readingNs - 55, sendNs, 7_000, boundNs, 0),
            readingNs + 50_000);
      }
      assertEquals(
          boundNs < 0 ? 225_000 : 400_000, (double) estimator.getDownlinkDelayNs(), 10_000);
    }
  }

  private void setOffsets(double marketOffsetUs) {
    for (int index = 0; index < gateways.size(); index++) {
      double offsetUs = marketOffsetUs + (index % 11 - 5) * 5;
      gateways.get(index).offsetUs = atS -> offsetUs;
      gateways.get(index).frameIntervalUs = 2_000;
    }
  }

  private void runMarketUntil(double endS) {
    while (timeS < endS) {
      timeS += 0.5;
      gateways.forEach(gateway -> gateway.runUntil(timeS));
      byte[] bytes =
          AsymmetryPrior.fitPrior(
                  prior,
                  gateways.stream().map(gateway -> gateway.estimator.createSummary()).toList())
              .encode();
      prior = AsymmetryPrior.decode(new UnsafeBuffer(bytes), 0, bytes.length);
      assertArrayEquals(bytes, prior.encode());
      for (int index = 0; index < ingresses.size(); index++) {
        NodeErrorEstimator ingress = ingresses.get(index);
        List<SimulatedGateway> connected = gateways.subList(30 * index, 30 * index + 30);
        connected.forEach(gateway -> ingress.addSummary(gateway.estimator.createSummary()));
        AsymmetryPrior adapted = ingress.adaptPrior(prior, connected.get(0).nodeBoundNs);
        connected.forEach(gateway -> gateway.estimator.setAsymmetryPrior(adapted));
      }
    }
  }

  private void assertNoFlag() {
    gateways.forEach(
        gateway ->
            assertFalse(
                gateway.statuses.stream().anyMatch(ClockStatus::isFlagged),
                gateway.statuses::toString));
  }
}
