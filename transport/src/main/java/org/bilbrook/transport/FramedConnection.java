package org.bilbrook.transport;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * Framing, limits and the handler lifecycle of a connection, over a byte stream that a subclass
 * supplies. Real and simulated connections share this class, so they behave alike.
 */
abstract class FramedConnection implements Connection {
  private enum State {
    CONNECTING,
    CONNECTED,
    DRAINING,
    CLOSED
  }

  /** Framed messages that the subclass has not taken yet. */
  final ByteQueue outbound;

  private final SendQueue sendQueue;

  /** An incomplete frame, or the frames that were read before reading was disabled. */
  private final ByteQueue inbound;

  private final UnsafeBuffer claimBuffer = new UnsafeBuffer();
  private final ConnectionScheduler scheduler;
  private final InetSocketAddress remoteAddress;
  private @Nullable ConnectionHandler handler;
  private @Nullable String peerName;
  private State state = State.CONNECTING;
  private String closeReason = "";
  private int maxMessageLength = DEFAULT_MAX_MESSAGE_LENGTH;
  private int maxQueuedBytes = DEFAULT_MAX_QUEUED_BYTES;
  private int claimedLength = -1;
  private long lastReceiveTimeNs;
  private boolean isReadEnabled = true;
  private boolean isFlushScheduled;
  private boolean isBetweenNodes;

  FramedConnection(ConnectionScheduler scheduler, InetSocketAddress remoteAddress) {
    this.scheduler = scheduler;
    this.sendQueue = new SendQueue(scheduler.getQueuePool());
    this.outbound = sendQueue.head;
    this.inbound = new ByteQueue(scheduler.getQueuePool());
    this.remoteAddress = remoteAddress;
  }

  /** Writes as much of {@link #outbound} as the stream accepts. Called only once established. */
  abstract void writeOutbound();

  /** Closes the stream at once. */
  abstract void closeStream();

  /** Called when {@link #isReadingAllowed()} may have changed. */
  abstract void onReadStateChanged();

  /** Passes on what the subclass has already taken from the stream. */
  void deliverBufferedInput() {}

  @Override
  public boolean send(DirectBuffer buffer, int offset, int length) {
    return send(buffer, offset, 0, buffer, offset, length);
  }

  @Override
  public boolean send(
      DirectBuffer header,
      int headerOffset,
      int headerLength,
      DirectBuffer body,
      int bodyOffset,
      int bodyLength) {
    if (!reserveFrame(headerLength + bodyLength)) {
      return false;
    }
    ByteQueue queue = sendQueue.getLastQueue();
    int index = queue.getTail() + FRAME_HEADER_LENGTH;
    queue.getBuffer().putBytes(index, header, headerOffset, headerLength);
    queue.getBuffer().putBytes(index + headerLength, body, bodyOffset, bodyLength);
    commit(headerLength + bodyLength);
    return true;
  }

  @Override
  public boolean sendShared(
      DirectBuffer header, int headerOffset, int headerLength, SharedBody body) {
    if (!canQueueFrame(headerLength + body.length()) || !copySharedBody(Integer.MAX_VALUE)) {
      return false;
    }
    outbound.reserve(FRAME_HEADER_LENGTH + headerLength);
    outbound.getBuffer().putInt(outbound.getTail(), headerLength + body.length(), LITTLE_ENDIAN);
    outbound.advanceTail(FRAME_HEADER_LENGTH);
    outbound.append(header, headerOffset, headerLength);
    appendSharedBody(body);
    return true;
  }

  @Override
  public final @Nullable MutableDirectBuffer claim(int maxLength) {
    if (!reserveFrame(maxLength)) {
      return null;
    }
    ByteQueue queue = sendQueue.getLastQueue();
    claimBuffer.wrap(queue.getBuffer(), queue.getTail() + FRAME_HEADER_LENGTH, maxLength);
    // The storage has held other connections' messages, which unwritten padding must not reveal.
    claimBuffer.setMemory(0, maxLength, (byte) 0);
    return claimBuffer;
  }

  private boolean reserveFrame(int maxLength) {
    if (!canQueueFrame(maxLength)) {
      return false;
    }
    sendQueue.getLastQueue().reserve(FRAME_HEADER_LENGTH + maxLength);
    claimedLength = maxLength;
    return true;
  }

