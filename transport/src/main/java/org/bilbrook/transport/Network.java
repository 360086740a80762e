package org.bilbrook.transport;

import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Non-blocking, message-framed connections that belong to one thread.
 *
 * <p>Only {@link #wakeup()} may be called from another thread. Handlers run only inside {@link
 * #poll()} and {@link #awaitAndPoll(long)}, never inside {@code connect}, {@code send} or {@code
 * close}, so a caller is never re-entered.
 */
public interface Network extends AutoCloseable {
  /**
   * Accepts connections on {@code address}; port 0 selects an ephemeral port.
   *
   * @throws java.io.UncheckedIOException if the address cannot be bound
   */
  Listener listen(InetSocketAddress address, Security security, Acceptor acceptor);

  /**
   * Starts to connect. A failure is reported by {@link ConnectionHandler#onClosed} without a
   * preceding {@code onConnected}. Messages sent before the connection is established are queued.
   * An unresolved {@code address} is resolved without blocking the caller.
   */
  Connection connect(InetSocketAddress address, Security security, ConnectionHandler handler);

  /** Reads every ready connection, runs handlers, flushes, and returns the work count. */
  int poll();

  /**
   * Makes a poll that has run for {@code maxDurationNs} defer the remaining accepted connections.
   * The next polls read those before any other input, except from listeners and the connections
   * that this network opened. The thread's timers then keep running under any load.
   */
  default void limitPollDuration(long maxDurationNs) {}

  /** Limits the heap memory that this network keeps for reuse by its connections' queues. */
  default void limitPooledBytes(long maxBytes) {}

  /** Returns whether the last poll left input unread because of {@link #limitPollDuration}. */
  default boolean hasDeferredInput() {
    return false;
  }

  /**
   * Like {@link #poll()}, but first blocks until a connection is ready, {@link #wakeup()} is called
   * or about {@code timeoutNs} has elapsed.
   */
  int awaitAndPoll(long timeoutNs);

  /** Writes the queued messages of all connections as far as their sockets accept them. */
  void flush();

  /** Ends the current or next {@link #awaitAndPoll(long)} early. Thread-safe. */
  void wakeup();

  /** Returns the monotonic clock from which {@code receiveTimeNs} is read. */
  NanoClock getClock();

  /**
   * Returns a monotonic clock that no time daemon slews, or null if the host has none. The default
   * suits a simulated host without such a daemon.
   */
  default @Nullable NanoClock getUnslewedClock() {
    return getClock();
  }

  /**
   * Lets {@code executor} read and decrypt the backlog of the TLS connections opened later. Their
   * handlers see no difference. It runs at most one task at a time, and none within {@code
   * execute}.
   */
  default void enableReadAhead(Executor executor) {}

  /**
   * Asks the kernel to stamp what arrives on the TLS connections and datagram sockets opened later.
   */
  default void enableArrivalTimes() {}

  /**
   * Returns when the message or datagram that a handler is processing arrived at this host, which
   * excludes its time in the socket buffer. The result is on {@link #getClock}, and never precedes
   * the arrival of the message's last byte. It is {@code receiveTimeNs} if nothing earlier is
   * known.
   */
  default long getArrivalTimeNs(long receiveTimeNs) {
    return receiveTimeNs;
  }

  /** Closes all listeners and connections without running their handlers. */
  @Override
  void close();
}
