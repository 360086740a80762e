package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.TOKEN;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.transport.Security;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateway 0 starts each test with {@link #ORDER_COUNT} unconfirmed outcomes. */
class PartialConfirmationTest {
  private static final int ORDER_COUNT = 4000;
  private static final int BLOCK_ORDER_COUNT = 100;
  private static final int CONFIRMED_SEQUENCE = 2000;

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);
  private SimulatedGateway gateway;

  @BeforeEach
  void submitUnconfirmedOrders() {
    gateway = startGateway(0);
    fixture.runMilliseconds(100);
    for (int count = 1; count <= ORDER_COUNT; count++) {
      gateway.submitOrder(0);
      if (count % BLOCK_ORDER_COUNT == 0) {
        fixture.runUntil(gateway::isDrained);
      }
    }
    assertEquals(ORDER_COUNT, gateway.sequencesByGatewaySequence.size());
  }

  @Test
  void keepsSessionWhileConfirmationIsSlowOrStopped() {
    for (int second = 0; second < 16; second++) {
      gateway.confirmationLimit += BLOCK_ORDER_COUNT;
      fixture.runMilliseconds(1000);
    }
    fixture.runMilliseconds(12_000);

    assertEquals(1, gateway.stateChanges.size(), gateway.stateChanges::toString);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsOnlyOutcomesAfterPartialConfirmation(boolean hasFailover) {
    gateway.confirmationLimit = CONFIRMED_SEQUENCE;
    fixture.runMilliseconds(200);
    gateway.network.close();
    fixture.runMilliseconds(200);
    if (hasFailover) {
      fixture.leader.crash();
      fixture.startNextLeader();
      fixture.runMilliseconds(1000);
    }

    SimulatedGateway successor = startGateway(1);
    fixture.runMilliseconds(200);

    var outcomes = successor.sequencesByGatewaySequence;
    assertEquals(CONFIRMED_SEQUENCE + 1, Collections.min(outcomes.keySet()));
    assertEquals(ORDER_COUNT - CONFIRMED_SEQUENCE, outcomes.size());
    fixture.drainAndVerify();
  }

  /** The successor's logon has already announced the first outcome that it will receive. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ignoresPartialConfirmationOfReplacedClient(int workerIndex) {
    gateway.confirmationLimit = CONFIRMED_SEQUENCE;
    fixture.runMilliseconds(200);
    SimulatedGateway successor = startGateway(workerIndex);
    fixture.runMilliseconds(200);
    successor.network.close();
    fixture.runMilliseconds(200);

    SimulatedGateway nextSuccessor = startGateway(workerIndex);
    fixture.runMilliseconds(200);

    assertEquals(ORDER_COUNT, successor.sequencesByGatewaySequence.size());
    assertEquals(ORDER_COUNT, nextSuccessor.sequencesByGatewaySequence.size());
  }

  @Test
  void ignoresLateConfirmationOfReplacedClientWhileGatewayHasNoSession() {
    gateway.confirmationLimit = CONFIRMED_SEQUENCE;
    fixture.runMilliseconds(200);
    fixture.workerNetworks[0].setPaused(true);
    gateway.network.close();
    startGateway(1).network.close();
    fixture.workerNetworks[1].close();
    fixture.runMilliseconds(500);
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(1000);

    assertEveryOutcomeIsResent();
  }

  /** The worker reports a confirmation of 400 outcomes, but the leader logs no record for it. */
  @Test
  void orderOfSuccessorLogsNoConfirmationOfPredecessor() {
    gateway.confirmationLimit = 400;
    fixture.runMilliseconds(200);
    gateway.network.close();
    fixture.runMilliseconds(200);
    SimulatedGateway successor = startGateway(0);
    successor.submitOrder(0);
    fixture.runUntil(successor::isDrained);
    successor.network.close();

    assertEveryOutcomeIsResent();
  }

  private void assertEveryOutcomeIsResent() {
    SimulatedGateway client = startGateway(0);
    fixture.runMilliseconds(200);
    assertEquals(1, Collections.min(client.sequencesByGatewaySequence.keySet()));
  }

  /** Logs on a client of gateway 0 that confirms nothing, at worker {@code workerIndex}. */
  private SimulatedGateway startGateway(int workerIndex) {
    var endpoints = fixture.createSettings("firm0", TOKEN, workerIndex).ingresses();
    SimulatedGateway client =
        fixture.startGateway(
            GatewaySettings.create("firm0", TOKEN, 0, endpoints, _ -> Security.PLAIN));
    client.confirmationLimit = 0;
    fixture.runUntil(client::isLoggedOn);
    return client;
  }
}
