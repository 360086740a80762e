package org.bilbrook.transport;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Listener} on a non-blocking server socket. */
final class NioListener implements Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(NioListener.class);

  /** All clients of a failed node reconnect at once. The kernel caps this at somaxconn. */
  private static final int BACKLOG = 8192;

  /** Keeps a burst of connects from delaying established connections. */
  private static final int MAX_ACCEPTS_PER_POLL = 8;

  /** The kernel caps this at net.core.rmem_max. */
  private static final int DATAGRAM_BUFFER_LENGTH = 2 << 20;

  /** Bounds the file descriptors that peers can hold without completing a TLS handshake. */
  static final int MAX_HANDSHAKE_COUNT = 2048;

  private final Map<String, Queue<NioConnection>> handshakesByHost = new LinkedHashMap<>();
  private final NioNetwork network;
  private final ServerSocketChannel channel;
  private final SelectionKey key;
  private final InetSocketAddress localAddress;
  private final Security security;
  private final Acceptor acceptor;
  private @Nullable DatagramChannel datagramChannel;
  private @Nullable Acceptor plaintextAcceptor;
  private int handshakeCount;

  NioListener(
      NioNetwork network,
      ServerSocketChannel channel,
      InetSocketAddress address,
      Security security,
      Acceptor acceptor)
      throws IOException {
    this.network = network;
    this.channel = channel;
    this.security = security;
    this.acceptor = acceptor;
    channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
    channel.bind(address, BACKLOG);
    this.localAddress = (InetSocketAddress) channel.getLocalAddress();
    this.key = network.register(channel);
    key.interestOps(SelectionKey.OP_ACCEPT).attach(this);
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  @Override
  public boolean receiveDatagrams(DatagramHandler handler) {
    try {
      datagramChannel = NioNetwork.openDatagramChannel(localAddress);
      datagramChannel.setOption(StandardSocketOptions.SO_RCVBUF, DATAGRAM_BUFFER_LENGTH);
      network.registerDatagramChannel(datagramChannel.bind(localAddress), handler);
      return true;
    } catch (IOException e) {
      LOGGER.warn("cannot receive datagrams on {}: {}", localAddress, e.getMessage());
      CloseHelper.quietClose(datagramChannel);
      return false;
    }
  }

  @Override
  public void acceptPlaintext(Acceptor newAcceptor) {
    plaintextAcceptor = newAcceptor;
  }

  @Override
  public void close() {
    CloseHelper.quietClose(datagramChannel);
    CloseHelper.quietClose(channel);
  }

  void acceptConnections() {
    for (int i = 0; i < MAX_ACCEPTS_PER_POLL && key.isValid(); i++) {
      SocketChannel accepted;
      try {
        accepted = channel.accept();
      } catch (IOException e) {
        // Without a free file descriptor the socket stays ready, and the thread would spin.
        LOGGER.warn("accept on {} failed and is suspended: {}", localAddress, e.getMessage());
        key.interestOps(0);
        return;
      }
      if (accepted == null) {
        return;
      }
      startConnection(accepted);
    }
  }

  void runMaintenance() {
    removeFinishedHandshakes();
    if (key.isValid()) {
      key.interestOps(SelectionKey.OP_ACCEPT);
    }
  }

  /**
   * Closes the oldest of the host that has the most, so that idle connections exclude neither
   * another host nor a client that responds at once.
   */
  private void limitHandshakes() {
    if (handshakeCount >= MAX_HANDSHAKE_COUNT) {
      removeFinishedHandshakes();
    }
    if (handshakeCount >= MAX_HANDSHAKE_COUNT) {
      handshakeCount--;
      Collections.max(handshakesByHost.values(), Comparator.comparingInt(Queue::size))
          .remove()
          .close("more than " + MAX_HANDSHAKE_COUNT + " TLS handshakes are in progress");
    }
  }

  private void removeFinishedHandshakes() {
    handshakeCount = 0;
    for (Queue<NioConnection> connections : handshakesByHost.values()) {
      connections.removeIf(connection -> !connection.isHandshaking());
      handshakeCount += connections.size();
    }
    handshakesByHost.values().removeIf(Queue::isEmpty);
  }

  private void startConnection(SocketChannel accepted) {
    try {
      var remoteAddress = (InetSocketAddress) accepted.getRemoteAddress();
      if (!acceptor.admitConnection(remoteAddress)) {
        // A reset leaves no socket in TIME_WAIT.
        accepted.setOption(StandardSocketOptions.SO_LINGER, 0);
        accepted.close();
        return;
      }
      var connection = new NioConnection(network, accepted, remoteAddress, security, acceptor);
      connection.setPlaintextAcceptor(plaintextAcceptor);
      connection.startSession();
      limitHandshakes();
      handshakesByHost
          .computeIfAbsent(connection.getRemoteHost(), unused -> new ArrayDeque<>())
          .add(connection);
      handshakeCount++;
    } catch (IOException e) {
      LOGGER.debug("a connection accepted on {} failed: {}", localAddress, e.getMessage());
      CloseHelper.quietClose(accepted);
    }
  }
}
