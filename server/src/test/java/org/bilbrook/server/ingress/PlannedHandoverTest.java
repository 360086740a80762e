package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.HandoverSupport.STANDBY_DELAY_MS;
import static org.bilbrook.server.ingress.HandoverSupport.assertNoRefusal;
import static org.bilbrook.server.ingress.HandoverSupport.startTrading;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.bilbrook.protocol.DisconnectCode;
import org.junit.jupiter.api.Test;

/** Gateways leave a stopping ingress and return to it without a refusal. */
class PlannedHandoverTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @Test
  void drainsGatewaysWithoutDisconnectingThem() {
    startTrading(fixture, 4);
    drainWorker(0);

    assertNoRefusal(fixture, 15, "ingress1", "ingress1", "ingress1", "ingress1");
    assertEquals(
        List.of(
            "LOGGED_ON ingress ingress0 at ingress0:1", "LOGGED_ON ingress ingress1 at ingress1:1"),
        fixture.gateways.getFirst().stateChanges);
  }

  @Test
  void drainsGatewaysThatHaveNoStandbyConnectionYet() {
    fixture.startTrading(2, 2000);
    drainWorker(0);

    assertNoRefusal(fixture, 15, "ingress1", "ingress1");
  }

  @Test
  void servesGatewaysDuringDrainIfNoOtherIngressRuns() {
    fixture.workerNetworks[1].close();
    startTrading(fixture, 1);
    fixture.workers[0].requestDrain();
    fixture.runMilliseconds(500);
    RawGateway late = new RawGateway(fixture).logOn(5);

    assertEquals(DisconnectCode.UNAVAILABLE, late.disconnectCode);
    assertNoRefusal(fixture, 15, "ingress0");
  }

  @Test
  void returnsGatewaysToRestartedIngress() {
    startTrading(fixture, 12);
    drainWorker(0);
    fixture.startWorker(0);
    fixture.runUntil(() -> fixture.workers[0].getStatus().gatewayCount() == 6);

    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    assertEquals(6, fixture.workers[1].getStatus().gatewayCount());
  }

  @Test
  void returnsGatewayWhoseStandbyIsOnThirdIngress() {
    var threeIngresses = new OrderEntryFixture(3);
    startTrading(threeIngresses, 3);
    threeIngresses.workerNetworks[0].close();
    threeIngresses.runMilliseconds(2 * STANDBY_DELAY_MS);
    threeIngresses.workerNetworks[1].close();
    threeIngresses.startWorker(0);
    threeIngresses.startWorker(1);
    threeIngresses.runMilliseconds(10_000);

    assertNoRefusal(threeIngresses, 15, "ingress0", "ingress1", "ingress2");
  }

  @Test
  void refusesNothingWhenLeaderFailsDuringDrain() {
    startTrading(fixture, 4);
    fixture.workers[0].requestDrain();
    fixture.runMilliseconds(30);
    fixture.leader.crash();
    fixture.runMilliseconds(100);
    fixture.startNextLeader();
    fixture.runMilliseconds(200);

    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    assertEquals(0, fixture.workers[0].getStatus().gatewayCount());
  }

  private void drainWorker(int index) {
    fixture.runUntil(() -> fixture.workers[index].getStatus().gatewayCount() > 0);
    fixture.workers[index].requestDrain();
    fixture.runUntil(() -> fixture.workers[index].getStatus().gatewayCount() == 0);
    fixture.workerNetworks[index].close();
    fixture.runMilliseconds(100);
  }
}
