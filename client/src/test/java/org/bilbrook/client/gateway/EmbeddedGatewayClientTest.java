package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedEncoder;
import org.bilbrook.protocol.sbe.gateway.LogonDecoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.OutcomesEncoder;
import org.bilbrook.protocol.sbe.gateway.StandbyDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.Test;

/** The client against a scripted ingress. The server module tests it against the real one. */
class EmbeddedGatewayClientTest implements GatewayListener, ConnectionHandler {
  private static final long TIMEOUT_NS = 10_000_000_000L;

  private final Simulation simulation = new Simulation(1);
  private final UnsafeBuffer message = new UnsafeBuffer(new byte[2048]);
  private final List<Long> outcomes = new ArrayList<>();
  private final EmbeddedGatewayClient client;
  private Connection ingress;
  private long loggedNextSequence = 1;
  private long epoch = 1;

  EmbeddedGatewayClientTest() {
    simulation
        .createNetwork("backup")
        .listen(InetSocketAddress.createUnresolved("backup", 1), Security.PLAIN, ignored -> this);
    var endpoints =
        List.of(new Endpoint("down", "a", "down", 1), new Endpoint("backup", "b", "backup", 1));
    SimulatedNetwork network = simulation.createAnonymousNetwork("gateway");
    client =
        new EmbeddedGatewayClient(
            GatewaySettings.create("acme", "token", 7, endpoints, ignored -> Security.PLAIN),
            network,
            this,
            simulation.getRandom());
    simulation.addAgent(network, client);
  }

  @Test
  void acceptsOrdersOnlyBetweenFirstLogonAndClose() {
    assertEquals(EmbeddedGatewayClient.NOT_LOGGED_ON, client.submit(message, 0, 1));
    awaitLogon();
    assertEquals("backup", client.getIngressName());
    assertEquals(1, client.submit(message, 0, 1024));
    assertThrows(IllegalArgumentException.class, () -> client.submit(message, 0, 1025));

    client.close();
    assertEquals(EmbeddedGatewayClient.CLOSED, client.submit(message, 0, 1));
  }

  @Test
  void deliversRepeatedOutcomesOnce() {
    submitOrders(3);
    ingress.send(message, 0, encodeRefusals(1, 2));
    ingress.send(message, 0, encodeRefusals(1, 3));
    simulation.runUntil(() -> client.getOutstandingCount() == 0, TIMEOUT_NS);

    assertEquals(List.of(1L, 2L, 3L), outcomes);
  }

  @Test
  void reconnectsAfterGapInOutcomes() {
    submitOrders(3);
    ingress.send(message, 0, encodeRefusals(2, 1));
    simulation.runUntil(() -> client.getState() == GatewayState.CONNECTING, TIMEOUT_NS);

    assertTrue(client.getLastFailure().contains("do not continue"), client.getLastFailure());
    assertEquals(List.of(), outcomes);
  }

  @Test
  void stopsIfLogHasAnotherEpoch() {
    awaitLogon();
    epoch++;
    ingress.close("the log was restored");
    simulation.runUntil(() -> client.getState() == GatewayState.REJECTED, TIMEOUT_NS);
    assertEquals(1, client.getEpoch());
  }

  @Test
  void stopsIfLogLacksOrdersWithOutcomes() {
    submitOrders(2);
    ingress.send(message, 0, encodeRefusals(1, 2));
    ingress.closeAfterFlush("the cluster was recreated");

    simulation.runUntil(() -> client.getState() == GatewayState.REJECTED, TIMEOUT_NS);
    assertEquals(List.of(1L, 2L), outcomes);
  }

  @Test
  void rejectsMutatedMessagesWithFormatException() {
    Random random = simulation.getRandom();
    for (int round = 0; round < 300; round++) {
      submitOrders(2);
      int length = encodeRefusals(loggedNextSequence, 2);
      message.putByte(random.nextInt(length), (byte) random.nextInt());
      ingress.send(message, 0, random.nextInt(4) == 0 ? random.nextInt(length) : length);
      simulation.runFor(1_000_000);
      loggedNextSequence = client.getNextGatewaySequence() - client.getOutstandingCount();
      ingress.close("end of round");
      simulation.runFor(1_000_000);
    }

    assertTrue(simulation.getHandlerErrors().size() > 50);
    simulation.getHandlerErrors().forEach(error -> assertInstanceOf(FormatException.class, error));
    assertEquals(outcomes.size(), outcomes.stream().distinct().count());
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {
    outcomes.add(gatewaySequence);
  }

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    outcomes.add(gatewaySequence);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    if (GatewayMessages.readTemplateId(buffer, offset, length) == LogonDecoder.TEMPLATE_ID) {
      ingress = connection;
      LogonAcceptedEncoder reply =
          new LogonAcceptedEncoder()
              .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
              .nextGatewaySequence(loggedNextSequence)
              .firstUnconfirmedGatewaySequence(loggedNextSequence)
              .epoch(epoch);
      connection.send(message, 0, reply.limit());
    } else if (GatewayMessages.readTemplateId(buffer, offset, length)
        == StandbyDecoder.TEMPLATE_ID) {
      new ScriptedIngress().onMessage(connection, buffer, offset, length, receiveTimeNs);
    }
  }

  private void awaitLogon() {
    simulation.runUntil(() -> client.getState() == GatewayState.LOGGED_ON, TIMEOUT_NS);
  }

  private void submitOrders(int count) {
    awaitLogon();
    for (int index = 0; index < count; index++) {
      client.submit(message, 0, 1);
    }
  }

  private int encodeRefusals(long firstSequence, int count) {
    int offset =
        new OutcomesEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder()).limit();
    return offset
        + OutcomeBlock.writeRefusals(
            message, offset, 7, firstSequence, count, 0, RefusalReason.WINDOW_CLOSED);
  }
}
