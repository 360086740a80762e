package org.bilbrook.server.node.release;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.AttachDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;

/**
 * Accepts plain data connections, each tied by a one-time ticket to an authenticated connection.
 */
public final class TicketAcceptor {
  private record Claim(Connection owner, Consumer<Connection> onAttached) {}

  private final TreeNode node;
  private final int port;
  private final FeedCodec codec = new FeedCodec();
  private final LogonTimer logonTimer = new LogonTimer();
  private final Map<ByteBuffer, Claim> claimsByTicket = new HashMap<>();

  public TicketAcceptor(TreeNode node, int port) {
    this.node = node;
    this.port = port;
    node.network()
        .listen(node.config().getBindAddress(port), Security.PLAIN, this::acceptConnection);
  }

  public int getPort() {
    return port;
  }

  /** Returns a ticket that is valid while {@code owner} is open. */
  public byte[] issueTicket(Connection owner, Consumer<Connection> onAttached) {
    byte[] ticket = new byte[AttachDecoder.ticketLength()];
    node.random().nextBytes(ticket);
    claimsByTicket.put(ByteBuffer.wrap(ticket), new Claim(owner, onAttached));
    return ticket;
  }

  /** Makes {@code ticket} void, unless it has been used. */
  public void revokeTicket(byte[] ticket) {
    claimsByTicket.remove(ByteBuffer.wrap(ticket));
  }

  /** Closes connections that have presented no ticket in time, and discards void tickets. */
  public void closeExpired(long nowNs) {
    logonTimer.closeExpired(nowNs);
    claimsByTicket.values().removeIf(claim -> claim.owner().isClosed());
  }

  private ConnectionHandler acceptConnection(Connection connection) {
    logonTimer.add(connection, node.getMonotonicTimeNs());
    return this::onAttach;
  }

  private void onAttach(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    byte[] ticket = new byte[AttachDecoder.ticketLength()];
    codec
        .readMessage(new AttachDecoder(), buffer, offset, length)
        .getTicket(ticket, 0, ticket.length);
    Claim claim = claimsByTicket.remove(ByteBuffer.wrap(ticket));
    if (claim == null || claim.owner().isClosed()) {
      connection.close("unknown or used ticket");
      return;
    }
    logonTimer.remove(connection);
    connection.setHandler(new AttachedHandler(claim.owner()));
    claim.onAttached().accept(connection);
  }

  private record AttachedHandler(Connection owner) implements ConnectionHandler {
    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      source.close("a data connection takes no message after Attach");
    }

    @Override
    public void onClosed(Connection closed, String reason) {
      owner.closeAfterFlush("data connection closed: " + reason);
    }
  }
}
