package org.bilbrook.server.replica.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.StreamNames;
import org.bilbrook.protocol.StreamSection;
import org.bilbrook.protocol.sbe.control.StreamRecordDecoder;
import org.bilbrook.protocol.sbe.control.StreamRecordEncoder;
import org.bilbrook.server.node.release.TopicStarts;
import org.jspecify.annotations.Nullable;

/**
 * The last result of each topic and of each firm's private stream, and each topic's latest complete
 * snapshot. One thread writes; {@link #locateTopics} is thread-safe.
 */
public final class StreamTable implements TopicStarts.Index {
  /** At this count, the eighth of the topics that have been idle for longest are forgotten. */
  static final int MAX_TOPIC_COUNT = 32 * 1024;

  /** One stream's head. */
  public static final class Stream {
    private long resultCount;
    private long lastSequence;
    private long previousSequence;

    // The first part of the incomplete snapshot, or 0.
    private long openSequence;
    private long openBatchNumber;

    /** The latest complete snapshot, or else the first result. */
    private volatile Start start;

    private Stream(Start start) {
      this.start = start;
    }

    /** Returns the last result's number in this stream. */
    public long getResultCount() {
      return resultCount;
    }

    /** Returns the sequence number of the result before the last, or 0. */
    public long getPreviousSequence() {
      return previousSequence;
    }

    private Stream copyStream() {
      var copy = new Stream(start);
      copy.resultCount = resultCount;
      copy.lastSequence = lastSequence;
      copy.openSequence = openSequence;
      copy.openBatchNumber = openBatchNumber;
      return copy;
    }
  }

  private record Start(long sequence, long batchNumber, long lastBatchNumber) {}

  private final Map<DirectBuffer, Stream> topics = new ConcurrentHashMap<>();
  private final Map<DirectBuffer, Stream> recipients = new HashMap<>();
  private final StreamSection section = new StreamSection();
  private final ResultCursor cursor = new ResultCursor();

  /** The position after the last applied entry. */
  private volatile Start end = new Start(1, 1, 0);

  /** Returns the table that a leader advances with its proposals. */
  public StreamTable copyTable() {
    var copy = new StreamTable();
    topics.forEach((name, stream) -> copy.topics.put(name, stream.copyStream()));
    recipients.forEach((name, stream) -> copy.recipients.put(name, stream.copyStream()));
    return copy;
  }

  /** Appends a result with {@code flags} to the stream {@code name}, and returns that stream. */
  public Stream addResult(DirectBuffer name, int flags, long sequence, long batchNumber) {
    boolean isPrivate = (flags & ResultBody.RECIPIENT_FLAG) != 0;
    Stream stream = (isPrivate ? recipients : topics).get(name);
    if (stream == null) {
      if (!isPrivate && topics.size() == MAX_TOPIC_COUNT) {
        removeIdleTopics();
      }
      stream = new Stream(new Start(sequence, batchNumber, batchNumber));
      putStream(isPrivate, name, stream);
    }
    stream.resultCount++;
    stream.previousSequence = stream.lastSequence;
    stream.lastSequence = sequence;
    if ((flags & ResultBody.FIRST_PART_FLAG) != 0) {
      stream.openSequence = sequence;
      stream.openBatchNumber = batchNumber;
    }
    if ((flags & ResultBody.LAST_PART_FLAG) != 0 && stream.openSequence != 0) {
      stream.start = new Start(stream.openSequence, stream.openBatchNumber, batchNumber);
      stream.openSequence = 0;
    }
    return stream;
  }

