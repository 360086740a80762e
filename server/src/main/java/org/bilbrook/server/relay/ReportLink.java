package org.bilbrook.server.relay;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.ReportsOnlyEncoder;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ReconnectingLink;

/**
 * A forwarding edge's connection to one replica, for its reports. If they went through its parents,
 * the leader could not tell a failed edge from the child of one.
 */
final class ReportLink implements ConnectionHandler {
  final ReconnectingLink link;

  ReportLink(TreeNode node, NodeConfig replica) {
    link = ParentLink.createLink(node, replica, this);
  }

  @Override
  public void onConnected(Connection connection) {
    var codec = new FeedCodec();
    codec.sendMessage(connection::send, codec.startMessage(new ReportsOnlyEncoder()));
  }

  /** A message only restarts the link's idle timer. */
  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {}
}
