package org.bilbrook.server.ingress;

import static org.bilbrook.protocol.DisconnectCode.PROTOCOL_ERROR;
import static org.bilbrook.transport.ParserFuzzer.mutateInput;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Fuzzes datagrams outside and inside their encryption. The fixture fails on any exception. */
class MalformedDatagramTest {
  private static final byte[] CONFIRMATION_REQUEST = {};

  private final OrderEntryFixture fixture =
      new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(100_000, 384L << 20, true));
  private final Random random = fixture.simulation.getRandom();

  @Test
  void neverRepliesToUnauthenticatedDatagram() {
    assertRepliesOnlyToAuthenticDatagrams(new RawGateway(fixture).logOn(0));
    assertRepliesOnlyToAuthenticDatagrams(new RawGateway(fixture).logOn(1));
  }

  private void assertRepliesOnlyToAuthenticDatagrams(RawGateway gateway) {
    // All rounds fit the 5 s for which a session may send no frame.
    for (int round = 0; round < 25; round++) {
      byte[] authentic = gateway.encryptDatagram(CONFIRMATION_REQUEST);

      assertEquals(0, countReplies(gateway, createMutations(authentic)));
      assertNotEquals(0, countReplies(gateway, List.of(authentic)));
      assertEquals(0, countReplies(gateway, List.of(authentic)));
    }
  }

  @Test
  void admitsNoOrderOfUnauthenticatedDatagram() {
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    byte[] authentic = gateway.encryptDatagram(copyBytes(gateway.createFrame(8, 8)));
    for (int round = 0; round < 50; round++) {
      assertEquals(0, countReplies(gateway, createMutations(authentic)));
    }
    assertEquals(0, gateway.outcomesMessageCount);

    gateway.sendDatagram(authentic);
    fixture.runUntil(() -> gateway.outcomesMessageCount == 1);
  }

  @Test
  void ignoresDatagramsOfEarlierSessionAndOfOtherGateway() {
    int gatewayIdOffset = 2;
    int tokenOffset = 4;
    byte[] earlier = new RawGateway(fixture).logOn(0).encryptDatagram(CONFIRMATION_REQUEST);
    byte[] foreign = new RawGateway(fixture).logOn(1).encryptDatagram(CONFIRMATION_REQUEST);
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    byte[] authentic = gateway.encryptDatagram(CONFIRMATION_REQUEST);
    foreign[gatewayIdOffset] = 0;
    assertEquals(0, countReplies(gateway, List.of(earlier, foreign)));

    // The token is not encrypted, so an observer of the path knows it.
    System.arraycopy(authentic, tokenOffset, earlier, tokenOffset, Integer.BYTES);
    System.arraycopy(authentic, tokenOffset, foreign, tokenOffset, Integer.BYTES);

    assertEquals(0, countReplies(gateway, List.of(earlier, foreign)));
    assertNotEquals(0, countReplies(gateway, List.of(authentic)));
  }

  @Test
  void survivesMutatedFramesInAuthenticDatagramsWhileOthersTrade() {
    fixture.startTrading(2, 1000);
    int errorCount = 0;
    for (int round = 0; round < 500; round++) {
      RawGateway gateway = new RawGateway(fixture).logOn(10 + round % 50);
      for (int count = 0; count < 20 && !gateway.connection.isClosed(); count++) {
        byte[] frame = copyBytes(gateway.createFrame(random.nextInt(9), 3));
        gateway.sendDatagram(gateway.encryptDatagram(mutateInput(frame, random)));
        // The original overlaps whatever the worker has accepted of the mutation.
        gateway.sendDatagram(gateway.encryptDatagram(frame));
        fixture.simulation.runFor(300_000);
      }
      if (gateway.connection.isClosed()) {
        assertEquals(PROTOCOL_ERROR, gateway.disconnectCode, gateway.disconnectReason);
        errorCount++;
      }
      gateway.connection.close("end of round");
    }
    fixture.drainAndVerify();

    assertTrue(errorCount > 250, errorCount + " errors");
    assertTrue(fixture.leader.readFeed().stream().anyMatch(order -> order.gatewayId() >= 10));
    assertEquals(0, fixture.countRefusals());
  }

  private static byte[] copyBytes(ByteBuffer message) {
    byte[] bytes = new byte[message.limit()];
    message.get(bytes);
    return bytes;
  }

  /** Returns fewer datagrams than the simulated socket holds. */
  private List<byte[]> createMutations(byte[] datagram) {
    return Stream.generate(() -> mutateInput(datagram, random))
        .filter(mutation -> !Arrays.equals(mutation, datagram))
        .limit(200)
        .toList();
  }

  /** Sends {@code datagrams} just after a heartbeat, so that any message soon after is a reply. */
  private int countReplies(RawGateway gateway, List<byte[]> datagrams) {
    int initialCount = gateway.messageCount;
    fixture.runUntil(() -> gateway.messageCount > initialCount);
    int countAtHeartbeat = gateway.messageCount;
    datagrams.forEach(gateway::sendDatagram);
    fixture.runMilliseconds(10);
    assertFalse(gateway.connection.isClosed());
    return gateway.messageCount - countAtHeartbeat;
  }
}
