package org.bilbrook.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one outbound connection open, with exponential backoff between attempts. The owner calls
 * {@link #doWork()} in its duty cycle.
 *
 * <p>The handler sees established connections only, one at a time: each {@code onConnected}, where
 * it sets the connection's limits and logs on, is followed by one {@code onClosed}. It must not
 * call {@link Connection#setHandler}.
 */
public final class ReconnectingLink implements Agent, AutoCloseable {
  private static final long DEFAULT_MIN_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long DEFAULT_MAX_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A peer that keeps rejecting this link after the handshake is retried at most once in this many
   * handshake durations, which grow with the load on both hosts; see journal/small-host-restart.md.
   */
  private static final int HANDSHAKE_BACKOFF_FACTOR = 16;

  private static final long MAX_HANDSHAKE_BACKOFF_NS = TimeUnit.SECONDS.toNanos(2);

  private final Network network;
  private final ConnectionHandler handler;
  private final TimeoutClock timeoutClock;
  private final ConnectionHandler eventForwarder = new EventForwarder();
  private final Supplier<List<InetSocketAddress>> addressSource;

  /** The peer's addresses, which consecutive failed attempts use in turn. */
  private List<InetSocketAddress> addresses = List.of();

  private int addressIndex;

  /** The target of the latest attempt. */
  private InetSocketAddress address;

  private final Security security;
  private long minRetryDelayNs = DEFAULT_MIN_RETRY_DELAY_NS;
  private long maxRetryDelayNs = DEFAULT_MAX_RETRY_DELAY_NS;
  private long idleTimeoutNs = Long.MAX_VALUE;
  private long connectTimeoutNs = Long.MAX_VALUE;

  private @Nullable Connection connection;
  private boolean isEstablished;

  private boolean isClosed;
  private long lastEventTimeNs;
  private long connectedTimeNs;
  private long handshakeDurationNs;
  private long retryDelayNs;
  private int failureCount;
  private String lastCloseReason = "not connected yet";

  /** The first attempt starts in the first {@link #doWork()}. */
  public ReconnectingLink(
      Network network, InetSocketAddress address, Security security, ConnectionHandler handler) {
    this.network = network;
    addressSource = security.locatePort(address);
    this.address = address;
    this.security = security;
    this.handler = handler;
    this.lastEventTimeNs = network.getClock().nanoTime();
    timeoutClock = new TimeoutClock(lastEventTimeNs);
  }

  /** Reconnects when no data arrives for {@code idleTimeoutNs}. By default there is no limit. */
  public void setIdleTimeoutNs(long idleTimeoutNs) {
    this.idleTimeoutNs = idleTimeoutNs;
  }

  /** Counts the idle timeout from now, for a request on a connection that was idle by design. */
  public void restartIdleTimer() {
    recordEvent(network.getClock().nanoTime());
  }

  /**
   * Abandons an attempt after {@code connectTimeoutNs}, if the network's own timeout is longer.
   * Each consecutive failure doubles it, or a server with a longer queue of handshakes would
   * complete none.
   */
  public void setConnectTimeoutNs(long connectTimeoutNs) {
    this.connectTimeoutNs = connectTimeoutNs;
  }

  /**
   * Sets the range of the backoff; the default is 2 ms to 100 ms. Slow handshakes with a peer that
   * closes each connection at once extend it to up to 2 s.
   */
  public void setRetryDelayNs(long minRetryDelayNs, long maxRetryDelayNs) {
    this.minRetryDelayNs = minRetryDelayNs;
    this.maxRetryDelayNs = maxRetryDelayNs;
  }

  /** Closes the current connection or attempt; the next attempt follows after the backoff. */
  public void reconnect(String reason) {
    if (connection != null) {
      connection.close(reason);
    }
  }

  /** Returns the established connection, or null. */
  public @Nullable Connection getConnection() {
    return isConnected() ? connection : null;
  }

  public boolean isConnected() {
    return isEstablished && connection != null && !connection.isClosed();
  }

  /** Sends on the established connection; returns false if there is none or its queue is full. */
  public boolean send(DirectBuffer buffer, int offset, int length) {
    Connection established = getConnection();
    return established != null && established.send(buffer, offset, length);
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  /** Returns the number of attempts that failed since a connection was last established. */
  public int getFailureCount() {
    return failureCount;
  }

  /** Returns why the last connection or attempt ended. */
  public String getLastCloseReason() {
    return lastCloseReason;
  }

  @Override
  public int doWork() {
    if (isClosed || (isEstablished && idleTimeoutNs == Long.MAX_VALUE)) {
      return 0;
    }
    long nowNs = network.getClock().nanoTime();
    long elapsedNs = nowNs - lastEventTimeNs;
    if (!isEstablished) {
      updateAddresses();
    }
    if (connection == null) {
      if (elapsedNs < retryDelayNs || addresses.isEmpty()) {
        return 0;
      }
      address = addresses.get(addressIndex);
      addressIndex = (addressIndex + 1) % addresses.size();
      recordEvent(nowNs);
      connection = network.connect(address, security, eventForwarder);
      return 1;
    }
    long timeoutNs = isEstablished ? idleTimeoutNs : computeConnectTimeoutNs();
    if (!timeoutClock.checkExpiry(nowNs, timeoutNs) || connection.isClosed()) {
      return 0;
    }
    reconnect(
        (isEstablished ? "no message from " : "no connection to ")
            + address
            + " for "
            + TimeUnit.NANOSECONDS.toMillis(timeoutNs)
            + " ms");
    return 1;
  }

  @Override
  public String roleName() {
    return "link-" + address;
  }

  @Override
  public void onClose() {
    close();
  }

  /** Closes the connection and stops reconnecting. */
  @Override
  public void close() {
    isClosed = true;
    reconnect("link closed");
  }

  /** A host that is off does not refuse an attempt, so one that is outdated is abandoned. */
  @SuppressWarnings("ReferenceEquality") // New information replaces the instance.
  private void updateAddresses() {
    List<InetSocketAddress> current = addressSource.get();
    if (current != addresses) {
      addresses = current;
      addressIndex = 0;
      if (!current.isEmpty() && !current.get(0).equals(address)) {
        reconnect("the peer has another address");
      }
    }
  }

  private long computeConnectTimeoutNs() {
    return (long) Math.scalb((double) connectTimeoutNs, failureCount);
  }

  private long computeRejectionBackoffLimitNs() {
    return Math.max(
        maxRetryDelayNs,
        Math.min(MAX_HANDSHAKE_BACKOFF_NS, HANDSHAKE_BACKOFF_FACTOR * handshakeDurationNs));
  }

  private void recordEvent(long timeNs) {
    lastEventTimeNs = timeNs;
    timeoutClock.restartAt(timeNs);
  }

  private final class EventForwarder implements ConnectionHandler {
    @Override
    public void onConnected(Connection established) {
      isEstablished = true;
      failureCount = 0;
      addressIndex = 0;
      connectedTimeNs = network.getClock().nanoTime();
      handshakeDurationNs = connectedTimeNs - lastEventTimeNs;
      recordEvent(connectedTimeNs);
      handler.onConnected(established);
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      recordEvent(receiveTimeNs);
      handler.onMessage(source, buffer, offset, length, receiveTimeNs);
    }

    @Override
    public void onPartialMessage(Connection source, int receivedLength, long receiveTimeNs) {
      recordEvent(receiveTimeNs);
      handler.onPartialMessage(source, receivedLength, receiveTimeNs);
    }

    @Override
    public void onClosed(Connection closed, String reason) {
      boolean wasEstablished = isEstablished;
      recordEvent(network.getClock().nanoTime());
      connection = null;
      isEstablished = false;
      lastCloseReason = reason;
      // A peer that accepts and then closes at once must not reset the backoff.
      long limitNs = wasEstablished ? computeRejectionBackoffLimitNs() : maxRetryDelayNs;
      boolean wasStable = wasEstablished && lastEventTimeNs - connectedTimeNs > limitNs;
      retryDelayNs = wasStable ? 0 : Math.min(limitNs, Math.max(minRetryDelayNs, 2 * retryDelayNs));
      if (wasEstablished) {
        handler.onClosed(closed, reason);
      } else {
        failureCount++;
      }
    }
  }
}
