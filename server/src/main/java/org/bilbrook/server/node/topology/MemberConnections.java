package org.bilbrook.server.node.topology;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.transport.Connection;

/** One thread's accepted connections from other nodes, which a node's removal must end. */
public final class MemberConnections {
  private final List<Connection> connections = new ArrayList<>();
  private Topology checkedTopology = Topology.EMPTY;

  /** Tracks {@code connection} and returns true if its peer is a member, or else closes it. */
  public boolean admitConnection(Connection connection, Topology topology) {
    connections.removeIf(Connection::isClosed);
    return !closeUnlessMember(connection, topology) && connections.add(connection);
  }

  /** Closes the connections of nodes that {@code topology} lacks. Cheap enough to poll. */
  @SuppressWarnings("ReferenceEquality") // Each change replaces the instance.
  public void closeRemoved(Topology topology) {
    if (topology != checkedTopology) {
      checkedTopology = topology;
      connections.removeIf(connection -> closeUnlessMember(connection, topology));
    }
  }

  private static boolean closeUnlessMember(Connection connection, Topology topology) {
    String name = String.valueOf(connection.getPeerName());
    if (topology.findMember(name) != null) {
      return false;
    }
    connection.closeAfterFlush(name + " is not a member of this cluster");
    return true;
  }
}
