package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.release.FetchResult;
import org.bilbrook.server.node.release.FetchServer;
import org.bilbrook.server.node.release.TopicStarts;
import org.bilbrook.server.node.time.MarketClock;
import org.jspecify.annotations.Nullable;

/** Finds released batches for one participant: in the spool, or else through the fetch thread. */
final class BatchReader {
  static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** After failures for this long, the participant is sent to another relay. */
  private static final long UNAVAILABLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  /** Longer than a deposed leader, whose release position is stale, goes on sending heartbeats. */
  private static final long END_CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(700);

  /** The heap memory of a full reply with old history, unless its last batch is long. */
  private static final long REPLY_BYTES =
      FetchServer.MAX_REPLY_LENGTH
          + FetchServer.MAX_REPLY_LENGTH
              / FetchServer.MIN_CHARGED_LENGTH
              * SpoolEntry.OVERHEAD_BYTES;

  private final Spool spool;
  private final ParticipantMemory memory;
  private final BatchFetcher fetcher;
  private final MarketClock clock;
  private final long logonTimeNs;
  private @Nullable Fetch fetch;
  private ArrayDeque<SpoolEntry> history = new ArrayDeque<>();
  private @Nullable FetchResult failure;
  private DirectBuffer topics = ResultList.NO_RECORDS;
  private @Nullable TopicStarts topicStarts;
  private boolean includesEvents;
  private boolean hasEarlierRecord;
  private long historyBytes;
  private long awaitedBatchNumber = -1;
  private long historyEndBatchNumber = -1;
  private long waitStartNs;
  private long retryTimeNs;

  /** {@code logonTimeNs} is monotonic, since the relay may have no market time yet. */
  BatchReader(WorkerContext context, Spool spool, long logonTimeNs) {
    this.spool = spool;
    fetcher = context.fetcher;
    memory = context.memory;
    clock = context.node.marketClock();
    this.logonTimeNs = logonTimeNs;
  }

  /** Returns the released batch, or null while it is being fetched or after a failure. */
  @Nullable SpoolEntry readBatch(long batchNumber, long nowNs) {
    while (!history.isEmpty() && history.getFirst().batchNumber() != batchNumber) {
      historyBytes -= history.removeFirst().getHeapBytes();
    }
    SpoolEntry entry = history.isEmpty() ? spool.getCompleteEntry(batchNumber) : history.getFirst();
    if (entry == null && spool.isMissing(batchNumber)) {
      pollFetch(batchNumber, 0, nowNs);
    }
    return entry;
  }

  /** Makes {@link #locateSequence} return the first batch after the previous record. */
  void setIncludesEvents(boolean value) {
    includesEvents = value;
    hasEarlierRecord = false;
  }

  /** Returns the batch that holds {@code sequence}, or 0 until it is known or after a failure. */
  long locateSequence(long sequence, long nowNs) {
    return pollFetch(0, sequence, nowNs);
  }

  /** Returns whether the batch that was located with events also holds the previous record. */
  boolean hasEarlierRecord() {
    return hasEarlierRecord;
  }

  /** Returns where {@code names} start, or null until it is known or after a failure. */
  @Nullable TopicStarts locateTopics(DirectBuffer names, long nowNs) {
    topics = names;
    if (topicStarts == null) {
      pollFetch(0, FeedCodec.LATEST_SNAPSHOTS, nowNs);
    }
    return topicStarts;
  }

  /** Returns why the last read cannot succeed here, or null, and clears it. */
  @Nullable FetchResult takeFailure() {
    FetchResult result = failure;
    failure = null;
    return result;
  }

  /**
   * Returns whether a release position of {@code leaderTimeNs} covers all that preceded the logon.
   */
  boolean isEndConfirmed(long leaderTimeNs) {
    return followsLogon(leaderTimeNs - END_CONFIRMATION_NS);
  }

  /** Returns false while the relay has no market time to compare {@code marketTimeNs} with. */
  boolean followsLogon(long marketTimeNs) {
    return clock.isSynchronized() && marketTimeNs >= clock.toMarketTimeNs(logonTimeNs);
  }

  /** Returns the heap memory of the history that is requested, or fetched and not read. */
  long getHistoryBytes() {
    return fetch != null && fetch.isHistory()
        ? Math.max(REPLY_BYTES, fetch.result == null ? 0 : sumHeapBytes(fetch.entries))
        : historyBytes;
  }

  void close() {
    cancelFetch();
    history.clear();
    historyBytes = 0;
    memory.cancelRequest(this);
  }

  private static long sumHeapBytes(ArrayDeque<SpoolEntry> entries) {
    return entries.stream().mapToLong(SpoolEntry::getHeapBytes).sum();
  }

  private void cancelFetch() {
    if (fetch != null) {
      fetch.isCancelled = true;
      fetch = null;
    }
  }

  /** Returns the {@code nextBatchNumber} of a fetch that has just succeeded, and otherwise 0. */
  private long pollFetch(long batchNumber, long sequence, long nowNs) {
    if (batchNumber != awaitedBatchNumber) {
      cancelFetch();
      awaitedBatchNumber = batchNumber;
      waitStartNs = nowNs;
      retryTimeNs = nowNs;
    }
    Fetch current = fetch;
    if (current == null) {
      if (nowNs - retryTimeNs >= 0) {
        var request = new Fetch(spool, batchNumber, sequence);
        if (request.isHistory() && !memory.tryReserveBytes(this, REPLY_BYTES, nowNs)) {
          waitStartNs = nowNs;
          return 0;
        }
        fetch = request;
        fetch.topics = sequence == FeedCodec.LATEST_SNAPSHOTS ? topics : ResultList.NO_RECORDS;
        fetch.includesEvents = includesEvents;
        fetch.isSequential = batchNumber == historyEndBatchNumber;
        fetcher.submitFetch(fetch);
      }
      return 0;
    }
    FetchResult result = current.result;
    if (result == null) {
      return 0;
    }
    fetch = null;
    if (result.status() == Status.OK) {
      long replyBytes = sumHeapBytes(current.entries);
      history = current.entries;
      historyBytes = replyBytes;
      memory.reserveBytes(Math.max(0, replyBytes - REPLY_BYTES));
      historyEndBatchNumber = history.isEmpty() ? -1 : result.nextBatchNumber();
      topicStarts = current.topicStarts;
      hasEarlierRecord = result.firstSequence() != 0;
      return result.nextBatchNumber();
    }
    boolean isFinal =
        result.status() == Status.BEFORE_START
            || (result.status() == Status.BEYOND_END && isEndConfirmed(current.leaderTimeNs));
    if (isFinal) {
      failure = result;
    } else if (nowNs - waitStartNs > UNAVAILABLE_TIMEOUT_NS) {
      failure =
          result.isDamaged()
              ? result
              : FetchResult.createFailure(Status.UNAVAILABLE, result.reason());
    }
    retryTimeNs = nowNs + RETRY_DELAY_NS;
    return 0;
  }
}
