package org.bilbrook.server.node.release;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;

/**
 * Serves replay requests on a thread that carries no live traffic. Replicas serve relays and relays
 * serve firms with the same protocol.
 *
 * <p>With equal shares, readers that together need more than the thread's capacity would never
 * reach the live stream. So only as many as can gain on the feed are preferred, the nearest to it
 * first. The last of them gets twice the turns, which brings them to one position, where they share
 * their fetches. The others share a quarter of the turns and any spare time. See
 * journal/replay-order.md.
 */
public final class ReplayServer implements Agent {
  private static final int PREFERRED_TURNS_PER_OTHER_TURN = 3;
  private static final Comparator<ReplaySession> NEAREST_FIRST =
      Comparator.comparingLong(ReplaySession::getNextBatchNumber).reversed();

  private final BatchSource source;
  private final NanoClock clock;
  private final ArrayDeque<ReplaySession> activeSessions = new ArrayDeque<>();
  private final List<ReplaySession> preferredSessions = new ArrayList<>();
  private final ReplayCapacity capacity = new ReplayCapacity();
  private int otherTurnCredit;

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
    return new ReplaySession(connection, source, account, capacity, activeSessions::add);
  }

  @Override
  public int doWork() {
    if (activeSessions.isEmpty()) {
      return 0;
    }
    selectPreferredSessions();
    int preferredTurnCount = 0;
    for (ReplaySession session : preferredSessions) {
      preferredTurnCount += serveSession(session);
    }
    if (!preferredSessions.isEmpty()) {
      preferredTurnCount += serveSession(preferredSessions.getLast());
    }
    int workCount = preferredTurnCount + serveOtherSessions(preferredTurnCount);
    activeSessions.removeIf(session -> !session.isActive());
    return workCount;
  }

  @Override
  public String roleName() {
    return "replay";
  }

  private void selectPreferredSessions() {
    preferredSessions.clear();
    long nowNs = clock.nanoTime();
    long watermark = 0;
    for (ReplaySession session : activeSessions) {
      watermark = Math.max(watermark, session.getWatermark());
      session.setPreferred(false);
      if (session.isAdvancing() && session.isReady(nowNs)) {
        preferredSessions.add(session);
      }
    }
    capacity.addSample(watermark, nowNs);
    preferredSessions.sort(NEAREST_FIRST);
    int preferredCount = capacity.selectPreferredCount(preferredSessions.size());
    while (preferredSessions.size() > preferredCount) {
      preferredSessions.removeLast();
    }
    preferredSessions.forEach(session -> session.setPreferred(true));
  }

  /** Returns the number of turns taken, which is 0 if the session must wait. */
  private int serveSession(ReplaySession session) {
    return Math.min(1, session.serveRequest(clock.nanoTime()));
  }

  /** Continues the rotation where the last call ended, and returns the number of turns. */
  private int serveOtherSessions(int preferredTurnCount) {
    otherTurnCredit +=
        preferredTurnCount == 0 ? PREFERRED_TURNS_PER_OTHER_TURN : preferredTurnCount;
    int maxTurnCount = otherTurnCredit / PREFERRED_TURNS_PER_OTHER_TURN;
    otherTurnCredit %= PREFERRED_TURNS_PER_OTHER_TURN;
    int turnCount = 0;
    for (int i = activeSessions.size(); i > 0 && turnCount < maxTurnCount; i--) {
      ReplaySession session = activeSessions.removeFirst();
      activeSessions.addLast(session);
      turnCount += session.isPreferred() ? 0 : serveSession(session);
    }
    return turnCount;
  }
}
