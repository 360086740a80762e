package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.PUBLISHER_ID;
import static org.bilbrook.server.ingress.OrderEntryFixture.TOKEN;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standby publishers use none of the live publisher's logons or slots at a worker. */
class StandbyPublisherTest {
  private static final int RETRY_INTERVAL_MS = 250;
  private static final int STANDBY_IS_PUBLISHER_OFFSET = 10;
  private static final int LOGON_IS_PUBLISHER_OFFSET = 27;
  private static final int LOGON_IS_CONDITIONAL_OFFSET = 46;

  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  @ParameterizedTest
  @ValueSource(ints = {2, 6, 30})
  void livePublisherReconnectsAtOnceBesideStandbys(int standbyCount) {
    SimulatedGateway live = fixture.logOn(PUBLISHER_ID, GatewaySettings::asStandbyPublisher);
    for (int round = 0; round < 16; round++) {
      List<SimulatedGateway> standbys = new ArrayList<>();
      for (int index = 0; index < standbyCount; index++) {
        standbys.add(startStandby());
        fixture.runMilliseconds(RETRY_INTERVAL_MS / standbyCount);
      }
      if (standbyCount <= 6) {
        standbys.forEach(it -> assertEquals(GatewayState.OCCUPIED, it.client.getState()));
      }
      standbys.forEach(it -> it.network.close());
    }

    assertImmediateReconnection(live);
  }

  /** A client of 0.4.0 marks only its Logon as conditional, and not the Standby before it. */
  @Test
  void livePublisherReconnectsAtOnceBesideUnmarkedStandbys() {
    SimulatedGateway live = fixture.logOn(PUBLISHER_ID, GatewaySettings::asPublisher);
    for (int instanceId = 1; instanceId <= 40; instanceId++) {
      var standby = new RawGateway(fixture);
      standby.sendMessage(
          RawGateway.createStandby(PUBLISHER_ID).put(STANDBY_IS_PUBLISHER_OFFSET, (byte) 1));
      standby.sendMessage(
          RawGateway.createLogon(PUBLISHER_ID, instanceId)
              .put(LOGON_IS_PUBLISHER_OFFSET, (byte) 1)
              .put(LOGON_IS_CONDITIONAL_OFFSET, (byte) 1));
      fixture.runMilliseconds(10);
    }

    assertImmediateReconnection(live);
  }

  @Test
  void standbyReplacesNeitherStandbyConnectionNorPendingLogonOfLivePublisher() {
    fixture.leader.pause();
    var connection = new RawGateway(fixture);
    connection.sendMessage(
        RawGateway.createStandby(PUBLISHER_ID).put(STANDBY_IS_PUBLISHER_OFFSET, (byte) 1));
    var logon = new RawGateway(fixture);
    logon.sendMessage(
        RawGateway.createLogon(PUBLISHER_ID, 77).put(LOGON_IS_PUBLISHER_OFFSET, (byte) 1));
    fixture.runMilliseconds(10);
    startStandby();
    fixture.runMilliseconds(20);

    assertNull(connection.disconnectCode);
    assertNull(logon.disconnectCode);
  }

  private SimulatedGateway startStandby() {
    return fixture.startGateway(
        fixture.createSettings("firm" + PUBLISHER_ID, TOKEN, PUBLISHER_ID).asStandbyPublisher());
  }

  private void assertImmediateReconnection(SimulatedGateway live) {
    for (int resetCount = 0; resetCount < 3; resetCount++) {
      fixture.simulation.resetConnections("gateway0");
      fixture.runUntil(() -> !live.isLoggedOn());
      fixture.runUntil(() -> live.isLoggedOn() || live.client.getState().isFinal());
      assertTrue(live.isLoggedOn(), live.stateChanges::toString);
      assertFalse(live.client.getLastFailure().contains("THROTTLED"), live.client::getLastFailure);
    }
  }
}
