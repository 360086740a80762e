package org.bilbrook.client.gateway;

import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.gateway.FrameDecoder;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedEncoder;
import org.bilbrook.protocol.sbe.gateway.LogonDecoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.OutcomeRequestDecoder;
import org.bilbrook.protocol.sbe.gateway.OutcomesEncoder;
import org.bilbrook.protocol.sbe.gateway.ServerStatusEncoder;
import org.bilbrook.protocol.sbe.gateway.SessionClosedEncoder;
import org.bilbrook.protocol.sbe.gateway.StandbyAcceptedEncoder;
import org.bilbrook.protocol.sbe.gateway.StandbyDecoder;
import org.bilbrook.protocol.sbe.gateway.StatusEncoder;
import org.bilbrook.protocol.sbe.gateway.StoredOutcomesEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;

/** Accepts logons at {@link #logonSequence}, and records the positions in its frames. */
final class ScriptedIngress implements ConnectionHandler {
  boolean isRefusingOrders;
  boolean isAcceptingLogons = true;
  long logonSequence = 1;
  int outcomeRequestCount;

  /** If positive, the status after each logon has this limit. */
  long sequenceLimit;

  /** The refusals wait until there are this many, and are then sent in one message. */
  int minRefusalCount = 1;

  final CompletableFuture<String> closeReason = new CompletableFuture<>();
  volatile long confirmedSequence;
  volatile long lastReceivedSequence;
  private final UnsafeBuffer message = new UnsafeBuffer(new byte[256]);
  private Connection session;
  private long lastRefusedSequence;

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    int templateId = GatewayMessages.readTemplateId(buffer, offset, length);
    if (templateId == LogonDecoder.TEMPLATE_ID && isAcceptingLogons) {
      session = connection;
      LogonAcceptedEncoder reply =
          new LogonAcceptedEncoder()
              .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
              .nextGatewaySequence(logonSequence)
              .firstUnconfirmedGatewaySequence(logonSequence)
              .epoch(1)
              .datagramToken(0);
      connection.send(message, 0, reply.limit());
      StatusEncoder status =
          new StatusEncoder()
              .wrapAndApplyHeader(new UnsafeBuffer(new byte[128]), 0, new MessageHeaderEncoder())
              .frameIntervalNs(1_000_000)
              .lingerNs(sequenceLimit > 0 ? 0 : 1_000_000)
              .silenceTimeoutMs(Integer.MAX_VALUE)
              .nextGatewaySequence(logonSequence)
              .gatewaySequenceLimit(sequenceLimit > 0 ? sequenceLimit : Long.MAX_VALUE);
      connection.send(status.buffer(), 0, status.limit());
    } else if (templateId == StandbyDecoder.TEMPLATE_ID) {
      StandbyAcceptedEncoder reply =
          new StandbyAcceptedEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
      connection.send(message, 0, reply.limit());
      var status =
          new ServerStatusEncoder()
              .wrapAndApplyHeader(new UnsafeBuffer(new byte[64]), 0, new MessageHeaderEncoder());
      connection.send(status.buffer(), 0, status.limit());
    } else if (templateId == OutcomeRequestDecoder.TEMPLATE_ID) {
      outcomeRequestCount++;
    } else if (templateId == FrameDecoder.TEMPLATE_ID) {
      FrameDecoder frame =
          new FrameDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
      confirmedSequence = frame.confirmedGatewaySequence();
      lastReceivedSequence = frame.firstGatewaySequence() + frame.orderCount() - 1;
      if (isRefusingOrders && lastReceivedSequence - lastRefusedSequence >= minRefusalCount) {
        sendRefusals(lastRefusedSequence + 1, (int) (lastReceivedSequence - lastRefusedSequence));
        lastRefusedSequence = lastReceivedSequence;
      }
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    closeReason.complete(reason);
  }

  void sendEviction() {
    SessionClosedEncoder closed =
        new SessionClosedEncoder()
            .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
            .code((short) DisconnectCode.EVICTED.getCode())
            .reason("the ingress was silent");
    session.send(message, 0, closed.limit());
  }

  void sendStoredRefusals(long firstSequence, int count) {
    int offset =
        new StoredOutcomesEncoder()
            .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
            .firstGatewaySequence(firstSequence)
            .limit();
    sendRefusalBlock(offset, firstSequence, count);
  }

  void sendRefusals(long firstSequence, int count) {
    int offset =
        new OutcomesEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder()).limit();
    sendRefusalBlock(offset, firstSequence, count);
  }

  private void sendRefusalBlock(int offset, long firstSequence, int count) {
    int length =
        OutcomeBlock.writeRefusals(
            message, offset, 7, firstSequence, count, 0, RefusalReason.HALTED);
    session.send(message, 0, offset + length);
  }
}