  private boolean canQueueFrame(int maxLength) {
    claimedLength = -1;
    if (maxLength < 0) {
      throw new IllegalArgumentException("message length " + maxLength + " is negative");
    }
    int queuedBytes = getQueuedBytes();
    return !isClosed()
        && (queuedBytes == 0
            || (long) queuedBytes + FRAME_HEADER_LENGTH + maxLength <= maxQueuedBytes);
  }

  @Override
  public final void commit(int length) {
    if (isClosed()) {
      return;
    }
    if (length < 0 || length > claimedLength) {
      throw new IllegalStateException(
          "commit of " + length + " bytes, but the claimed length is " + claimedLength);
    }
    claimedLength = -1;
    ByteQueue queue = sendQueue.getLastQueue();
    queue.getBuffer().putInt(queue.getTail(), length, LITTLE_ENDIAN);
    queue.advanceTail(FRAME_HEADER_LENGTH + length);
    scheduleFlush();
  }

  @Override
  public final void flush() {
    claimedLength = -1;
    claimBuffer.wrap(0, 0);
    if (state == State.CONNECTED || state == State.DRAINING) {
      writeOutbound();
      writeSharedBody();
    }
  }

  @Override
  public int getQueuedBytes() {
    return sendQueue.getSize();
  }

  @Override
  public long getQueueCapacity() {
    return sendQueue.getCapacity() + inbound.getBuffer().capacity();
  }

