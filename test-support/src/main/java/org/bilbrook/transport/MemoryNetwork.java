package org.bilbrook.transport;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.LangUtil;
import org.agrona.concurrent.NanoClock;

/**
 * Connects to its own listeners, and delivers all flushed bytes in the next poll. Unlike {@link
 * SimulatedNetwork} it allocates nothing for a message, and unlike a socket it never delays one.
 */
public final class MemoryNetwork implements Network {
  private final ConnectionScheduler scheduler = new ConnectionScheduler(LangUtil::rethrowUnchecked);
  private final Map<Integer, Acceptor> acceptorsByPort = new HashMap<>();
  private final List<MemoryConnection> connections = new ArrayList<>();
  private final NanoClock clock;

  public MemoryNetwork(NanoClock clock) {
    this.clock = clock;
  }

  @Override
  public Listener listen(InetSocketAddress address, Security security, Acceptor acceptor) {
    acceptorsByPort.put(address.getPort(), acceptor);
    return new Listener() {
      @Override
      public InetSocketAddress getLocalAddress() {
        return address;
      }

      @Override
      public void close() {
        acceptorsByPort.remove(address.getPort());
      }
    };
  }

  @Override
  public Connection connect(
      InetSocketAddress address, Security security, ConnectionHandler handler) {
    var client = new MemoryConnection(address, null);
    var server =
        new MemoryConnection(
            address, Objects.requireNonNull(acceptorsByPort.get(address.getPort())));
    client.setHandler(handler);
    client.peer = server;
    server.peer = client;
    connections.addAll(List.of(client, server));
    return client;
  }

  @Override
  public int poll() {
    flush();
    int workCount = 0;
    for (int index = 0; index < connections.size(); index++) {
      workCount += connections.get(index).deliverBytes();
    }
    return workCount + scheduler.deliverEvents();
  }

  @Override
  public int awaitAndPoll(long timeoutNs) {
    return poll();
  }

  @Override
  public void flush() {
    scheduler.flushAll();
  }

  @Override
  public void wakeup() {}

  @Override
  public NanoClock getClock() {
    return clock;
  }

  @Override
  public void close() {
    connections.forEach(connection -> connection.close("the network is closed"));
  }

  private final class MemoryConnection extends FramedConnection {
    private final ByteQueue unread = new ByteQueue(scheduler.getQueuePool());
    private final Acceptor acceptor;
    private MemoryConnection peer;

    /** {@code acceptor} is null at the connecting end. */
    MemoryConnection(InetSocketAddress address, Acceptor acceptor) {
      super(scheduler, address);
      this.acceptor = acceptor;
    }

    int deliverBytes() {
      if (!isConnected() && !isClosed()) {
        establishConnection(null, false, acceptor);
      }
      int length = unread.getSize();
      if (length == 0 || !isReadingAllowed()) {
        return 0;
      }
      receive(unread.getBuffer(), unread.getHead(), length, clock.nanoTime());
      unread.remove(length);
      return 1;
    }

    @Override
    void writeOutbound() {
      if (!outbound.isEmpty()) {
        peer.unread.append(outbound.getBuffer(), outbound.getHead(), outbound.getSize());
        outbound.remove(outbound.getSize());
      }
      if (isDraining()) {
        close("drained");
      }
    }

    @Override
    void closeStream() {
      peer.close("closed by peer");
    }

    @Override
    void onReadStateChanged() {}
  }
}
