package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gateway 0 has cancel on disconnect, and gateway 1 does not. All durations are virtual. */
class SessionEndTest {
  private static final int AFTER_TIMEOUT_MS = 1500;

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @BeforeEach
  void startTrading() {
    fixture.enableCancelOnDisconnect(0);
    fixture.startTrading(2, 1000);
  }

  @Test
  void publishesEndAfterLastOrderOnlyForFirmThatAsked() {
    fixture.gateways.forEach(gateway -> gateway.network.close());
    fixture.runMilliseconds(900);
    assertEquals("orders", describeFeed(0));

    fixture.runMilliseconds(200);

    assertEquals("orders end", describeFeed(0));
    assertEquals("orders", describeFeed(1));
  }

  @Test
  void publishesEndBetweenOrdersOfTwoClients() {
    fixture.logOn(0).setOrderRate(1000);
    fixture.runMilliseconds(AFTER_TIMEOUT_MS);

    assertEquals("orders end orders", describeFeed(0));
  }

  @Test
  void publishesNoEndForGatewayThatLeavesKilledIngress() {
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(AFTER_TIMEOUT_MS);
    fixture.drainAndVerify();

    assertEquals("orders", describeFeed(0));
    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void publishesEndOfGatewayThatFailsWithItsIngress() {
    fixture.workerNetworks[0].close();
    fixture.gateways.getFirst().network.close();
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    assertEquals("orders end", describeFeed(0));
  }

  @Test
  void publishesEndOnceAcrossLeaderFailures() {
    fixture.gateways.getFirst().network.close();
    fixture.runMilliseconds(500);
    for (int failureIndex = 0; failureIndex < 2; failureIndex++) {
      fixture.leader.crash();
      fixture.startNextLeader();
      fixture.runMilliseconds(AFTER_TIMEOUT_MS);

      assertEquals("orders end", describeFeed(0));
    }
  }

  /** Returns the gateway's records, with one word for each run of orders. */
  private String describeFeed(int gatewayId) {
    return fixture.leader.readFeed().stream()
        .filter(record -> record.gatewayId() == gatewayId)
        .map(record -> record.declaredBoundNs() < 0 ? "end " : "o")
        .collect(Collectors.joining())
        .replaceAll("o+", "orders ")
        .strip();
  }
}
