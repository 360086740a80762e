package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's monotonic clock jumps, so that it has no market time for a while. */
class LostMarketTimeTest {
  private ScriptedRun run;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    run = new ScriptedRun(directory);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3, 3})
  void ingressSendsItsGatewaysElsewhere(long stepMs) {
    stepIngressClock(stepMs);
    run.runForMs(3000);

    for (GatewayHost gateway : run.cluster.gateways) {
      assertNotEquals(RefusalReason.CLOCK_OUT_OF_RANGE, gateway.getLastRefusalReason());
    }
    run.assertTrading();
    run.assertPromisesKept();
  }

  @Test
  void flagsNoClockBeforeIngressDetectsItsJump() {
    stepIngressClock(-3);
    run.runForMs(200);

    for (GatewayHost gateway : run.cluster.gateways) {
      assertFalse(gateway.wasClockFaulted(), gateway.describeState());
    }
  }

  @Test
  @ExpectedFailure("journal/bug-good-clocks-refused-as-out-of-range.md")
  void refusesNoClockBeforeIngressDetectsLargeJump() {
    stepIngressClock(-50);
    run.runForMs(200);

    for (GatewayHost gateway : run.cluster.gateways) {
      assertFalse(gateway.wasClockFaulted(), gateway.describeState());
    }
  }

  @Test
  void leaderWhoseClockMustStandStillTransfersLeadership() {
    run.findLeader().stepMonotonicClock(60_000 * MILLISECOND_NS);
    run.runForMs(3000);

    run.assertTrading();
  }

  @ParameterizedTest
  @ValueSource(longs = {50, 60_000})
  void leaderAcknowledgesNothingByJumpedClock(long stepMs) {
    long lastSequence = run.cluster.checker.getLastSequence();
    run.findLeader().stepMonotonicClock(stepMs * MILLISECOND_NS);
    // Earlier acknowledgements are still in transit.
    run.runForMs(1);
    List<Long> acknowledgedTimesNs = listAcknowledgedTimesNs();
    // No successor ends its hold-off within this time.
    run.runForMs(29);

    assertTrue(run.cluster.checker.getLastSequence() > lastSequence, "no order was committed");
    assertEquals(acknowledgedTimesNs, listAcknowledgedTimesNs());
    run.runForMs(3000);
    run.assertTrading();
  }

  @Test
  @ExpectedFailure("journal/bug-leader-clock-jump.md")
  void nothingPrecedesReleaseTimeFromJumpedClock() {
    run.findLeader().stepMonotonicClock(2000 * MILLISECOND_NS);
    run.runForMs(1000);

    run.assertPromisesKept();
  }

  private List<Long> listAcknowledgedTimesNs() {
    return run.cluster.gateways.stream().map(GatewayHost::getLastAcknowledgedTrueTimeNs).toList();
  }

  private void stepIngressClock(long stepMs) {
    run.cluster.services.stream()
        .filter(node -> node.name.equals("ingress-1"))
        .forEach(node -> node.stepMonotonicClock(stepMs * MILLISECOND_NS));
  }
}
