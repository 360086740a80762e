package org.bilbrook.log.history;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.bilbrook.log.LogMembership;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** A connection to a peer's history port, opened on demand. Events go to the latest sender. */
final class HistoryLink implements ConnectionHandler {
  private final Network network;
  private final LogMembership.Member peer;
  private final Security security;
  private final Supplier<List<InetSocketAddress>> addressSource;
  private @Nullable Connection connection;

  /** The attempts since a connection was last established. */
  private int attemptCount;

  /** Null unless a reply is outstanding. */
  private @Nullable ConnectionHandler requester;

  HistoryLink(Network network, LogMembership.Member peer, Security security) {
    this.network = network;
    this.peer = peer;
    this.security = security;
    addressSource = security.locatePort(peer.historyAddress());
  }

  String getName() {
    return peer.name();
  }

  /** Sends a request; {@code handler} gets its one reply or the close of the connection. */
  void sendRequest(ConnectionHandler handler, DirectBuffer buffer, int length) {
    if (connection == null || connection.isClosed()) {
      List<InetSocketAddress> addresses = addressSource.get();
      InetSocketAddress address =
          addresses.isEmpty()
              ? peer.historyAddress()
              : addresses.get(Math.floorMod(attemptCount++, addresses.size()));
      connection = network.connect(address, security, this);
    }
    requester = handler;
    connection.send(buffer, 0, length);
    connection.flush();
  }

  /** Closes the connection without telling the requester. */
  void close(String reason) {
    if (connection != null) {
      connection.close(reason);
      connection = null;
    }
    requester = null;
  }

  @Override
  public void onConnected(Connection established) {
    attemptCount = 0;
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    if (requester != null && source.equals(connection)) {
      requester.onMessage(source, buffer, offset, length, receiveTimeNs);
      requester = null;
    }
  }

  @Override
  public void onClosed(Connection source, String reason) {
    if (requester != null && source.equals(connection)) {
      requester.onClosed(source, reason);
      requester = null;
    }
  }
}
