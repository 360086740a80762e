package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The stamp position in the operator's list of gateways. All durations are virtual. */
class StampPositionTest {
  /** At 3,100 frames a second, 60 light gateways send on demand. */
  @ParameterizedTest
  @CsvSource({"10, 100000, 1000", "10, 100000, 200", "60, 3100, 48"})
  void periodicOrdersAreNeverOutliers(
      int gatewayCount, int maxFramesPerSecond, int ordersPerSecond) {
    var fixture =
        new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(maxFramesPerSecond, 1 << 24));
    fixture.startTrading(gatewayCount, 0);
    fixture.runMilliseconds(3000);
    for (SimulatedGateway gateway : fixture.gateways) {
      gateway.setOrderRate(ordersPerSecond);
      fixture.simulation.runFor(300_000);
    }

    for (int sampleIndex = 0; sampleIndex < 50; sampleIndex++) {
      fixture.runMilliseconds(10_000 / ordersPerSecond);
      for (GatewayClockReport report : fixture.workers[0].getStatus().gateways()) {
        assertNull(report.outlier(), report::toString);
      }
    }

    assertEquals(gatewayCount, fixture.workers[0].getStatus().gateways().size());
    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 150_000})
  void stampsThatFollowPreviousFrameAreOutliers(long offsetNs) {
    var fixture = new OrderEntryFixture(1);
    fixture.startTrading(3, 0);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    var previousFrameTimeNs = new AtomicLong(gateway.getTimeNs());
    gateway.client.setOrderSupplier(
        () -> {
          long frameGapNs =
              gateway.getTimeNs() - previousFrameTimeNs.getAndSet(gateway.getTimeNs());
          if (frameGapNs > offsetNs) {
            gateway.submitOrder(offsetNs - frameGapNs);
          }
        });

    fixture.runMilliseconds(2000);

    GatewayClockReport report = fixture.workers[0].getStatus().gateways().getFirst();
    assertEquals(GatewayClockReport.Outlier.STAMP_POSITION, report.outlier(), report::toString);
  }
}
