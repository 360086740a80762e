package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The bounds on the memory that gateways' sessions hold at an ingress. */
class SessionLimitsTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  @Test
  void keepsOnePendingSessionForEachGateway() {
    fixture.leader.setCommitting(false);
    List<RawGateway> gateways = new ArrayList<>();
    for (int instanceId = 1; instanceId <= 3; instanceId++) {
      gateways.add(new RawGateway(fixture));
      gateways.getLast().sendMessage(RawGateway.createLogon(0, instanceId));
      fixture.runMilliseconds(10);
    }

    assertEquals(
        List.of(true, true, false), gateways.stream().map(it -> it.connection.isClosed()).toList());
    fixture.leader.setCommitting(true);
    fixture.runUntil(() -> gateways.getLast().nextGatewaySequence > 0);
  }

  /** One of 384 workers may queue 256 KiB, far below the limit of one connection. */
  @Test
  void closesOnlyTheFirmWithMostUnreadRepliesAndDiscardsThem() {
    fixture.workerNetworks[0].close();
    fixture.startWorker(0, 384);
    fixture.startTrading(1, 1000);
    RawGateway heavy = new RawGateway(fixture).logOn(1);
    RawGateway light = new RawGateway(fixture).logOn(2);
    heavy.connection.setReadEnabled(false);
    light.connection.setReadEnabled(false);

    for (int count = 0; count < 400; count++) {
      heavy.sendMessage(heavy.createFrame(new int[1000]));
      light.sendMessage(light.createFrame(new int[350]));
      fixture.runMilliseconds(2);
    }
    heavy.connection.setReadEnabled(true);
    light.connection.setReadEnabled(true);
    fixture.runMilliseconds(50);

    assertTrue(heavy.connection.isClosed());
    assertNull(heavy.disconnectCode, "the queue was written instead of discarded");
    assertTrue(light.connection.isConnected());
    fixture.drainAndVerify();
    assertEquals(1, fixture.gateways.getFirst().stateChanges.size());
    assertEquals(0, fixture.countRefusals());
  }
}
