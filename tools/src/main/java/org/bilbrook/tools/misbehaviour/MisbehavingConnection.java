package org.bilbrook.tools.misbehaviour;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.sbe.gateway.DisconnectDecoder;
import org.bilbrook.protocol.sbe.gateway.FrameEncoder;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.gateway.LogonEncoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.OutcomesDecoder;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.tools.scenario.Misbehaviour.Kind;
import org.bilbrook.transport.Connection;

/**
 * One connection of a misbehaving client. It uses a blocking socket, because the transport cannot
 * send an incomplete message.
 */
final class MisbehavingConnection {
  /** Above every time limit of the gateway protocol. */
  private static final int RESPONSE_TIMEOUT_MS = 30_000;

  private static final int PREFIX_LENGTH = Connection.FRAME_HEADER_LENGTH;
  private static final int BACKLOG_FRAME_COUNT = 25;
  private static final int ORDERS_PER_FRAME = 400;
  private static final int PAYLOAD_LENGTH = 32;
  private static final long REPORTED_BOUND_NS = 50_000;

  /** Every such order is refused, so the feed holds only orders that the checker knows. */
  private static final long BACKLOG_AGE_NS = 60_000_000_000L;

  private final Kind kind;
  private final Credentials credentials;
  private final MessageHeaderDecoder header = new MessageHeaderDecoder();
  private final Probe probe = new Probe();
  private long echoNs;
  private long echoReceiveTimeNs;

  MisbehavingConnection(Kind kind, Credentials credentials) {
    this.kind = kind;
    this.credentials = credentials;
  }

  /** Connects to {@code endpoint}, misbehaves, and returns a description of the response. */
  String runConnection(Endpoint endpoint, SSLSocketFactory tlsFactory, byte[] clientHello) {
    try (var socket = new Socket(endpoint.host(), endpoint.port(), getSourceAddress(), 0)) {
      socket.setSoTimeout(RESPONSE_TIMEOUT_MS);
      socket.setTcpNoDelay(true);
      if (kind == Kind.IDLE_TCP) {
        return readResponse(socket);
      }
      if (kind == Kind.REPLAYED_HELLO) {
        socket.getOutputStream().write(clientHello);
        return socket.getInputStream().read() < 0 ? "closed" : "answered";
      }
      var tlsSocket =
          (SSLSocket) tlsFactory.createSocket(socket, endpoint.host(), endpoint.port(), true);
      tlsSocket.startHandshake();
      if (kind != Kind.IDLE_TLS) {
        sendLogon(tlsSocket);
      }
      return readResponse(tlsSocket);
    } catch (SocketTimeoutException e) {
      return "no response";
    } catch (IOException e) {
      return "closed";
    }
  }

  /** Each misbehaving firm has its own loopback address, as it would have its own host. */
  private InetAddress getSourceAddress() throws IOException {
    return InetAddress.getByName("127.0.1." + (1 + List.of(Kind.values()).indexOf(kind)));
  }

  private String readResponse(Socket socket) throws IOException {
    long firstGatewaySequence = Long.MAX_VALUE;
    while (true) {
      InputStream input = socket.getInputStream();
      int length = readBytes(input, PREFIX_LENGTH).getInt(0, LITTLE_ENDIAN);
      UnsafeBuffer message = readBytes(input, length);
      switch (header.wrap(message, 0).templateId()) {
        case StatusDecoder.TEMPLATE_ID -> {
          echoNs = new StatusDecoder().wrapAndApplyHeader(message, 0, header).marketTimeNs();
          echoReceiveTimeNs = System.nanoTime();
        }
        case LogonAcceptedDecoder.TEMPLATE_ID -> {
          firstGatewaySequence =
              new LogonAcceptedDecoder()
                  .wrapAndApplyHeader(message, 0, header)
                  .nextGatewaySequence();
          sendFrames(socket, firstGatewaySequence);
        }
        case OutcomesDecoder.TEMPLATE_ID -> {
          // Earlier outcomes belong to the previous connection.
          OutcomeBlock block = new OutcomeBlock().wrap(message, GatewayMessages.HEADER_LENGTH);
          if (block.getNextGatewaySequence() > firstGatewaySequence) {
            return block.isRefusal() ? block.getRefusalReason().name() : "acknowledged";
          }
        }
        case DisconnectDecoder.TEMPLATE_ID -> {
          short code = new DisconnectDecoder().wrapAndApplyHeader(message, 0, header).code();
          return DisconnectCode.fromCode(code).name();
        }
        default -> {}
      }
    }
  }

