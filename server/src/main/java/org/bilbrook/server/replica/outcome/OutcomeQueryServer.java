package org.bilbrook.server.replica.outcome;

import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.server.node.release.FetchServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers outcome queries from a replica's log, in turns that rotate among the firms. */
public final class OutcomeQueryServer implements FetchServer.SharedTask {
  private static final Logger LOG = LoggerFactory.getLogger(OutcomeQueryServer.class);

  /** The bytes of the log after which a turn ends, and the least that it is charged. */
  private static final int TURN_LENGTH = 256 * 1024;

  /** An older query is answered after its next turn, even without a block, to show progress. */
  private static final long MAX_REPLY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final OutcomeQueryChannel channel;
  private final LogReader reader;
  private final LongSupplier epoch;
  private final NanoClock clock;

  /** By firm and then by gateway, both in the order of their next turns. */
  private final SequencedMap<Integer, SequencedMap<Integer, OutcomeQuery>> queries =
      new LinkedHashMap<>();

  /** A gateway's next query usually continues its last one. */
  private final Int2ObjectHashMap<OutcomeCursor> cursorsByGateway = new Int2ObjectHashMap<>();

  private long cursorEpoch;

  public OutcomeQueryServer(
      OutcomeQueryChannel channel, LogReader reader, LongSupplier epoch, NanoClock clock) {
    this.channel = channel;
    this.reader = reader;
    this.epoch = epoch;
    this.clock = clock;
  }

  @Override
  public int runTurn() {
    channel.drainQueries(this::enqueueQuery);
    if (queries.isEmpty()) {
      return 0;
    }
    SequencedMap<Integer, OutcomeQuery> firmQueries = queries.pollFirstEntry().getValue();
    OutcomeQuery query = firmQueries.pollFirstEntry().getValue();
    if (!firmQueries.isEmpty()) {
      queries.putLast(query.firmId, firmQueries);
    }
    int readLength = serveQuery(query);
    if (query.isReplyComplete() || clock.nanoTime() - query.receiveTimeNs >= MAX_REPLY_DELAY_NS) {
      channel.addReply(query);
    } else {
      enqueueQuery(query);
    }
    return Math.max(readLength, TURN_LENGTH);
  }

  /** Replaces the gateway's earlier query, whose session has ended or has repeated it. */
  private void enqueueQuery(OutcomeQuery query) {
    queries.computeIfAbsent(query.firmId, _ -> new LinkedHashMap<>()).put(query.gatewayId, query);
  }

  /** Returns the bytes read. */
  private int serveQuery(OutcomeQuery query) {
    if (query.epoch != epoch.getAsLong()) {
      query.completeAsUnavailable();
      return 0;
    }
    OutcomeCursor cursor = selectCursor(query);
    long startLength = cursor.getReadLength();
    try {
      while (!query.isReplyComplete() && cursor.getReadLength() - startLength < TURN_LENGTH) {
        switch (cursor.readEntry(query::tryAddBlock)) {
          case IN_PROGRESS -> {}
          case EXPIRED -> query.completeAsExpired(cursor.getNextSequence());
          case UNAVAILABLE -> query.completeAsUnavailable();
        }
      }
    } catch (CorruptLogException | UncheckedIOException e) {
      // The reader has reported the damage, and the source repeats the query until the repair.
      LOG.debug("Cannot read the outcomes of gateway {}: {}", query.gatewayId, e.getMessage());
      query.completeAsUnavailable();
    }
    return (int) (cursor.getReadLength() - startLength);
  }

  private OutcomeCursor selectCursor(OutcomeQuery query) {
    if (cursorEpoch != query.epoch) {
      cursorEpoch = query.epoch;
      cursorsByGateway.clear();
    }
    OutcomeCursor cursor = cursorsByGateway.get(query.gatewayId);
    if (cursor == null || cursor.getNextSequence() != query.getNextSequence()) {
      cursor = new OutcomeCursor(reader, query.gatewayId, query.getNextSequence());
      cursorsByGateway.put(query.gatewayId, cursor);
    }
    return cursor;
  }
}
