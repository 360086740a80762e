package org.bilbrook.tools.probe;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.MessageSeal;
import org.bilbrook.protocol.sbe.feed.AttachEncoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LocateEncoder;
import org.bilbrook.protocol.sbe.feed.LocateReplyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.ProgressEncoder;
import org.bilbrook.protocol.sbe.feed.SealedDecoder;
import org.bilbrook.protocol.sbe.feed.SubscribeEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/**
 * A feed session that subscribes at any batch number and reads only the keys, as a participant with
 * a modified client could.
 */
final class KeySession implements ConnectionHandler {
  /** The batch number that selects the next batch to be released. */
  static final long LIVE_END = 0;

  private final Network network;
  private final LongSupplier firstBatchNumber;
  private final Consumer<KeyDecoder> keyListener;
  private final FeedCodec codec = new FeedCodec();
  private final MessageSeal seal = new MessageSeal();
  private final byte[] secret = new byte[BatchCipher.KEY_LENGTH];
  private final Connection control;
  private @Nullable Connection data;

  /** {@code firstBatchNumber} is read after the logon, so that the request is current. */
  KeySession(
      Network network,
      Credentials firm,
      Security security,
      Endpoint relay,
      LongSupplier firstBatchNumber,
      Consumer<KeyDecoder> keyListener) {
    this.network = network;
    this.firstBatchNumber = firstBatchNumber;
    this.keyListener = keyListener;
    control = network.connect(relay.toSocketAddress(), security, this);
    codec.sendMessage(control::send, codec.encodeLogon(firm.firm(), firm.token()));
  }

  boolean isLoggedOn() {
    return data != null;
  }

  boolean isClosed() {
    return control.isClosed();
  }

  /** Keeps the session open. The probe has no echo, so the relay measures no path. */
  void sendProgress() {
    if (isLoggedOn()) {
      ProgressEncoder progress =
          codec.startMessage(new ProgressEncoder()).nextBatchNumber(0).maxLagNs(0);
      long nowNs = network.getClock().nanoTime();
      new Probe()
          .set(nowNs, nowNs, Probe.NO_ECHO, 0, Probe.NO_BOUND, 0)
          .encode(
              codec.getSendBuffer(),
              FeedCodec.HEADER_LENGTH + ProgressEncoder.probeEncodingOffset());
      codec.sendMessage(control::send, progress);
    }
  }

  void close(String reason) {
    control.close(reason);
    if (data != null) {
      data.close(reason);
    }
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    switch (codec.readHeader(buffer, offset, length)) {
      case LogonReplyDecoder.TEMPLATE_ID ->
          attachAndSubscribe(
              codec.wrapDecoder(
                  new LogonReplyDecoder(), LogonReplyDecoder.endBatchNumberEncodingOffset()));
      case LocateReplyDecoder.TEMPLATE_ID ->
          subscribeAt(codec.wrapDecoder(new LocateReplyDecoder()).batchNumber());
      case KeyDecoder.TEMPLATE_ID -> keyListener.accept(codec.wrapDecoder(new KeyDecoder()));
      case SealedDecoder.TEMPLATE_ID -> {
        DirectBuffer message = seal.unsealMessage(secret, buffer, offset, length);
        onMessage(source, message, 0, message.capacity(), receiveTimeNs);
      }
      default -> {
        // A ciphertext or a heartbeat reveals nothing, and the relay closes after a rejection.
      }
    }
  }

  @Override
  public void onClosed(Connection closed, String reason) {
    close(reason);
  }

  private void attachAndSubscribe(LogonReplyDecoder reply) {
    byte[] ticket = new byte[LogonReplyDecoder.ticketLength()];
    reply.getTicket(ticket, 0, ticket.length);
    reply.getSecret(secret, 0, secret.length);
    data = network.connect(control.getRemoteAddress(reply.dataPort()), Security.PLAIN, this);
    data.setMaxMessageLength(FeedCodec.MAX_BATCH_MESSAGE_LENGTH);
    codec.sendMessage(
        data::send, codec.startMessage(new AttachEncoder()).putTicket(ticket, 0, ticket.length));
    long batchNumber = firstBatchNumber.getAsLong();
    if (batchNumber == LIVE_END) {
      codec.sendMessage(
          control::send,
          codec.startMessage(new LocateEncoder()).sequence(0).includesEvents((short) 0));
    } else {
      subscribeAt(batchNumber);
    }
  }

  private void subscribeAt(long batchNumber) {
    codec.sendMessage(
        control::send,
        codec
            .startMessage(new SubscribeEncoder())
            .batchNumber(batchNumber)
            .previousHash(0)
            .modelVersion(0));
  }
}
