package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.GatewayClockEstimatorTest.createGateway;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.bilbrook.core.ordering.ModelBuilder;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.GatewayModel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The penalties and shape offsets that follow from a gateway's probes and stamps. */
class ClockPenaltyTest {
  private static final int GATEWAY_ID = 1;

  private SimulatedGateway gateway = createGateway(GATEWAY_ID);

  @ParameterizedTest
  @CsvSource({"-1000, 3", "0, 300"})
  void boundBeyondWindowKeepsFlagsAndPenalty(double backdatingUs, double jitterUs) {
    gateway.backdatingUs = timeS -> backdatingUs;
    gateway.jitterUs = timeS -> jitterUs;
    gateway.reportedBoundUs = timeS -> timeS < 5.01 ? 4_900 : 5_100;
    gateway.runUntil(5);
    GatewayModel expected = buildEntry();
    gateway.runUntil(5.02);

    assertEquals(ClockStatus.BOUND_BEYOND_WINDOW, gateway.estimator.getStatus());
    assertTrue(expected.getPenaltyNs() > 200_000);
    assertEquals(expected.getFlags(), buildEntry().getFlags());
    assertEquals(expected.getPenaltyNs(), buildEntry().getPenaltyNs(), 30_000);
  }

  @ParameterizedTest
  @CsvSource({"1000, 0.02", "4000, 0.08", "4000, 0.8", "4000, 0.01"})
  void backdatingPenaltyCoversExcessAtAnyOrderRate(double frameIntervalUs, double probability) {
    gateway.frameIntervalUs = frameIntervalUs;
    gateway.backdatingUs = timeS -> -1_000;
    gateway.runUntil(3);
    gateway.orderProbability = probability;
    for (int step = 1; step <= 300; step++) {
      gateway.runUntil(3 + 0.1 * step);
      int excessNs = gateway.estimator.createSummary().backdatingExcessNs();
      assertTrue(excessNs >= 1_000_000 && excessNs < 3_000_000, excessNs + " at step " + step);
    }
  }

  @ParameterizedTest
  @CsvSource({"100, 0.0002", "1000, 0.002", "1000, 0.02"})
  void backdatingFlagEndsAtLowOrderRate(double frameIntervalUs, double probability) {
    gateway.frameIntervalUs = frameIntervalUs;
    gateway.backdatingUs = timeS -> timeS < 2 ? -1_000 : 0;
    gateway.runUntil(2);
    assertEquals(ClockStatus.BACKDATING, gateway.estimator.getStatus());
    gateway.orderProbability = probability;
    gateway.runUntil(8);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
  }

  @Test
  void idleTimeAndOneFreshOrderDoNotEndBackdatingFlag() {
    gateway.frameIntervalUs = 40;
    gateway.backdatingUs = timeS -> timeS < 1 ? -1_000 : 0;
    gateway.runUntil(0.99);
    gateway.clearStatistics();
    gateway.orderProbability = 0;
    gateway.runUntil(5);
    gateway.orderProbability = 1;
    gateway.runUntil(5.0001);
    gateway.orderProbability = 0;
    gateway.runUntil(9);

    assertEquals(Set.of(ClockStatus.BACKDATING), gateway.statuses);
  }

  @ParameterizedTest
  @CsvSource({"150, 151, false", "80, 81, false", "150, -1, true", "80, -1, true", "300, 20, true"})
  void strictModePenalizesOnlyWithoutTrueReport(
      double jitterUs, double boundUs, boolean isPenaltyExpected) {
    gateway = new SimulatedGateway(GATEWAY_ID, new ClockSettings(60_000, 5_000_000, true));
    gateway.isFitted = true;
    gateway.offsetUs = timeS -> 0;
    gateway.jitterUs = timeS -> jitterUs;
    gateway.jitterShape = random -> random.nextDouble(-1, 1);
    gateway.reportedBoundUs = timeS -> boundUs;
    gateway.runUntil(5);

    assertEquals(isPenaltyExpected, buildEntry().getPenaltyNs() > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 31, 400})
  void racingReadingsHardlyHoldBatchesBack(int probeCount) {
    for (int index = 0; index < probeCount; index++) {
      long nowNs = SimulatedGateway.toNs(0.004 * index);
      long readingNs = nowNs - 60_000_000L * (probeCount - index);
      gateway.estimator.addProbe(new Probe().set(readingNs, nowNs, 0, 0, -1, 0), nowNs, 0);
    }

    int shiftNs = buildModel().getMaxEarlyShiftNs();
    assertTrue(shiftNs <= 250_000, "early shift " + shiftNs);
  }

  private GatewayModel buildEntry() {
    return buildModel().getModel().getEntry(GATEWAY_ID);
  }

  private PreparedModel buildModel() {
    SimulatedGateway peer = createGateway(GATEWAY_ID + 1);
    peer.runUntil(3);
    List<ClockSummary> summaries =
        List.of(gateway.estimator.createSummary(), peer.estimator.createSummary());
    return new ModelBuilder().buildModel(PreparedModel.createInitial(), summaries).orElseThrow();
  }
}
