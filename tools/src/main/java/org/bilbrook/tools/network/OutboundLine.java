package org.bilbrook.tools.network;

import java.util.Objects;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/**
 * The sending half of an {@link ImpairedConnection}: the connect, the messages and the close, in
 * that order, each held while it is not due, or the link is partitioned or at its limit.
 */
final class OutboundLine {
  /** Throttled connections take turns after this many bytes, as TCP flows share a link. */
  private static final int QUANTUM_LENGTH = 16 << 10;

  /** A socket accepts this many bytes before its sender can tell that the link is slow. */
  static final int SOCKET_BUFFER_LENGTH = 128 << 10;

  private final ImpairedNetwork network;
  private final ClientTimeline timeline;
  private final ConnectionHandler realHandler;
  private final TimerQueue.Timer timer;
  private final MessageQueue heldMessages;
  private final ExpandableArrayBuffer claimBuffer = new ExpandableArrayBuffer();
  private final MessageQueue.Consumer messageWriter = this::writeMessage;

  private final long flowDelayNs;
  private Impairment impairment;
  private long reservedByteCount;
  private long reservedUntilNs;
  private @Nullable Function<ConnectionHandler, Connection> connector;
  private @Nullable Connection realConnection;
  private @Nullable String closeReason;
  private boolean flushesBeforeClose;
  private boolean isClaimDirect;
  private boolean isReadEnabled = true;
  private int maxQueuedBytes = Connection.DEFAULT_MAX_QUEUED_BYTES;
  private int maxMessageLength = Connection.DEFAULT_MAX_MESSAGE_LENGTH;

  OutboundLine(ImpairedNetwork network, ConnectionHandler realHandler, Impairment impairment) {
    this.impairment = impairment;
    this.network = network;
    this.realHandler = realHandler;
    timeline = network.getTimeline();
    flowDelayNs = timeline.drawFlowDelayNs();
    heldMessages = network.getTimerQueue().createMessageQueue();
    timer = network.getTimerQueue().new Timer(this::releaseDue);
  }

  @Nullable Connection getRealConnection() {
    return realConnection;
  }

  void setImpairment(Impairment newImpairment) {
    impairment = newImpairment;
    reservedByteCount = 0;
    reservedUntilNs = 0;
    releaseDue();
  }

  void connect(Function<ConnectionHandler, Connection> newConnector) {
    connector = newConnector;
    releaseDue();
  }

  /** The queue limit is applied here, to held and queued bytes together. */
  void attach(Connection connection) {
    realConnection = connection;
    connection.setMaxQueuedBytes(Integer.MAX_VALUE / 2);
    connection.setMaxMessageLength(maxMessageLength);
    connection.setReadEnabled(isReadEnabled);
  }

  @Nullable MutableDirectBuffer claim(int maxLength) {
    long queuedBytes = (long) heldMessages.getByteCount() + getRealQueuedBytes();
    if (queuedBytes > 0
        && queuedBytes + Connection.FRAME_HEADER_LENGTH + maxLength > maxQueuedBytes) {
      return null;
    }
    if (realConnection != null
        && !realConnection.isClosed()
        && heldMessages.isEmpty()
        && timeline.isUplinkImmediate()
        && flowDelayNs + impairment.delayNs() == 0
        && !isLinkLimited()) {
      isClaimDirect = true;
      return realConnection.claim(maxLength);
    }
    isClaimDirect = false;
    claimBuffer.checkLimit(maxLength);
    return claimBuffer;
  }

  void commit(int length) {
    long holdNs = timeline.drawUplinkHoldNs() + flowDelayNs + impairment.delayNs();
    if (isClaimDirect) {
      Objects.requireNonNull(realConnection).commit(length);
      return;
    }
    heldMessages.append(claimBuffer, 0, length, network.getTrueClockNs() + holdNs);
    timer.schedule(getNextWriteTimeNs());
  }

  void flush() {
    if (realConnection != null && !isPartitioned()) {
      realConnection.flush();
    }
  }

  /** Messages in flight on a working path have left the sender, so they do not count. */
  int getQueuedBytes() {
    int blockedByteCount = isLinkLimited() ? heldMessages.getByteCount() : 0;
    return getRealQueuedBytes() + Math.max(0, blockedByteCount - SOCKET_BUFFER_LENGTH);
  }

  void setMaxQueuedBytes(int newMaxQueuedBytes) {
    maxQueuedBytes = newMaxQueuedBytes;
  }

  void setMaxMessageLength(int newMaxMessageLength) {
    maxMessageLength = newMaxMessageLength;
    if (realConnection != null) {
      realConnection.setMaxMessageLength(maxMessageLength);
    }
  }

  void setReadEnabled(boolean isEnabled) {
    if (isEnabled != isReadEnabled && realConnection != null) {
      realConnection.setReadEnabled(isEnabled);
    }
    isReadEnabled = isEnabled;
  }

  /** Closes behind the held messages. A connect that has not started is abandoned. */
  void close(String reason, boolean flushes) {
    connector = null;
    closeReason = reason;
    flushesBeforeClose = flushes;
    if (!flushes && isPartitioned()) {
      heldMessages.clear();
    }
    releaseDue();
  }

  /** Closes now, whatever is held. */
  void abort(String reason) {
    connector = null;
    heldMessages.clear();
    if (realConnection != null) {
      realConnection.close(reason);
    }
  }

  void releaseDue() {
    if (isPartitioned()) {
      return;
    }
    if (connector != null) {
      attach(connector.apply(realHandler));
      connector = null;
    }
    if (realConnection == null) {
      return;
    }
    long nowNs = network.getTrueClockNs();
    boolean hasWritten = false;
    while (!heldMessages.isEmpty() && getNextWriteTimeNs() <= nowNs) {
      if (impairment.isThrottled() && reservedByteCount < heldMessages.getFirstLength()) {
        reserveQuantum(nowNs);
      } else {
        heldMessages.consumeFirst(messageWriter);
        hasWritten = true;
      }
    }
    if (hasWritten) {
      realConnection.flush();
    }
    if (!heldMessages.isEmpty()) {
      timer.schedule(getNextWriteTimeNs());
    } else if (closeReason != null && flushesBeforeClose) {
      realConnection.closeAfterFlush(closeReason);
    } else if (closeReason != null) {
      realConnection.close(closeReason);
    }
  }

  private long getNextWriteTimeNs() {
    return Math.max(heldMessages.getFirstDueTimeNs(), reservedUntilNs);
  }

  private void reserveQuantum(long nowNs) {
    int length = (int) Math.min(QUANTUM_LENGTH, heldMessages.getByteCount() - reservedByteCount);
    reservedUntilNs =
        network.getSendThrottle().reserveBytes(length, impairment.bytesPerSecond(), nowNs);
    reservedByteCount += length;
  }

  private void writeMessage(DirectBuffer buffer, int length, long dueTimeNs) {
    reservedByteCount = Math.max(0, reservedByteCount - length);
    Objects.requireNonNull(realConnection).send(buffer, 0, length);
  }

  private int getRealQueuedBytes() {
    return realConnection == null ? 0 : realConnection.getQueuedBytes();
  }

  private boolean isPartitioned() {
    return impairment.isPartitioned();
  }

  private boolean isLinkLimited() {
    return impairment.isPartitioned() || impairment.isThrottled();
  }
}
