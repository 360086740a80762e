package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.protocol.DisconnectCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier client of a gateway never fences a later one. All durations are virtual. */
class LogonOrderTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsDelayedFirstLogonOfEarlierClient(boolean hasFailover) {
    var earlier = new RawGateway(fixture);
    fixture.runMilliseconds(10);
    SimulatedGateway later = fixture.logOn(0);
    if (hasFailover) {
      fixture.leader.crash();
      fixture.startNextLeader();
    }
    earlier.sendMessage(RawGateway.createLogon(0, 7));
    fixture.runMilliseconds(1000);

    assertTrue(later.isLoggedOn(), later.stateChanges.toString());
    assertEquals(DisconnectCode.UNAVAILABLE, earlier.disconnectCode);
  }

  @Test
  void rejectsDelayedFirstLogonOnOlderStandbyConnection() {
    var standby = new RawGateway(fixture);
    standby.sendMessage(RawGateway.createStandby(0));
    fixture.runMilliseconds(10);
    RawGateway active = new RawGateway(fixture).logOn(0);
    standby.logOn(0);
    fixture.runMilliseconds(10);

    assertNull(active.disconnectCode);
    assertEquals(DisconnectCode.UNAVAILABLE, standby.disconnectCode);
  }
}
