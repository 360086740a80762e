package org.bilbrook.server.ingress;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.DatagramCipher;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.DatagramSender;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;

/**
 * A connection that encodes messages from the tables of docs/reference/gateway-protocol.md, not the
 * schema.
 */
final class RawGateway implements ConnectionHandler {
  private static final short VERSION = 3;

  final SimulatedNetwork network;
  final Connection connection;
  final Map<Long, String> outcomes = new TreeMap<>();
  long nextGatewaySequence;
  boolean canSkip;
  int outcomesMessageCount;
  int messageCount;
  int moveCount;
  int storedOutcomesCount;
  long clockErrorNs;
  long reportedBoundNs = 50_000;
  DisconnectCode disconnectCode;
  String disconnectReason;
  private final OrderEntryFixture fixture;
  int gatewayId;
  private DatagramCipher cipher;
  private long datagramNumber;
  private long echoNs;
  private long echoReceiveTimeNs;

  RawGateway(OrderEntryFixture fixture) {
    this(fixture, "ingress0");
  }

  RawGateway(OrderEntryFixture fixture, String ingressHost) {
    this(fixture, "raw", ingressHost);
  }

  RawGateway(OrderEntryFixture fixture, String host, String ingressHost) {
    this.fixture = fixture;
    network = fixture.simulation.createAnonymousNetwork(host);
    connection =
        network.connect(OrderEntryFixture.createAddress(ingressHost), Security.PLAIN, this);
  }

  static ByteBuffer createLogon(int gatewayId, long instanceId) {
    ByteBuffer message = startMessage(39, 1).putLong(instanceId).putLong(1);
    message.putShort((short) gatewayId).put((byte) 0).put((byte) 0).putLong(0);
    message.putShort(VERSION).putLong(0).put((byte) 0);
    return appendTexts(message, "firm" + gatewayId, OrderEntryFixture.TOKEN, "");
  }

  /** Returns a request at the gateway's preferred worker. */
  static ByteBuffer createStandby(int gatewayId) {
    return appendTexts(
        startMessage(6, 3)
            .putShort((short) gatewayId)
            .put((byte) 0)
            .put((byte) 1)
            .putShort(VERSION),
        "firm" + gatewayId,
        OrderEntryFixture.TOKEN);
  }

  static ByteBuffer createOutcomeRequest(long firstSequence, long endSequence) {
    return startMessage(16, 4).putLong(firstSequence).putLong(endSequence).flip();
  }

  private static ByteBuffer appendTexts(ByteBuffer message, String... texts) {
    for (String text : texts) {
      message.putShort((short) text.length()).put(text.getBytes(StandardCharsets.UTF_8));
    }
    return message.flip();
  }

  /** Returns the next frame, with one order for each of {@code payloadLengths}. */
  ByteBuffer createFrame(int... payloadLengths) {
    long readingNs = fixture.marketClock.getTimeNs() + clockErrorNs;
    long monotonicNs = fixture.simulation.getTimeNs();
    ByteBuffer message = startMessage(80, 2).putLong(nextGatewaySequence).putLong(0);
    message.putLong(readingNs).putLong(readingNs).putLong(monotonicNs).putLong(echoNs);
    message.putLong(monotonicNs - echoReceiveTimeNs).putLong(reportedBoundNs).putInt(0);
    message.putLong(Long.MIN_VALUE);
    message.putShort((short) payloadLengths.length).putShort((short) 1);
    for (int payloadLength : payloadLengths) {
      message.putInt(0).putShort((short) payloadLength).put(new byte[payloadLength]);
    }
    nextGatewaySequence += payloadLengths.length;
    return message.flip();
  }

  RawGateway logOn(int gatewayId) {
    this.gatewayId = gatewayId;
    sendMessage(createLogon(gatewayId, fixture.simulation.getRandom().nextLong()));
    fixture.runUntil(
        () -> nextGatewaySequence > 0 || disconnectCode != null || connection.isClosed());
    return this;
  }

  /** Sends a logon of one fixed client instance, without waiting for the reply. */
  RawGateway sendLogon(int gatewayId, int attempt) {
    this.gatewayId = gatewayId;
    sendMessage(
        createLogon(gatewayId, 77).putLong(16, attempt).put(26, (byte) (attempt > 1 ? 1 : 0)));
    return this;
  }

  void sendMessage(ByteBuffer message) {
    connection.send(new UnsafeBuffer(message), 0, message.limit());
  }

  /** Returns the session's next datagram. */
  byte[] encryptDatagram(byte[] message) {
    var datagram = new UnsafeBuffer(new byte[message.length + DatagramCipher.OVERHEAD_LENGTH]);
    datagram.putBytes(DatagramCipher.HEADER_LENGTH, message);
    cipher.encryptDatagram(datagram, ++datagramNumber, message.length);
    return datagram.byteArray();
  }

  void sendDatagram(byte[] datagram) {
    ((DatagramSender) connection).sendDatagram(new UnsafeBuffer(datagram), datagram.length);
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    messageCount++;
    switch (buffer.getShort(offset + 2)) {
      case 10 -> {
        nextGatewaySequence = buffer.getLong(offset + 8);
        canSkip = buffer.getByte(offset + 53) == 1;
        byte[] key = new byte[16];
        buffer.getBytes(offset + 36, key);
        cipher = new DatagramCipher(gatewayId, buffer.getInt(offset + 32), key);
      }
      case 11 -> {
        echoNs = buffer.getLong(offset + 8);
        echoReceiveTimeNs = receiveTimeNs;
      }
      case 12 -> {
        outcomesMessageCount++;
        var block = new OutcomeBlock();
        for (int position = offset + 8; position < offset + length; position += block.getLength()) {
          block.wrap(buffer, position);
          for (int index = 0; index < Math.min(block.getCount(), 1000); index++) {
            outcomes.put(
                block.getFirstGatewaySequence() + index,
                block.isRefusal() ? block.getRefusalReason().name() : "ACKNOWLEDGED");
          }
        }
      }
      case 14, 16, 18, 19, 20 -> {}
      case 15 -> moveCount++;
      case 17 -> storedOutcomesCount++;
      default -> {
        disconnectCode = DisconnectCode.fromCode(buffer.getByte(offset + 8));
        disconnectReason = buffer.getStringWithoutLengthUtf8(offset + 11, length - 11);
      }
    }
  }

  private static ByteBuffer startMessage(int blockLength, int templateId) {
    ByteBuffer message = ByteBuffer.allocate(40_000).order(ByteOrder.LITTLE_ENDIAN);
    message.putShort((short) blockLength).putShort((short) templateId);
    return message.putShort((short) 2).putShort(VERSION);
  }
}
