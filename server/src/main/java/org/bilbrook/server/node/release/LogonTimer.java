package org.bilbrook.server.node.release;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.transport.Connection;

/** Bounds the number and the lifetime of connections whose peers have not identified themselves. */
public final class LogonTimer {
  private static final long TIMEOUT_S = 5;
  private static final int MAX_CONNECTION_COUNT = 2048;

  private final SequencedMap<Connection, Long> deadlinesNs = new LinkedHashMap<>();

  /** Starts the timer of {@code connection}, and limits its messages to the length of a logon. */
  public void add(Connection connection, long nowNs) {
    connection.setMaxMessageLength(FeedCodec.MAX_CONTROL_MESSAGE_LENGTH);
    if (deadlinesNs.size() == MAX_CONNECTION_COUNT) {
      deadlinesNs.pollFirstEntry().getKey().close("too many connections await a logon");
    }
    deadlinesNs.put(connection, nowNs + TimeUnit.SECONDS.toNanos(TIMEOUT_S));
  }

  public void remove(Connection connection) {
    deadlinesNs.remove(connection);
  }

  /** Closes the connections whose timeout has passed. */
  public void closeExpired(long nowNs) {
    while (!deadlinesNs.isEmpty()) {
      Map.Entry<Connection, Long> oldest = deadlinesNs.firstEntry();
      if (nowNs - oldest.getValue() < 0) {
        return;
      }
      oldest.getKey().close("no logon within " + TIMEOUT_S + " s");
      deadlinesNs.pollFirstEntry();
    }
  }
}
