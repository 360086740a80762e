package org.bilbrook.tools.network;

import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.bilbrook.transport.Acceptor;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.DatagramSender;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection of an {@link ImpairedNetwork}. This class holds inbound events until they are due;
 * {@link OutboundLine} holds outbound ones. Without a delay or an impairment nothing is copied.
 */
final class ImpairedConnection implements Connection, DatagramSender {
  private static final Logger LOG = LoggerFactory.getLogger(ImpairedConnection.class);
  private static final String DISCONNECT_REASON = "injected disconnect";
  private static final String RESET_REASON = "reset after an injected partition";

  private final ImpairedNetwork network;
  private final ClientTimeline timeline;
  private final InetSocketAddress remoteAddress;
  private final ConnectionHandler realHandler = new RealHandler();
  private final OutboundLine outbound;
  private final TimerQueue.Timer timer;
  private final MessageQueue heldMessages;
  private final MessageQueue.Consumer heldMessageConsumer = this::deliverHeldMessage;

  /** For each held message, its time in the real socket buffer. */
  private final LongArrayQueue heldQueueDelaysNs = new LongArrayQueue();

  private final String peerName;
  private final long inboundDelayNs;
  private Impairment impairment;
  private @Nullable ConnectionHandler handler;
  private @Nullable DatagramLine datagrams;
  private @Nullable Acceptor acceptor;
  private @Nullable String closeReason;
  private boolean isConnectPending;
  private boolean isEstablished;
  private boolean isClosed;
  private boolean isCloseDelivered;
  private boolean isRealConnectionClosed;
  private boolean isReadEnabled = true;
  private long throttledUntilNs = Long.MIN_VALUE;
  private long readResumeTimeNs = Long.MIN_VALUE;

  ImpairedConnection(
      ImpairedNetwork network, InetSocketAddress remoteAddress, String peerName, long linkDelayNs) {
    this.peerName = peerName;
    this.network = network;
    this.remoteAddress = remoteAddress;
    timeline = network.getTimeline();
    inboundDelayNs = linkDelayNs + timeline.drawFlowDelayNs();
    impairment = network.getImpairment(peerName);
    outbound = new OutboundLine(network, realHandler, impairment);
    heldMessages = network.getTimerQueue().createMessageQueue();
    timer = network.getTimerQueue().new Timer(this::deliverDueEvents);
  }

  /** Starts an outbound connection. */
  void openConnection(
      ConnectionHandler newHandler, Function<ConnectionHandler, Connection> connector) {
    handler = newHandler;
    if (impairment.isDisconnected()) {
      close(DISCONNECT_REASON);
    } else {
      outbound.connect(connector);
    }
  }

  /** Wraps an inbound connection and returns its real handler. */
  ConnectionHandler adoptConnection(Connection accepted, Acceptor newAcceptor) {
    acceptor = newAcceptor;
    outbound.attach(accepted);
    if (impairment.isDisconnected()) {
      close(DISCONNECT_REASON);
    }
    return realHandler;
  }

  void updateImpairment() {
    Impairment previous = impairment;
    impairment = network.getImpairment(peerName);
    if (previous.isPartitioned()
        && !impairment.isPartitioned()
        && outbound.getRealConnection() != null) {
      outbound.abort(RESET_REASON);
      close(RESET_REASON);
    } else if (impairment.isDisconnected()) {
      close(DISCONNECT_REASON);
    }
    throttledUntilNs = Long.MIN_VALUE;
    resumeDelivery();
    outbound.setImpairment(impairment);
  }

  /** Closes without an event to the handler. */
  void abortConnection() {
    isClosed = true;
    isCloseDelivered = true;
    outbound.abort("network closed");
    network.removeConnection(this);
  }

  @Override
  public @Nullable MutableDirectBuffer claim(int maxLength) {
    return isClosed ? null : outbound.claim(maxLength);
  }

  @Override
  public void commit(int length) {
    outbound.commit(length);
  }

  @Override
  public void sendDatagram(DirectBuffer buffer, int length) {
    if (datagrams == null && outbound.getRealConnection() instanceof DatagramSender sender) {
      datagrams = new DatagramLine(network, sender);
    }
    if (datagrams != null && isConnected()) {
      datagrams.sendDatagram(buffer, length, impairment);
    }
  }

  @Override
  public void flush() {
    outbound.flush();
  }

  @Override
  public void delayNextAcknowledgement() {
    Connection realConnection = outbound.getRealConnection();
    if (realConnection != null) {
      realConnection.delayNextAcknowledgement();
    }
  }

  @Override
  public int getQueuedBytes() {
    return outbound.getQueuedBytes();
  }

  @Override
  public long getQueueCapacity() {
    Connection realConnection = outbound.getRealConnection();
    return Math.max(
        getQueuedBytes(), realConnection == null ? 0 : realConnection.getQueueCapacity());
  }

  @Override
  public void setMaxQueuedBytes(int maxQueuedBytes) {
    outbound.setMaxQueuedBytes(maxQueuedBytes);
  }

  @Override
  public void setMaxMessageLength(int maxMessageLength) {
    outbound.setMaxMessageLength(maxMessageLength);
  }

  @Override
  public void setReadEnabled(boolean isEnabled) {
    if (isEnabled != isReadEnabled) {
      isReadEnabled = isEnabled;
      resumeDelivery();
    }
  }

  @Override
  public void setHandler(ConnectionHandler newHandler) {
    handler = newHandler;
  }

