package org.bilbrook.server.replica.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.StreamKey;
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
    private final StreamKey name;
    private long resultCount;
    private long lastSequence;
    private long previousSequence;

    // The first part of the incomplete snapshot, or 0.
    private long openSequence;
    private long openBatchNumber;

    /** The latest complete snapshot, or else the first result. */
    private volatile Start start;

    // The neighbours in a circular list that is sorted by lastSequence.
    private Stream older = this;
    private Stream newer = this;

    private Stream(StreamKey name, Start start) {
      this.name = name;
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
      var copy = new Stream(name, start);
      copy.resultCount = resultCount;
      copy.lastSequence = lastSequence;
      copy.openSequence = openSequence;
      copy.openBatchNumber = openBatchNumber;
      return copy;
    }
  }

  private record Start(long sequence, long batchNumber, long lastBatchNumber) {}

  /** The streams of one kind, by name and from the longest idle on. */
  private static final class StreamList {
    final Map<StreamKey, Stream> streamsByName = new ConcurrentHashMap<>();
    final Stream sentinel = new Stream(new StreamKey(), new Start(0, 0, 0));

    void addStream(Stream stream) {
      streamsByName.put(stream.name, stream);
      moveToEnd(stream);
    }

    void moveToEnd(Stream stream) {
      unlinkStream(stream);
      stream.older = sentinel.older;
      stream.newer = sentinel;
      sentinel.older.newer = stream;
      sentinel.older = stream;
    }

    void removeOldest(int count) {
      for (int index = 0; index < count; index++) {
        streamsByName.remove(sentinel.newer.name);
        unlinkStream(sentinel.newer);
      }
    }

    void forEachStream(Consumer<Stream> consumer) {
      for (Stream stream = sentinel.newer; !stream.equals(sentinel); stream = stream.newer) {
        consumer.accept(stream);
      }
    }

    private static void unlinkStream(Stream stream) {
      stream.older.newer = stream.newer;
      stream.newer.older = stream.older;
    }
  }

  private final StreamList topics = new StreamList();
  private final StreamList recipients = new StreamList();
  private final StreamKey key = new StreamKey();
  private final StreamSection section = new StreamSection();
  private final ResultCursor cursor = new ResultCursor();

  /** The position after the last applied entry. */
  private volatile Start end = new Start(1, 1, 0);

  /** Returns the table that a leader advances with its proposals. */
  public StreamTable copyTable() {
    var copy = new StreamTable();
    topics.forEachStream(stream -> copy.topics.addStream(stream.copyStream()));
    recipients.forEachStream(stream -> copy.recipients.addStream(stream.copyStream()));
    return copy;
  }

  /** Appends a result with {@code flags} to the stream {@code name}, and returns that stream. */
  public Stream addResult(DirectBuffer name, int flags, long sequence, long batchNumber) {
    boolean isPrivate = (flags & ResultBody.RECIPIENT_FLAG) != 0;
    StreamList streams = isPrivate ? recipients : topics;
    Stream stream = streams.streamsByName.get(key.setName(name));
    if (stream == null) {
      if (!isPrivate && streams.streamsByName.size() == MAX_TOPIC_COUNT) {
        streams.removeOldest(MAX_TOPIC_COUNT / 8);
      }
      stream = new Stream(key.copyKey(), new Start(sequence, batchNumber, batchNumber));
      streams.addStream(stream);
    } else {
      streams.moveToEnd(stream);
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
    var name = new StreamKey();
    StreamNames.visitTopics(
        names,
        (buffer, offset, length) -> {
          Stream stream = topics.streamsByName.get(name.setName(buffer, offset, length));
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

  /** Writes the streams of each kind in the order of their last results. */
  void writeStreams(ControlWriter control) {
    var name = new UnsafeBuffer(new byte[StreamNames.MAX_LENGTH]);
    topics.forEachStream(
        it -> control.writeStream(record -> encodeStream(false, it, name, record)));
    recipients.forEachStream(
        it -> control.writeStream(record -> encodeStream(true, it, name, record)));
  }

  /** Call it in the order of {@link #writeStreams}. */
  void restoreStream(StreamRecordDecoder record) {
    var name = new UnsafeBuffer();
    record.wrapName(name);
    var stream =
        new Stream(
            key.setName(name).copyKey(),
            new Start(record.startSequence(), record.startBatchNumber(), record.endBatchNumber()));
    stream.resultCount = record.resultCount();
    stream.lastSequence = record.lastSequence();
    stream.openSequence = record.openSequence();
    stream.openBatchNumber = record.openBatchNumber();
    (record.isPrivate() != 0 ? recipients : topics).addStream(stream);
  }

  private static void encodeStream(
      boolean isPrivate, Stream stream, UnsafeBuffer nameBuffer, StreamRecordEncoder record) {
    record
        .isPrivate((short) (isPrivate ? 1 : 0))
        .resultCount(stream.resultCount)
        .lastSequence(stream.lastSequence)
        .openSequence(stream.openSequence)
        .openBatchNumber(stream.openBatchNumber)
        .startSequence(stream.start.sequence())
        .startBatchNumber(stream.start.batchNumber())
        .endBatchNumber(stream.start.lastBatchNumber())
        .putName(nameBuffer, 0, stream.name.writeName(nameBuffer));
  }
}
