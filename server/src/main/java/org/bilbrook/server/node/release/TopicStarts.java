package org.bilbrook.server.node.release;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.sbe.feed.TopicStartsDecoder;
import org.bilbrook.protocol.sbe.feed.TopicStartsEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Where a session starts that needs the current state of its topics.
 *
 * @param batchNumber the batch that holds {@code sequence}
 * @param sequence at most the least of {@code topicSequences}
 * @param lastBatchNumber the last batch on which this answer depends, which may not be released yet
 * @param topicSequences an i64 for each topic, in the order of the request
 */
public record TopicStarts(
    long batchNumber, long sequence, long lastBatchNumber, DirectBuffer topicSequences) {
  /** A replica's committed topics. Thread-safe. */
  @FunctionalInterface
  public interface Index {
    /** Returns null unless {@code releasedBatchNumber} has been applied. */
    @Nullable TopicStarts locateTopics(DirectBuffer topics, long releasedBatchNumber);
  }

  /** Returns an immutable copy of {@code message}. */
  public static TopicStarts decodeMessage(TopicStartsDecoder message) {
    var sequences = new UnsafeBuffer();
    message.wrapTopicSequences(sequences);
    var copy = new UnsafeBuffer(new byte[sequences.capacity()]);
    copy.putBytes(0, sequences, 0, sequences.capacity());
    return new TopicStarts(
        message.batchNumber(), message.sequence(), message.lastBatchNumber(), copy);
  }

  TopicStartsEncoder encodeMessage(TopicStartsEncoder message) {
    return message
        .batchNumber(batchNumber)
        .sequence(sequence)
        .lastBatchNumber(lastBatchNumber)
        .putTopicSequences(topicSequences, 0, topicSequences.capacity());
  }
}
