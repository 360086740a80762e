package org.bilbrook.transport.feed;

import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.feed.AttachEncoder;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.SealedKeyDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;

/**
 * The receiving end of the plain data connection that belongs to one key connection. When it fails
 * it closes the key connection, so that the owner has only one connection to watch.
 */
public final class CiphertextChannel implements ConnectionHandler {
  /** Receives ciphertexts; the buffer is valid only during the call. */
  public interface Receiver {
    void onCiphertext(long ciphertextId, DirectBuffer buffer, int offset, int length);

    /** Receives a whole {@code SealedKey} message, which only follows a {@code SealRequest}. */
    default void onSealedKey(DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      throw new FormatException("SealedKey on a connection without a SealRequest");
    }
  }

  private final FeedCodec codec = new FeedCodec();
  private final CiphertextDecoder decoder = new CiphertextDecoder();
  private final Connection keyConnection;
  private final Receiver receiver;
  private final Connection connection;

  /** Connects to the data port in {@code reply}, and presents its ticket. */
  public CiphertextChannel(
      Network network, Connection keyConnection, LogonReplyDecoder reply, Receiver receiver) {
    this.keyConnection = keyConnection;
    this.receiver = receiver;
    connection = network.connect(getAddress(keyConnection, reply.dataPort()), Security.PLAIN, this);
    connection.setMaxMessageLength(FeedCodec.MAX_BATCH_MESSAGE_LENGTH);
    var attach = codec.startMessage(new AttachEncoder());
    for (int i = 0; i < AttachEncoder.ticketLength(); i++) {
      attach.ticket(i, reply.ticket(i));
    }
    codec.sendMessage(connection, attach);
  }

  /** Returns {@code port} on the host at the other end of {@code connection}, without a lookup. */
  public static InetSocketAddress getAddress(Connection connection, int port) {
    InetSocketAddress peer = connection.getRemoteAddress();
    return peer.isUnresolved()
        ? InetSocketAddress.createUnresolved(peer.getHostString(), port)
        : new InetSocketAddress(peer.getAddress(), port);
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    if (codec.readHeader(buffer, offset, length) == SealedKeyDecoder.TEMPLATE_ID) {
      receiver.onSealedKey(buffer, offset, length, receiveTimeNs);
      return;
    }
    codec.wrapDecoder(decoder);
    receiver.onCiphertext(
        decoder.ciphertextId(), codec.getMessage(), codec.getBodyOffset(), codec.getBodyLength());
  }

  @Override
  public void onClosed(Connection closed, String reason) {
    keyConnection.close("data connection closed: " + reason);
  }

  /** Keeps TCP's acknowledgement out of the time between the next key and its delivery. */
  public void prepareForKey() {
    connection.delayNextAcknowledgement();
  }

  public void close() {
    connection.close("key connection closed");
  }
}
