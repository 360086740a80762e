package org.bilbrook.server.release;

import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.server.archive.BatchArchive;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;

/**
 * Serves replay requests in turns, on a thread that carries no live traffic. Replicas serve relays
 * and relays serve firms with the same protocol.
 */
public final class ReplayServer implements Agent {
  private final BatchSource source;
  private final NanoClock clock;
  private final List<ReplaySession> activeSessions = new ArrayList<>();

  public ReplayServer(BatchSource source, NanoClock clock) {
    this.source = source;
    this.clock = clock;
  }

  /** Creates a replica's server, which listens for relays on the network of {@code node}. */
  public static ReplayServer createForReplica(TreeNode node, BatchArchive archive) {
    var server = new ReplayServer(new ArchiveBatchSource(archive), node.network().getClock());
    node.network()
        .listen(
            node.config().getBindAddress(node.config().ports().getReplayPort()),
            Security.forMutualServer(node.tlsMaterial()),
            connection -> {
              node.requireRelay(connection);
              return server.addSession(connection, ReplayAccount.UNLIMITED);
            });
    return server;
  }

  /** Returns the handler of an authenticated connection. */
  public ConnectionHandler addSession(Connection connection, ReplayAccount account) {
    return new ReplaySession(connection, source, account, activeSessions::add);
  }

  @Override
  public int doWork() {
    int workCount = 0;
    for (int i = 0; i < activeSessions.size(); i++) {
      ReplaySession session = activeSessions.get(i);
      if (session.isActive() && session.serveRequest(clock.nanoTime()) > 0) {
        workCount++;
      }
    }
    activeSessions.removeIf(session -> !session.isActive());
    return workCount;
  }

  @Override
  public String roleName() {
    return "replay";
  }
}
