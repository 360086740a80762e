package org.bilbrook.client.participant;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.StreamNames;
import org.bilbrook.protocol.StreamSection;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.SelectTopicsEncoder;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * A client's topics and its firm's private stream. The leader links each result to the previous one
 * of its stream, so a result that a relay has omitted shows at the next.
 */
final class ResultStreams {
  private static final Pattern TOPIC_START = Pattern.compile("([^,]+)=([0-9]{1,18})");

  private static final class Stream {
    /** Earlier results are checked, but not delivered. */
    long startSequence;

    long lastSequence;
  }

  private final BatchDecryptor decryptor;
  private final DirectBuffer firmName;
  private final Stream privateStream = new Stream();
  private final Map<DirectBuffer, Stream> topicStreams = new LinkedHashMap<>();
  private final byte @Nullable [] encodedTopics;
  private String encodedStarts = "";
  private long maxStartSequence;
  private long startsEpoch;

  ResultStreams(String firm, @Nullable List<String> topics, BatchDecryptor decryptor) {
    this.decryptor = decryptor;
    firmName = new UnsafeBuffer(firm.getBytes(UTF_8));
    encodedTopics = topics == null ? null : StreamNames.encodeTopics(topics);
    if (topics != null) {
      topics.forEach(
          topic -> topicStreams.put(new UnsafeBuffer(topic.getBytes(UTF_8)), new Stream()));
    }
  }

  /** Returns whether the client receives only its topics and private results. */
  boolean isFiltered() {
    return encodedTopics != null;
  }

  void sendSelection(FeedCodec codec, Connection control) {
    if (encodedTopics != null) {
      var message = codec.startMessage(new SelectTopicsEncoder());
      codec.appendBody(message, new UnsafeBuffer(encodedTopics));
      codec.sendMessage(control::send, message);
    }
  }

  /** Adopts the topics' start sequence numbers from the {@code LocateReply} in {@code codec}. */
  void readStarts(FeedCodec codec, long epoch) {
    if (codec.getBodyLength() < topicStreams.size() * Long.BYTES) {
      throw new FormatException(
          "a LocateReply of %d bytes lacks the starts of %d topics"
              .formatted(codec.getBodyLength(), topicStreams.size()));
    }
    int offset = codec.getBodyOffset();
    var text = new StringJoiner(",");
    for (DirectBuffer topic : topicStreams.keySet()) {
      long sequence = codec.getMessage().getLong(offset, LITTLE_ENDIAN);
      text.add(topic.getStringWithoutLengthUtf8(0, topic.capacity()) + "=" + sequence);
      offset += Long.BYTES;
    }
    setStarts(text.toString(), epoch);
  }

  /**
   * Adopts the starts of the selected topics.
   *
   * @param text a {@link FeedPosition#topicStarts}
   * @param epoch of the history in which they were located
   * @throws IllegalArgumentException if {@code text} is malformed
   */
  void setStarts(String text, long epoch) {
    encodedStarts = text;
    startsEpoch = epoch;
    for (String entry : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      Matcher fields = TOPIC_START.matcher(entry);
      if (!fields.matches()) {
        throw new IllegalArgumentException(
            "topicStarts has the entry \"%.80s\", expected TOPIC=SEQUENCE".formatted(entry));
      }
      Stream stream = topicStreams.get(new UnsafeBuffer(fields.group(1).getBytes(UTF_8)));
      if (stream != null) {
        stream.startSequence = Long.parseLong(fields.group(2));
        maxStartSequence = Math.max(maxStartSequence, stream.startSequence);
      }
    }
  }

  boolean hasStartAfter(long sequence) {
    return maxStartSequence > sequence;
  }

  /** Returns whether the record at a topic's start is undelivered, so a restore may lose it. */
  boolean hasPendingStart(long nextSequence) {
    return maxStartSequence >= nextSequence;
  }

  /** Returns the {@link FeedPosition#topicStarts} of the position before {@code nextSequence}. */
  String getPendingStarts(long nextSequence) {
    return hasPendingStart(nextSequence) ? encodedStarts : "";
  }

  long getStartsEpoch() {
    return startsEpoch;
  }

  /**
   * Advances the streams past a key's {@code records}, or returns why they are not the next.
   *
   * @param startSequence the client's first sequence number
   */
  @Nullable FeedException advanceStreams(
      BatchView batch, DirectBuffer records, long startSequence) {
    if (records.capacity() == 0) {
      return null;
    }
    StreamSection section = decryptor.section.wrap(batch);
    for (ResultCursor result = decryptor.results.wrap(records); result.next(); ) {
      if (!isFiltered()
          && !section.findCommitment(result.getSequence(), decryptor.computeCommitment(result))) {
        return new FeedException(
            FeedException.Reason.HISTORY_CHANGED,
            "private result %d does not have the commitment in its batch"
                .formatted(result.getSequence()));
      }
      Stream stream = findStream(result);
      if (stream == null) {
        continue;
      }
      long previousSequence = result.getPreviousSequence();
      if (previousSequence >= startSequence && previousSequence != stream.lastSequence) {
        return new FeedException(
            FeedException.Reason.MISSING_RESULT,
            "result %d follows result %d of %s, which this client has not received"
                .formatted(
                    result.getSequence(),
                    previousSequence,
                    result.isPrivate() ? "its private stream" : "topic " + result.getTopic()));
      }
      stream.lastSequence = result.getSequence();
    }
    return null;
  }

  /** Returns whether {@code result} precedes the start of its topic. */
  boolean isBeforeTopicStart(ResultCursor result) {
    Stream stream = findStream(result);
    return stream != null && result.getSequence() < stream.startSequence;
  }

  /** A publisher also reads other firms' results, but only those that it has published. */
  private @Nullable Stream findStream(ResultCursor result) {
    ResultBody body = result.getBody();
    if (body.isPrivate()) {
      return body.getStreamName().equals(firmName) ? privateStream : null;
    }
    return body.hasTopic() ? topicStreams.get(body.getStreamName()) : null;
  }
}