  @Override
  public final void setMaxQueuedBytes(int maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  @Override
  public final void setMaxMessageLength(int maxMessageLength) {
    this.maxMessageLength = Math.min(maxMessageLength, Integer.MAX_VALUE / 2);
  }

  @Override
  public final void setReadEnabled(boolean isEnabled) {
    if (isReadEnabled == isEnabled || isClosed()) {
      return;
    }
    isReadEnabled = isEnabled;
    if (isEnabled) {
      scheduler.scheduleEvents(this);
    }
    onReadStateChanged();
  }

  @Override
  public final void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  @Override
  public final @Nullable String getPeerName() {
    return peerName;
  }

  @Override
  public final InetSocketAddress getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public final boolean isConnected() {
    return state == State.CONNECTED;
  }

  @Override
  public final boolean isClosed() {
    return state == State.DRAINING || state == State.CLOSED;
  }

  @Override
  public final void close(String reason) {
    if (state == State.CLOSED) {
      return;
    }
    if (state != State.DRAINING) {
      closeReason = reason;
    }
    state = State.CLOSED;
    sendQueue.abandon();
    closeStream();
    scheduler.scheduleEvents(this);
  }

  @Override
  public final void closeAfterFlush(String reason) {
    if (state == State.CONNECTING) {
      close(reason);
    } else if (state == State.CONNECTED && copySharedBody(Integer.MAX_VALUE)) {
      closeReason = reason;
      state = State.DRAINING;
      onReadStateChanged();
      scheduleFlush();
    }
  }

  /** Queues the rest of the frame that ends {@link #outbound}. */
  final void appendSharedBody(SharedBody body) {
    sendQueue.appendBody(body);
    scheduleFlush();
  }

  /** Writes parts of the shared body for as long as the stream takes all of {@link #outbound}. */
  final void writeSharedBody() {
    while (sendQueue.hasBody() && outbound.isEmpty() && copySharedBody(SharedBody.PART_LENGTH)) {
      writeOutbound();
    }
  }

  private boolean copySharedBody(int maxLength) {
    if (!sendQueue.copyBody(maxLength)) {
      close("the peer has not read a message before its memory was reused");
    }
    return !isClosed();
  }

  final boolean hasUndeliveredBytes() {
    return !inbound.isEmpty();
  }

  final boolean isDraining() {
    return state == State.DRAINING;
  }

  /** A draining connection reads and discards, because unread data would turn FIN into RST. */
  final boolean isReadingAllowed() {
    return isReadEnabled || state == State.DRAINING;
  }

  /**
   * Reports the established stream to the handler.
   *
   * @param isMutual whether both ends have a certificate of the cluster
   * @param acceptor null if the connection is outbound
   */
  final void establishConnection(
      @Nullable String verifiedPeerName, boolean isMutual, @Nullable Acceptor acceptor) {
    isBetweenNodes = isMutual;
    peerName = verifiedPeerName;
    state = State.CONNECTED;
    scheduleFlush();
    try {
      if (acceptor != null) {
        handler = acceptor.accept(this);
      }
      if (handler != null) {
        handler.onConnected(this);
      }
    } catch (RuntimeException e) {
      closeOnHandlerError(e);
    }
  }

  /** Delivers complete frames in place, and copies only what has to wait. */
  final void receive(DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    deliverInbound();
    lastReceiveTimeNs = receiveTimeNs;
    int index = offset;
    int limit = offset + length;
    while (!inbound.isEmpty() && index < limit && isDelivering()) {
      int copyLength = Math.min(limit - index, getMissingLength());
      inbound.append(buffer, index, copyLength);
      index += copyLength;
      deliverInbound();
    }
    index = deliverFrames(buffer, index, limit);
    if (index < limit && !isClosed()) {
      inbound.append(buffer, index, limit - index);
    }
    if (!inbound.isEmpty() && isDelivering() && handler != null) {
      handler.onPartialMessage(this, inbound.getSize(), receiveTimeNs);
    }
  }

  /** Handles the peer's end of stream, after all of its complete frames. */
  final void receiveEndOfStream() {
    deliverInbound();
    if (isReadingAllowed()) {
      close(inbound.isEmpty() ? "closed by peer" : "closed by peer in the middle of a frame");
    }
  }

  final void runScheduledFlush() {
    isFlushScheduled = false;
    flush();
  }

  final void deliverScheduledEvents() {
    deliverInbound();
    deliverBufferedInput();
    ConnectionHandler closedHandler = handler;
    if (state == State.CLOSED && closedHandler != null) {
      handler = null;
      try {
        closedHandler.onClosed(this, closeReason);
      } catch (RuntimeException e) {
        reportHandlerError(e);
      }
    }
  }

  final void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      scheduler.scheduleFlush(this);
    }
  }

  private boolean isDelivering() {
    return isReadEnabled && state == State.CONNECTED;
  }

  /** Returns the bytes that complete the header, or else the body, of the incomplete frame. */
  private int getMissingLength() {
    int size = inbound.getSize();
    if (size < FRAME_HEADER_LENGTH) {
      return FRAME_HEADER_LENGTH - size;
    }
    return FRAME_HEADER_LENGTH
        + inbound.getBuffer().getInt(inbound.getHead(), LITTLE_ENDIAN)
        - size;
  }

  /**
   * Delivers the frames that waited while reading was suspended. It must precede each read, or a
   * handler that suspends often would receive faster than it consumes, without limit.
   */
  final void deliverInbound() {
    if (!inbound.isEmpty()) {
      int head = inbound.getHead();
      inbound.remove(deliverFrames(inbound.getBuffer(), head, inbound.getTail()) - head);
    }
  }

  /** Returns the index of the first byte that was not delivered. */
  private int deliverFrames(DirectBuffer buffer, int offset, int limit) {
    int index = offset;
    while (limit - index >= FRAME_HEADER_LENGTH && isDelivering() && handler != null) {
      int length = buffer.getInt(index, LITTLE_ENDIAN);
      if (length < 0 || length > maxMessageLength) {
        rejectOversizedMessage(handler, length);
        break;
      }
      int bodyIndex = index + FRAME_HEADER_LENGTH;
      if (limit - bodyIndex < length) {
        break;
      }
      index = bodyIndex + length;
      try {
        handler.onMessage(this, buffer, bodyIndex, length, lastReceiveTimeNs);
      } catch (RuntimeException e) {
        closeOnHandlerError(e);
      }
    }
    return index;
  }

  private void rejectOversizedMessage(ConnectionHandler currentHandler, int length) {
    String reason =
        "frame length "
            + Integer.toUnsignedString(length)
            + " exceeds the maximum message length "
            + maxMessageLength;
    try {
      currentHandler.onOversizedMessage(this, reason);
    } catch (RuntimeException e) {
      closeOnHandlerError(e);
    }
    if (!isClosed()) {
      close(reason);
    }
  }

  private void closeOnHandlerError(RuntimeException error) {
    close("handler failed: " + error);
    reportHandlerError(error);
  }

  private void reportHandlerError(RuntimeException error) {
    if (isBetweenNodes
        && !(error instanceof FormatException || error instanceof SecurityException)) {
      throw error;
    }
    scheduler.reportHandlerError(error);
  }
}
