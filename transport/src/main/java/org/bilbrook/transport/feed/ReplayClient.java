package org.bilbrook.transport.feed;

import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.feed.RejectDecoder;
import org.bilbrook.protocol.sbe.feed.ReplayBatchDecoder;
import org.bilbrook.protocol.sbe.feed.ReplayEndDecoder;
import org.bilbrook.protocol.sbe.feed.ReplayRequestEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;
import org.bilbrook.transport.Security;

/**
 * Reads batches from one replay server, one request at a time. The connection stays open between
 * requests, so that a leader failover does not start a TLS handshake for every participant.
 */
public final class ReplayClient implements AutoCloseable {
  /** Receives the reply to a request. */
  public interface Receiver {
    /** Delivers one batch, which is valid only during the call. */
    void onReplayBatch(BatchView batch);

    /** Ends every request, with {@code UNAVAILABLE} if the connection failed or timed out. */
    void onReplayEnd(Status status, long nextBatchNumber, String reason);
  }

  private static final long MIN_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final FeedCodec codec = new FeedCodec();
  private final ReplayRequestEncoder requestEncoder = new ReplayRequestEncoder();
  private final ReplayEndDecoder endDecoder = new ReplayEndDecoder();
  private final BatchView batch = new BatchView();
  private final Network network;
  private final ReconnectingLink link;
  private final Consumer<Connection> logon;
  private final Receiver receiver;
  private final long timeoutNs;
  private boolean isBusy;
  private long lastProgressTimeNs;

  /**
   * Creates a client that connects in its first {@link #doWork}.
   *
   * @param logon sends whatever must precede the first request on a connection
   * @param timeoutNs longest wait for the next message of a reply
   */
  public ReplayClient(
      Network network,
      InetSocketAddress address,
      Security security,
      Consumer<Connection> logon,
      long timeoutNs,
      Receiver receiver) {
    this.network = network;
    this.logon = logon;
    this.timeoutNs = timeoutNs;
    this.receiver = receiver;
    link = new ReconnectingLink(network, address, security, new Handler());
    link.setRetryDelayNs(MIN_RETRY_DELAY_NS, MAX_RETRY_DELAY_NS);
  }

  public boolean isConnected() {
    return link.isConnected();
  }

  /** Returns whether {@link #sendRequest} may be called. */
  public boolean isReady() {
    return !isBusy && link.isConnected();
  }

  /** Sends a request; the fields are those of the {@code ReplayRequest} message. */
  public void sendRequest(
      long fromBatchNumber, long fromSequence, long lastBatchNumber, int maxLength) {
    codec
        .startMessage(requestEncoder)
        .fromBatchNumber(fromBatchNumber)
        .fromSequence(fromSequence)
        .lastBatchNumber(lastBatchNumber)
        .maxLength(maxLength);
    link.send(codec.getSendBuffer(), 0, FeedCodec.HEADER_LENGTH + requestEncoder.encodedLength());
    isBusy = true;
    lastProgressTimeNs = network.getClock().nanoTime();
  }

  /** Reconnects and applies the timeout. */
  public int doWork(long nowNs) {
    if (isBusy && nowNs - lastProgressTimeNs > timeoutNs) {
      link.reconnect("no replay message for " + TimeUnit.NANOSECONDS.toMillis(timeoutNs) + " ms");
    }
    return link.doWork();
  }

  /** Closes the connection, without a further call to the receiver. */
  @Override
  public void close() {
    isBusy = false;
    link.close();
  }

  private void endRequest(Status status, long nextBatchNumber, String reason) {
    if (isBusy) {
      isBusy = false;
      receiver.onReplayEnd(status, nextBatchNumber, reason);
    }
  }

  private final class Handler implements ConnectionHandler {
    @Override
    public void onConnected(Connection connection) {
      connection.setMaxMessageLength(FeedCodec.MAX_BATCH_MESSAGE_LENGTH);
      logon.accept(connection);
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      int templateId = codec.readHeader(buffer, offset, length);
      DirectBuffer message = codec.getMessage();
      switch (templateId) {
        case ReplayBatchDecoder.TEMPLATE_ID ->
            receiver.onReplayBatch(
                batch.wrap(message, codec.getBodyOffset(), codec.getBodyLength()));
        case ReplayEndDecoder.TEMPLATE_ID -> {
          codec.wrapDecoder(endDecoder);
          endRequest(endDecoder.status(), endDecoder.nextBatchNumber(), endDecoder.reason());
        }
        case RejectDecoder.TEMPLATE_ID ->
            connection.close(codec.wrapDecoder(new RejectDecoder()).reason());
        default -> throw codec.createUnexpectedMessageError();
      }
      // Read after the receiver has run, so that a slow application does not cause a timeout.
      lastProgressTimeNs = network.getClock().nanoTime();
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      endRequest(Status.UNAVAILABLE, 0, reason);
    }
  }
}
