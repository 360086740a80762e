package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A node corrects an error of its market time quickly, and its bound widens seconds later. */
class WidenedNodeBoundTest {
  private static final long LINK_BOUND_NS = 30_000;

  @Test
  void widerBoundFlagsNoClock() {
    widenBoundAfterJump(400_000, 6).forEach(each -> assertEquals(Double.NaN, each.firstFlagTimeS));
  }

  @Test
  @ExpectedFailure("journal/bugs/wider-node-bound-admits-false-shift.md")
  void widerBoundMovesNoClock() {
    widenBoundAfterJump(400_000, 6).forEach(each -> assertEquals(0, each.maxResidualUs, 60));
  }

  @Test
  @ExpectedFailure("journal/bugs/wider-node-bound-admits-false-shift.md")
  void widerBoundAfterCorrectionOfMillisecondsFlagsNoClock() {
    widenBoundAfterJump(3_000_000, 60)
        .forEach(each -> assertEquals(Double.NaN, each.firstFlagTimeS));
  }

  /** The node's clock jumps by {@code jumpNs}, which it corrects in {@code blockCount} blocks. */
  private static List<SimulatedGateway> widenBoundAfterJump(long jumpNs, int blockCount) {
    var market = new SimulatedMarket(1, 2);
    for (int index = 0; index < 16; index++) {
      SimulatedGateway gateway = market.addGateway(index % 2, 0, 30, 40);
      gateway.hasRawTime = true;
      gateway.nodeBoundNs = LINK_BOUND_NS;
    }
    List<SimulatedGateway> gateways =
        market.gateways.stream().filter(each -> each.worker.workerId == 1).toList();
    market.runFor(6);
    gateways.forEach(each -> each.nodeErrorNs = jumpNs);
    market.runFor(0.3);
    for (int remainingBlockCount = blockCount; remainingBlockCount >= 0; remainingBlockCount--) {
      for (SimulatedGateway each : gateways) {
        each.nodeErrorNs = jumpNs * remainingBlockCount / blockCount;
        each.nodeBoundNs = LINK_BOUND_NS + each.nodeErrorNs;
      }
      market.runFor(0.05);
    }
    market.runFor(8);
    gateways.forEach(SimulatedGateway::clearStatistics);

    gateways.forEach(each -> each.nodeBoundNs = 480_000);
    market.runFor(0.3);
    return gateways;
  }
}