  @Override
  public @Nullable TopicStarts locateTopics(DirectBuffer names, long releasedBatchNumber) {
    // Read first, so that a topic that is absent below has no result before it.
    Start liveEnd = end;
    if (liveEnd.lastBatchNumber() < releasedBatchNumber) {
      return null;
    }
    List<Start> starts = new ArrayList<>();
    StreamNames.visitTopics(
        names,
        (buffer, offset, length) -> {
          Stream stream = topics.get(new UnsafeBuffer(buffer, offset, length));
          starts.add(stream == null ? liveEnd : stream.start);
        });
    var sequences = new UnsafeBuffer(new byte[starts.size() * Long.BYTES]);
    Start first = liveEnd;
    long lastBatchNumber = liveEnd.lastBatchNumber();
    for (int index = 0; index < starts.size(); index++) {
      Start start = starts.get(index);
      sequences.putLong(index * Long.BYTES, start.sequence(), LITTLE_ENDIAN);
      first = start.sequence() < first.sequence() ? start : first;
      lastBatchNumber = Math.max(lastBatchNumber, start.lastBatchNumber());
    }
    return new TopicStarts(first.batchNumber(), first.sequence(), lastBatchNumber, sequences);
  }

  /** Applies a committed entry, or the entry of a snapshot. */
  void applyEntry(EntryView entry) {
    if (entry.hasBatch() && entry.getBatch().hasStreams()) {
      long batchNumber = entry.getBatchNumber();
      for (section.wrap(entry.getBatch()); section.next(); ) {
        if (section.hasTopic()) {
          addResult(section.getTopic(), section.getFlags(), section.getSequence(), batchNumber);
        }
      }
      for (cursor.wrap(entry.getPrivateResults()); cursor.next(); ) {
        ResultBody body = cursor.getBody();
        addResult(body.getStreamName(), body.getFlags(), cursor.getSequence(), batchNumber);
      }
    }
    if (entry.getNextBatchNumber() != end.batchNumber()) {
      end =
          new Start(
              entry.getNextSequence(), entry.getNextBatchNumber(), entry.getNextBatchNumber() - 1);
    }
  }

  /** Writes every stream, in an order that depends only on the table's content. */
  void writeStreams(ControlWriter control) {
    for (boolean isPrivate : List.of(false, true)) {
      (isPrivate ? recipients : topics)
          .entrySet().stream()
              .sorted(Comparator.comparingLong(entry -> entry.getValue().lastSequence))
              .forEach(
                  entry ->
                      control.writeStream(
                          record ->
                              encodeStream(isPrivate, entry.getKey(), entry.getValue(), record)));
    }
  }

  void restoreStream(StreamRecordDecoder record) {
    var stream =
        new Stream(
            new Start(record.startSequence(), record.startBatchNumber(), record.endBatchNumber()));
    stream.resultCount = record.resultCount();
    stream.lastSequence = record.lastSequence();
    stream.openSequence = record.openSequence();
    stream.openBatchNumber = record.openBatchNumber();
    var name = new UnsafeBuffer();
    record.wrapName(name);
    putStream(record.isPrivate() != 0, name, stream);
  }

  private static void encodeStream(
      boolean isPrivate, DirectBuffer name, Stream stream, StreamRecordEncoder record) {
    record
        .isPrivate((short) (isPrivate ? 1 : 0))
        .resultCount(stream.resultCount)
        .lastSequence(stream.lastSequence)
        .openSequence(stream.openSequence)
        .openBatchNumber(stream.openBatchNumber)
        .startSequence(stream.start.sequence())
        .startBatchNumber(stream.start.batchNumber())
        .endBatchNumber(stream.start.lastBatchNumber())
        .putName(name, 0, name.capacity());
  }

  private void putStream(boolean isPrivate, DirectBuffer name, Stream stream) {
    byte[] copy = new byte[name.capacity()];
    name.getBytes(0, copy);
    (isPrivate ? recipients : topics).put(new UnsafeBuffer(copy), stream);
  }

  private void removeIdleTopics() {
    long[] lastSequences =
        topics.values().stream().mapToLong(stream -> stream.lastSequence).sorted().toArray();
    topics.values().removeIf(stream -> stream.lastSequence < lastSequences[MAX_TOPIC_COUNT / 8]);
  }
}
