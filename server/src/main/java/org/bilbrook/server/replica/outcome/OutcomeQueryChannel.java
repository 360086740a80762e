package org.bilbrook.server.replica.outcome;

import java.util.function.Consumer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.sbe.sequencer.OutcomeQueryDecoder;
import org.bilbrook.transport.Connection;

/**
 * Passes queries from the sequencer's thread, which owns the sources' connections, to the thread
 * that reads the log, and back. A full queue drops the query, which its source then repeats.
 */
public final class OutcomeQueryChannel {
  private final OneToOneConcurrentArrayQueue<OutcomeQuery> received =
      new OneToOneConcurrentArrayQueue<>(Limits.MAX_GATEWAY_COUNT);
  private final OneToOneConcurrentArrayQueue<OutcomeQuery> answered =
      new OneToOneConcurrentArrayQueue<>(Limits.MAX_GATEWAY_COUNT);

  /** Call it on the sequencer's thread. */
  public void addQuery(Connection connection, OutcomeQueryDecoder message, long nowNs) {
    received.offer(new OutcomeQuery(connection, message, nowNs));
  }

  /** Sends the finished replies, and returns their number. Call it on the sequencer's thread. */
  public int sendReplies() {
    return answered.drain(OutcomeQuery::sendReply);
  }

  void drainQueries(Consumer<OutcomeQuery> consumer) {
    received.drain(consumer);
  }

  void addReply(OutcomeQuery query) {
    answered.offer(query);
  }
}
