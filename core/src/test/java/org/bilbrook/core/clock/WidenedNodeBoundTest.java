package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node corrects an error of its market time quickly, and its bound widens seconds later. */
class WidenedNodeBoundTest {
  private static final long LINK_BOUND_NS = 30_000;

  private final SimulatedMarket market = new SimulatedMarket(1, 2);

  @Test
  void widerBoundFlagsNoClock() {
    widenBoundAfterJump(400_000, 6).forEach(each -> assertEquals(Double.NaN, each.firstFlagTimeS));
  }

  @Test
  void widerBoundMovesNoClock() {
    widenBoundAfterJump(400_000, 6).forEach(each -> assertEquals(0, each.maxResidualUs, 60));
  }

  @Test
  void widerBoundAfterCorrectionOfMillisecondsFlagsNoClock() {
    widenBoundAfterJump(3_000_000, 60)
        .forEach(each -> assertEquals(Double.NaN, each.firstFlagTimeS));
  }

  @ParameterizedTest
  @CsvSource({
    "150, 20, 1, 0",
    "400, 40, 4, 0",
    "-900, 90, 1, 0",
    "-900, 90, 4, 2",
    "1800, 1, 1, 1",
    "1800, 1, 4, 2",
    "-3000, 1, 4, 4"
  })
  void correctionOfKnownErrorNeitherFlagsNorMovesClocks(
      long errorUs, int blockCount, int firmCount, int logonCount) {
    List<SimulatedGateway> gateways = startMarket(firmCount);
    gateways.forEach(SimulatedGateway::clearStatistics);
    setKnownError(gateways, 1000 * errorUs);
    gateways.subList(0, logonCount).forEach(each -> market.logOn(each, 1));
    market.runFor(0.3);
    correctError(gateways, 1000 * errorUs, blockCount);
    market.runFor(8);
    widenBound(gateways);

    gateways.forEach(each -> assertEquals(Double.NaN, each.firstFlagTimeS));
    gateways.forEach(each -> assertEquals(0, each.maxResidualUs, 60));
  }

  /** The raw clock shows both faults, so neither needs a transit. */
  @ParameterizedTest
  @CsvSource({"500, 1e-9", "-500, 1e-9", "300, 2", "-300, 2"})
  void faultOfGatewayIsCorrectedWhileNodeCorrectsItsError(double offsetUs, double durationS) {
    List<SimulatedGateway> gateways = startMarket(4);
    SimulatedGateway gateway = gateways.get(0);
    gateway.offsetUs = SimulatedGateway.createRamp(0, offsetUs, 6.5, durationS);
    gateway.isMonotonicDisciplined = durationS > 1;
    setKnownError(gateways, 900_000);
    market.runFor(0.6);
    gateway.clearStatistics();
    correctError(gateways, 900_000, 90);

    assertEquals(0, gateway.maxResidualUs, 60);
    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
  }

  /** The node's clock jumps by {@code jumpNs}, which it corrects in {@code blockCount} blocks. */
  private List<SimulatedGateway> widenBoundAfterJump(long jumpNs, int blockCount) {
    List<SimulatedGateway> gateways = startMarket(8);
    gateways.forEach(each -> each.nodeErrorNs = jumpNs);
    market.runFor(0.3);
    correctError(gateways, jumpNs, blockCount);
    market.runFor(8);
    gateways.forEach(SimulatedGateway::clearStatistics);

    widenBound(gateways);
    return gateways;
  }

  /** Returns the {@code firmCount} gateways of worker 1. Worker 0 has another eight. */
  private List<SimulatedGateway> startMarket(int firmCount) {
    for (int index = 0; index < 8 + firmCount; index++) {
      int workerIndex = index < 2 * firmCount ? index % 2 : 0;
      SimulatedGateway gateway = market.addGateway(workerIndex, 0, 30, 40);
      gateway.hasRawTime = true;
      gateway.nodeBoundNs = LINK_BOUND_NS;
    }
    market.runFor(6);
    return market.gateways.stream().filter(each -> each.worker.workerId == 1).toList();
  }

  private void correctError(List<SimulatedGateway> gateways, long errorNs, int blockCount) {
    for (int remainingBlockCount = blockCount; remainingBlockCount >= 0; remainingBlockCount--) {
      setKnownError(gateways, errorNs * remainingBlockCount / blockCount);
      market.runFor(0.05);
    }
  }

  private void widenBound(List<SimulatedGateway> gateways) {
    gateways.forEach(each -> each.nodeBoundNs = 480_000);
    market.runFor(0.3);
  }

  private static void setKnownError(List<SimulatedGateway> gateways, long errorNs) {
    for (SimulatedGateway each : gateways) {
      each.nodeErrorNs = errorNs;
      each.nodeCorrectionNs = Math.abs(errorNs);
      each.nodeBoundNs = LINK_BOUND_NS + Math.abs(errorNs);
    }
  }
}
