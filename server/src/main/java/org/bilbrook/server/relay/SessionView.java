package org.bilbrook.server.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.StreamNames;
import org.bilbrook.protocol.sbe.feed.KeyEncoder;
import org.bilbrook.server.node.admin.Firm;
import org.jspecify.annotations.Nullable;

/**
 * Selects the results that travel with one session's keys: the private ones that its firm receives
 * or has published, and those of its topics. See journal/private-results.md.
 */
final class SessionView {
  /** The most of {@link #getTopicBytes} for each encoded byte of a long list. */
  static final int BYTES_PER_TOPIC_BYTE = 5;

  private final ResultCache cache;
  private final Spool spool;
  private final DirectBuffer firmName;
  private final long firmNameHash;
  private final BitSet gatewayIds = new BitSet();
  private final UnsafeBuffer record = new UnsafeBuffer();
  private final ResultCursor cursor = new ResultCursor();
  private DirectBuffer topics = ResultList.NO_RECORDS;
  private @Nullable LongHashSet topicHashes;
  private ResultCache.@Nullable Index index;
  private boolean isOrderingSelected;

  SessionView(ResultCache cache, Spool spool, Firm firm) {
    this.cache = cache;
    this.spool = spool;
    firmName = new UnsafeBuffer(firm.name().getBytes(UTF_8));
    firmNameHash = cache.hashName(firmName, 0, firmName.capacity());
    setFirm(firm);
  }

  /** A gateway id never passes to another firm, so it identifies a result's publisher. */
  void setFirm(Firm firm) {
    firm.gatewayIds().forEach(gatewayIds::set);
  }

  /** Limits the session to the encoded {@code names} and to its private results. */
  void selectTopics(DirectBuffer names) {
    var hashes = new LongHashSet();
    StreamNames.visitTopics(
        names,
        (name, nameOffset, nameLength) -> hashes.add(cache.hashName(name, nameOffset, nameLength)));
    topics = names;
    topicHashes = hashes;
  }

  /** Selects the ordering feed, unless the session has topics. */
  void selectOrdering() {
    isOrderingSelected = true;
  }

  boolean isOrderingOnly() {
    return isOrderingSelected && !isFiltered();
  }

  boolean isFiltered() {
    return topicHashes != null;
  }

  /** Returns the heap memory of the topics and their hashes. */
  long getTopicBytes() {
    return topics.capacity()
        + (topicHashes == null ? 0L : (long) Long.BYTES * topicHashes.capacity());
  }

  DirectBuffer getTopics() {
    return topics;
  }

  /**
   * Returns the entry to send for {@code entry}, and prepares {@link #appendResults}. If its
   * results were altered in transit, it returns null and has the batch fetched again.
   */
  @Nullable SpoolEntry selectEntry(SpoolEntry entry) {
    if (!isFiltered() && !isOrderingSelected && entry.requireKey().privateLength() == 0) {
      index = null;
      return entry;
    }
    index = isFiltered() ? cache.findTopicIndex(entry) : cache.findPrivateIndex(entry);
    SpoolEntry selected = isOrderingOnly() ? cache.findOrderingEntry(entry) : entry;
    if (index == null || selected == null) {
      spool.removeCiphertext(entry);
      return null;
    }
    return isFiltered() ? cache.getEntryWithoutRecords(entry) : selected;
  }

  /** Appends this session's results of the last selected entry. */
  void appendResults(KeyEncoder message) {
    ResultCache.Index results = index;
    if (results == null) {
      return;
    }
    DirectBuffer records = results.results.getRecords();
    for (int i = 0; i < results.nameHashes.size(); i++) {
      if (isSelected(results, i)) {
        int offset = results.offsets.getInt(i);
        int length = results.offsets.getInt(i + 1) - offset;
        message.buffer().putBytes(message.limit(), records, offset, length);
        message.limit(message.limit() + length);
      }
    }
  }

  private boolean isSelected(ResultCache.Index results, int i) {
    long nameHash = results.nameHashes.getLong(i);
    int gatewayId = results.gatewayIds.getInt(i);
    if (gatewayId == ResultCache.PUBLIC) {
      return topicHashes != null && topicHashes.contains(nameHash);
    }
    return gatewayIds.get(gatewayId) || (nameHash == firmNameHash && isRecipient(results, i));
  }

  private boolean isRecipient(ResultCache.Index results, int i) {
    int offset = results.offsets.getInt(i);
    record.wrap(results.results.getRecords(), offset, results.offsets.getInt(i + 1) - offset);
    return cursor.wrap(record).next() && cursor.getBody().getStreamName().equals(firmName);
  }
}
