package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.List;
import org.bilbrook.server.node.release.FetchResult;

/**
 * The latest replies with old history. Readers that are near each other share them, so that the
 * relay fetches a batch once for all. Only the fetch thread uses it.
 */
final class RecentHistory {
  private static final long MAX_TOTAL_LENGTH = 32 << 20;

  /** Bounds the duration of a search. */
  private static final int MAX_REPLY_COUNT = 64;

  private record Reply(long epoch, List<SpoolEntry> entries, long length) {}

  private final ArrayDeque<Reply> replies = new ArrayDeque<>();
  private long totalLength;

  /** Stores the consecutive batches {@code entries}, and evicts the oldest replies. */
  void addReply(Spool spool, List<SpoolEntry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    long length = entries.stream().mapToLong(SpoolEntry::getHeapBytes).sum();
    replies.addFirst(new Reply(spool.getEpoch(), List.copyOf(entries), length));
    totalLength += length;
    while (totalLength > MAX_TOTAL_LENGTH || replies.size() > MAX_REPLY_COUNT) {
      totalLength -= replies.removeLast().length();
    }
  }

  /** Completes {@code fetch} if a reply contains its first batch, and returns whether one does. */
  boolean answerFetch(Fetch fetch) {
    for (Reply reply : replies) {
      List<SpoolEntry> entries = reply.entries();
      long index = fetch.batchNumber - entries.getFirst().batchNumber();
      if (reply.epoch() == fetch.spool.getEpoch() && index >= 0 && index < entries.size()) {
        fetch.entries.addAll(entries.subList((int) index, entries.size()));
        fetch.result = FetchResult.createSuccess(entries.getLast().batchNumber() + 1);
        return true;
      }
    }
    return false;
  }
}
