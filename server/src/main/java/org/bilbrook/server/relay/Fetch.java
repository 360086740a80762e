package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.release.FetchResult;
import org.bilbrook.server.node.release.ReleasePosition;
import org.bilbrook.server.node.release.TopicStarts;
import org.jspecify.annotations.Nullable;

/**
 * A worker's request to the fetch thread, for missing batches or the batch of a sequence number.
 */
final class Fetch {
  /** A gap is divided into requests of about this length, so that several sources share it. */
  private static final int GAP_REQUEST_LENGTH = 1 << 20;

  /** Assumed for a batch whose key is missing too. */
  private static final int DEFAULT_BATCH_LENGTH = 32 << 10;

  final Spool spool;

  /** The first batch to fetch, or 0 to locate {@link #sequence}. */
  final long batchNumber;

  final long lastBatchNumber;
  final long sequence;

  /** The release position at the time of the request; no later batch is fetched. */
  final long releasedBatchNumber;

  /** The market time at which the leader had released no later batch. */
  final long leaderTimeNs;

  /** The term of that leader. */
  final long leaderTerm;

  /** Whether the batches go into the spool for all readers, instead of into {@link #entries}. */
  final boolean isGap;

  /** Consecutive batches of old history. The worker may use it once {@link #result} is set. */
  final ArrayDeque<SpoolEntry> entries = new ArrayDeque<>();

  /** For the fetch thread: what each source that was asked has answered, or null until it does. */
  final Map<String, @Nullable FetchResult> resultsBySource = new HashMap<>();

  /** For the fetch thread: the released batch against which a replica confirms its log. */
  ReleasePosition reference;

  /** For the fetch thread: the request for an earlier {@link #reference}, at most one. */
  @Nullable Fetch referenceFetch;

  /** With {@link FeedCodec#LATEST_SNAPSHOTS}, the encoded topics; for a checkpoint, its request. */
  DirectBuffer topics = ResultList.NO_RECORDS;

  /** Their starts. The worker may use them once {@link #result} is set. */
  @Nullable TopicStarts topicStarts;

  /**
   * Whether the reader has just finished the preceding reply, and so will need the next one too.
   */
  boolean isSequential;

  /** With {@link FeedCodec#CHECKPOINT}, the encoded reply, once {@link #result} is set. */
  @Nullable DirectBuffer checkpoint;

  boolean includesEvents;
  boolean canChangeReference = true;

  volatile @Nullable FetchResult result;
  volatile boolean isCancelled;

  Fetch(Spool spool, long batchNumber, long sequence) {
    this.spool = spool;
    this.batchNumber = batchNumber;
    this.sequence = sequence;
    leaderTerm = spool.getLeaderTerm();
    leaderTimeNs = spool.getLeaderTimeNs();
    reference = spool.getReleasePosition();
    releasedBatchNumber = reference.batchNumber();
    isGap = batchNumber > 0 && spool.isGap(batchNumber);
    lastBatchNumber = isGap ? findRequestEnd() : releasedBatchNumber;
  }

  /** Returns whether this requests batches that do not go into the spool. */
  boolean isHistory() {
    return !isGap && batchNumber > 0;
  }

  boolean coversGap(long number) {
    return isGap && batchNumber <= number && number <= lastBatchNumber;
  }

  /** Returns whether a successful reply to this request also answers {@code other}. */
  boolean isAnswerTo(Fetch other) {
    return other.isGap
        ? coversGap(other.batchNumber)
        : equals(other) || (isHistory() && batchNumber == other.batchNumber);
  }

  private long findRequestEnd() {
    long last = batchNumber;
    for (int length = 0;
        length < GAP_REQUEST_LENGTH && last < releasedBatchNumber && spool.isMissing(last + 1);
        last++) {
      TreeKeyDecoder key = spool.getKey(last + 1);
      length += key == null ? DEFAULT_BATCH_LENGTH : key.fullLength();
    }
    return last;
  }
}