  @Override
  public @Nullable String getPeerName() {
    Connection realConnection = outbound.getRealConnection();
    return realConnection == null ? null : realConnection.getPeerName();
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public boolean isHandshaking() {
    Connection realConnection = outbound.getRealConnection();
    return realConnection != null && realConnection.isHandshaking();
  }

  @Override
  public boolean isConnected() {
    return isEstablished && !isClosed;
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close(String reason) {
    closeLocally(reason, false);
  }

  @Override
  public void closeAfterFlush(String reason) {
    closeLocally(reason, true);
  }

  private void closeLocally(String reason, boolean flushes) {
    if (!isClosed) {
      isClosed = true;
      closeReason = reason;
      outbound.close(reason, flushes);
      timer.schedule(Long.MIN_VALUE);
    }
  }

  /** A message that waited for a suspended reader is received when reading resumes. */
  private void resumeDelivery() {
    readResumeTimeNs = timeline.getTimeNs();
    updateRealReadState();
    timer.schedule(Long.MIN_VALUE);
  }

  private void updateRealReadState() {
    outbound.setReadEnabled(canDeliver() && throttledUntilNs == Long.MIN_VALUE);
  }

  private boolean canDeliver() {
    return isReadEnabled && !isClosed && !impairment.isReadBlocked();
  }

  private void deliverDueEvents() {
    try {
      if (isConnectPending && !isClosed && !impairment.isReadBlocked()) {
        deliverConnect();
      }
      deliverDueMessages();
    } catch (RuntimeException e) {
      closeAfterException(e);
    }
    boolean canDeliverClose =
        isClosed
            ? !impairment.isReadPaused()
            : closeReason != null && heldMessages.isEmpty() && !impairment.isReadBlocked();
    if (canDeliverClose && !isCloseDelivered) {
      isClosed = true;
      isCloseDelivered = true;
      if (handler != null) {
        network.notifyEventListener();
        handler.onClosed(this, Objects.requireNonNull(closeReason));
      }
    }
    if (isCloseDelivered && (isRealConnectionClosed || outbound.getRealConnection() == null)) {
      network.removeConnection(this);
    }
  }

  private void deliverConnect() {
    isConnectPending = false;
    isEstablished = true;
    network.notifyEventListener();
    if (acceptor != null) {
      handler = acceptor.accept(this);
    }
    Objects.requireNonNull(handler).onConnected(this);
  }

  private void deliverDueMessages() {
    if (throttledUntilNs != Long.MIN_VALUE) {
      if (throttledUntilNs > network.getTrueClockNs()) {
        timer.schedule(throttledUntilNs);
      } else {
        throttledUntilNs = Long.MIN_VALUE;
        updateRealReadState();
      }
    }
    while (!heldMessages.isEmpty() && canDeliver()) {
      long dueTimeNs = heldMessages.getFirstDueTimeNs();
      if (dueTimeNs > timeline.getTimeNs()) {
        timer.schedule(timeline.toTrueClockNs(dueTimeNs));
        return;
      }
      heldMessages.consumeFirst(heldMessageConsumer);
    }
  }

  /** The thread's lateness is not the path's: a client on its own core would read on time. */
  private void deliverHeldMessage(DirectBuffer buffer, int length, long dueTimeNs) {
    deliverMessage(
        buffer, 0, length, Math.max(dueTimeNs, readResumeTimeNs), heldQueueDelaysNs.pollLong());
  }

  private void deliverMessage(
      DirectBuffer buffer, int offset, int length, long receiveTimeNs, long queueDelayNs) {
    network.notifyEventListener();
    Objects.requireNonNull(handler)
        .onMessage(
            this, buffer, offset, length, network.recordDelivery(receiveTimeNs, queueDelayNs));
  }

  private void closeAfterException(RuntimeException exception) {
    LOG.warn("Handler of the connection to {} failed", remoteAddress, exception);
    close(exception.toString());
  }

  private final class RealHandler implements ConnectionHandler {
    @Override
    public void onConnected(Connection connection) {
      isConnectPending = true;
      updateRealReadState();
      deliverDueEvents();
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long readTimeNs) {
      if (isClosed) {
        return;
      }
      long nextReadTimeNs =
          network.getReadThrottle().recordRead(length, impairment.isReadSlow(), readTimeNs);
      if (nextReadTimeNs > readTimeNs) {
        throttledUntilNs = nextReadTimeNs;
        updateRealReadState();
        timer.schedule(throttledUntilNs);
      }
      long dueTimeNs = readTimeNs + inboundDelayNs + timeline.drawDownlinkDelayNs();
      long queueDelayNs = network.getQueueDelayNs(readTimeNs);
      if (heldMessages.isEmpty()
          && isEstablished
          && canDeliver()
          && dueTimeNs <= timeline.getTimeNs()) {
        deliverMessage(buffer, offset, length, dueTimeNs, queueDelayNs);
      } else {
        heldQueueDelaysNs.addLong(queueDelayNs);
        heldMessages.append(buffer, offset, length, dueTimeNs);
        timer.schedule(timeline.toTrueClockNs(heldMessages.getFirstDueTimeNs()));
      }
      // One poll can read hundreds of sockets; other clients' messages must not wait for its end.
      network.getTimerQueue().runDueTimers();
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      isRealConnectionClosed = true;
      if (closeReason == null) {
        closeReason = reason;
      }
      deliverDueEvents();
    }
  }
}
