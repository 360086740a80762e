package org.bilbrook.server.ingress;

import static org.bilbrook.protocol.DisconnectCode.PROTOCOL_ERROR;
import static org.bilbrook.protocol.DisconnectCode.THROTTLED;
import static org.bilbrook.protocol.DisconnectCode.TIMEOUT;
import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bilbrook.protocol.DisconnectCode;
import org.junit.jupiter.api.Test;

/** Bad input gets an error that names the cause, and harms no other gateway. */
class MalformedInputTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(1);
  private int nextGatewayId = 10;

  @Test
  void acceptsFrameEncodedFromTheDocumentation() {
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    gateway.sendMessage(gateway.createFrame(0, 1024));
    fixture.runUntil(() -> gateway.outcomesMessageCount > 0);

    assertEquals(2, fixture.leader.readFeed().size());
  }

  @Test
  void namesTheDefectOfLogon() {
    assertLogonError(RawGateway.createLogon(0, 1).limit(5), "below the header length");
    assertLogonError(RawGateway.createLogon(0, 1).limit(20), "expected a whole block of 39");
    assertLogonError(RawGateway.createLogon(0, 1).limit(56), "text field extends beyond");
    assertLogonError(RawGateway.createLogon(0, 1).putShort(4, (short) 7), "schemaId is 7");
    assertLogonError(RawGateway.createLogon(0, 1).putShort(6, (short) 9), "format version 9");
    assertLogonError(RawGateway.createLogon(0, 1).putShort(2, (short) 2), "not Logon");
  }

  @Test
  void namesTheDefectOfFrame() {
    assertFrameError(it -> it.createFrame(1025), "payloadLength is 1025");
    assertFrameError(it -> it.createFrame(10).putShort(92, (short) 0x200a), "flags 0x2000");
    assertFrameError(it -> it.createFrame(10).limit(98), "1 orders take 16 bytes");
    assertFrameError(it -> it.createFrame(10).putShort(84, (short) 2), "ends before order 1 of 2");
    assertFrameError(it -> it.createFrame(10).putLong(8, 5), "is 5, expected 1");
    assertFrameError(it -> it.createFrame(10).putLong(16, 1), "1 has no outcome yet");
    assertFrameError(_ -> RawGateway.createLogon(0, 1), "expected a Frame");
  }

  @Test
  void namesTheDefectOfStandby() {
    assertLogonError(RawGateway.createStandby(0).limit(10), "expected a whole block of 6");
    assertLogonError(RawGateway.createStandby(0).limit(22), "text field extends beyond");
  }

  @Test
  void namesTheLimitOfOversizedLogon() {
    assertLogonError(
        RawGateway.createLogon(0, 1).limit(1025), "1025 exceeds the maximum message length 1024");
  }

  @Test
  void namesTheLimitOfOversizedFrame() {
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    int[] payloadLengths = new int[33];
    Arrays.fill(payloadLengths, 1024);
    gateway.sendMessage(gateway.createFrame(payloadLengths));
    assertDisconnected(gateway, PROTOCOL_ERROR, "34078 exceeds the maximum message length 32768");
    assertEquals(0, fixture.leader.readFeed().size());
  }

  @Test
  void disconnectsIdleConnections() {
    RawGateway anonymous = new RawGateway(fixture);
    RawGateway silent = new RawGateway(fixture).logOn(0);
    fixture.runMilliseconds(4900);
    assertFalse(anonymous.connection.isClosed() || silent.connection.isClosed());

    assertDisconnected(anonymous, TIMEOUT, "no logon within 5 s");
    assertDisconnected(silent, TIMEOUT, "sent no frame for 5 s");
  }

  @Test
  void closesOldestOfTooManyIdleConnectionsAndAcceptsLogon() {
    RawGateway oldest = new RawGateway(fixture);
    fixture.runMilliseconds(1);
    // One host alone would exceed its connection budget.
    List<RawGateway> others =
        Stream.iterate(0, index -> index + 1)
            .limit(4095)
            .map(index -> new RawGateway(fixture, "raw" + index % 8, "ingress0"))
            .toList();
    fixture.runMilliseconds(2);
    assertFalse(oldest.connection.isClosed());

    fixture.logOn(0);

    assertDisconnected(oldest, THROTTLED, "more than 4096 connections have not logged on");
    assertTrue(others.stream().noneMatch(gateway -> gateway.connection.isClosed()));
  }

  @Test
  void disconnectsGatewayThatStopsWithinFrame() {
    fixture.startTrading(1, 2000);
    RawGateway gateway = new RawGateway(fixture).logOn(1);
    fixture.runMilliseconds(50);
    // Only the first 50 bytes leave the sender before it is paused.
    fixture.simulation.setSocketBufferLength(50);
    gateway.sendMessage(gateway.createFrame(100));
    gateway.connection.flush();
    gateway.network.setPaused(true);
    fixture.simulation.setSocketBufferLength(256 * 1024);
    fixture.runMilliseconds(5100);
    gateway.network.setPaused(false);

    assertDisconnected(gateway, TIMEOUT, "sent no frame for 5 s");
    fixture.drainAndVerify();
    assertTrue(fixture.leader.readFeed().stream().allMatch(order -> order.gatewayId() == 0));
    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void keepsSessionOfGatewayThatConfirmsNoOutcome() {
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    for (int count = 0; count < 110; count++) {
      gateway.sendMessage(gateway.createFrame(8));
      fixture.runMilliseconds(100);
    }

    assertFalse(gateway.connection.isClosed());
    assertEquals(110, fixture.leader.readFeed().size());
  }

  @Test
  void throttlesLogonsAndShortFrames() {
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    for (int count = 0; count < 30_000; count++) {
      gateway.sendMessage(gateway.createFrame());
    }
    assertDisconnected(gateway, THROTTLED, "short frames a second");

    for (int count = 0; count < 11; count++) {
      gateway = new RawGateway(fixture).logOn(1);
    }
    assertDisconnected(gateway, THROTTLED, "gateway 1 of firm firm1 exceeds 4 logons a second");
  }

  @Test
  void limitsModelsCausedByAlternatingClockStatus() {
    int reportedBoundOffset = 64;
    fixture.startTrading(2, 1000);
    RawGateway gateway = new RawGateway(fixture).logOn(10);
    long initialCount = fixture.leader.countModels();
    Random random = fixture.simulation.getRandom();
    for (int millisecond = 0; millisecond < 4000; millisecond++) {
      long boundNs = random.nextBoolean() ? 50_000 : 1000 * MILLISECOND_NS;
      gateway.sendMessage(gateway.createFrame().putLong(reportedBoundOffset, boundNs));
      fixture.runMilliseconds(1);
    }

    assertFalse(gateway.connection.isClosed());
    long modelCount = fixture.leader.countModels() - initialCount;
    assertTrue(modelCount > 0 && modelCount <= 25, modelCount + " models in 4 s");
  }

  /** The fixture fails on any exception that escapes a parser or the worker. */
  @Test
  void survivesMutatedMessagesWhileOthersTrade() {
    fixture.startTrading(2, 1000);
    Random random = fixture.simulation.getRandom();
    for (int round = 0; round < 300; round++) {
      int gatewayId = 10 + round % 50;
      RawGateway anonymous = new RawGateway(fixture);
      anonymous.sendMessage(mutateMessage(RawGateway.createLogon(9, round), random));
      RawGateway gateway = new RawGateway(fixture).logOn(gatewayId);
      for (int count = 0; count < 20 && !gateway.connection.isClosed(); count++) {
        gateway.sendMessage(mutateMessage(gateway.createFrame(random.nextInt(9), 3), random));
        fixture.simulation.runFor(300_000);
      }
      anonymous.connection.close("end of round");
      gateway.connection.close("end of round");
      fixture.runMilliseconds(1);
    }
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
    assertTrue(fixture.gateways.getFirst().maxLatencyNs < 30 * MILLISECOND_NS);
  }

  @Test
  void survivesMutatedStandbyRequests() {
    Random random = fixture.simulation.getRandom();
    int errorCount = 0;
    for (int round = 0; round < 300; round++) {
      var gateway = new RawGateway(fixture);
      gateway.sendMessage(mutateMessage(RawGateway.createStandby(round % 50), random));
      fixture.runMilliseconds(2);
      errorCount += gateway.disconnectCode == PROTOCOL_ERROR ? 1 : 0;
      gateway.connection.close("end of round");
    }

    assertTrue(errorCount > 10, errorCount + " errors");
  }

  private static ByteBuffer mutateMessage(ByteBuffer message, Random random) {
    long[] extremes = {0, -1, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()};
    return switch (random.nextInt(12)) {
      case 0 -> message.limit(random.nextInt(message.limit()));
      case 1, 2, 3 -> message.put(random.nextInt(message.limit()), (byte) random.nextInt());
      // The 64-bit fields from offset 24 on are times, for which any value is well-formed.
      default -> {
        int offset = Math.min(24 + 8 * random.nextInt(6), message.limit() - 8);
        yield message.putLong(offset, extremes[random.nextInt(extremes.length)]);
      }
    };
  }

  private void assertLogonError(ByteBuffer message, String expectedText) {
    var gateway = new RawGateway(fixture);
    gateway.sendMessage(message);
    assertDisconnected(gateway, PROTOCOL_ERROR, expectedText);
  }

  private void assertFrameError(Function<RawGateway, ByteBuffer> message, String expectedText) {
    RawGateway gateway = new RawGateway(fixture).logOn(nextGatewayId++);
    gateway.sendMessage(message.apply(gateway));
    assertDisconnected(gateway, PROTOCOL_ERROR, expectedText);
  }

  private void assertDisconnected(RawGateway gateway, DisconnectCode code, String expectedText) {
    fixture.simulation.runUntil(gateway.connection::isClosed, 200 * MILLISECOND_NS);
    assertEquals(code, gateway.disconnectCode);
    assertTrue(gateway.disconnectReason.contains(expectedText), gateway.disconnectReason);
  }
}