  private void sendLogon(Socket socket) throws IOException {
    var buffer = new UnsafeBuffer(new byte[PREFIX_LENGTH + GatewayMessages.MAX_LOGON_LENGTH]);
    LogonEncoder logon =
        new LogonEncoder()
            .wrapAndApplyHeader(buffer, PREFIX_LENGTH, new MessageHeaderEncoder())
            .clientInstanceId(ThreadLocalRandom.current().nextLong())
            .attempt(1)
            .gatewayId(credentials.gatewayIds().getFirst())
            .firm(credentials.firm())
            .token(kind == Kind.WRONG_TOKEN ? "wrong" : credentials.token())
            .receipt("");
    buffer.putInt(0, logon.limit() - PREFIX_LENGTH, LITTLE_ENDIAN);
    socket.getOutputStream().write(buffer.byteArray(), 0, logon.limit());
  }

  private void sendFrames(Socket socket, long firstGatewaySequence) throws IOException {
    int frameCount = kind == Kind.RECONNECT_WITH_BACKLOG ? BACKLOG_FRAME_COUNT : 1;
    for (int index = 0; index < frameCount; index++) {
      byte[] frame = encodeFrame(firstGatewaySequence, index, index == frameCount - 1);
      int length = kind == Kind.TRUNCATED_FRAME ? frame.length / 2 : frame.length;
      socket.getOutputStream().write(frame, 0, length);
    }
  }

  private byte[] encodeFrame(long firstGatewaySequence, int frameIndex, boolean isWatermark) {
    int recordLength = OrderRecord.HEADER_LENGTH + PAYLOAD_LENGTH;
    int length =
        kind == Kind.OVERSIZED_FRAME
            ? 2 * GatewayMessages.MAX_FRAME_LENGTH
            : GatewayMessages.FRAME_HEADER_LENGTH + ORDERS_PER_FRAME * recordLength;
    var buffer = new UnsafeBuffer(new byte[PREFIX_LENGTH + length]);
    buffer.putInt(0, length, LITTLE_ENDIAN);
    FrameEncoder frame =
        new FrameEncoder()
            .wrapAndApplyHeader(buffer, PREFIX_LENGTH, new MessageHeaderEncoder())
            .firstGatewaySequence(firstGatewaySequence + (long) frameIndex * ORDERS_PER_FRAME)
            .confirmedGatewaySequence(firstGatewaySequence - 1)
            .baseTimeNs(echoNs - BACKLOG_AGE_NS)
            .orderCount(kind == Kind.MALFORMED_FRAME ? ORDERS_PER_FRAME + 1 : ORDERS_PER_FRAME)
            .isWatermark(isWatermark ? 1 : 0);
    var payload = new UnsafeBuffer(new byte[PAYLOAD_LENGTH]);
    for (int index = 0; index < ORDERS_PER_FRAME; index++) {
      OrderRecord.writeRecord(
          buffer, frame.limit() + index * recordLength, 0, payload, 0, PAYLOAD_LENGTH);
    }
    long monotonicNs = System.nanoTime();
    long heldNs = monotonicNs - echoReceiveTimeNs;
    probe
        .set(echoNs + heldNs, monotonicNs, echoNs, heldNs, REPORTED_BOUND_NS, 0)
        .encode(buffer, frame.offset() + FrameEncoder.probeEncodingOffset());
    return buffer.byteArray();
  }

  private static UnsafeBuffer readBytes(InputStream input, int length) throws IOException {
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException("read " + bytes.length + " of " + length + " bytes");
    }
    return new UnsafeBuffer(bytes);
  }
}
