package org.bilbrook.protocol;

import java.io.ByteArrayOutputStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a publisher states about a result: its topic, its recipient, and its part in a snapshot.
 * Immutable; one instance can label any number of results.
 */
public final class ResultLabel {
  /** A public result without a topic. */
  public static final ResultLabel NONE = new ResultLabel(null, null, 0);

  /** With a gateway identifier, it stands for the name of that gateway's firm. */
  public static final String GATEWAY_PREFIX = "gateway:";

  private final @Nullable String topic;
  private final @Nullable String recipient;
  private final int flags;
  private final byte[] prefix;

  private ResultLabel(@Nullable String topic, @Nullable String recipient, int snapshotFlags) {
    if (snapshotFlags != 0 && (topic == null || recipient != null)) {
      throw new IllegalArgumentException("a snapshot needs a topic, and has no recipient");
    }
    this.topic = topic;
    this.recipient = recipient;
    var names = new ByteArrayOutputStream();
    if (topic != null) {
      names.writeBytes(StreamNames.encodeName("topic", topic));
    }
    if (recipient != null) {
      names.writeBytes(StreamNames.encodeName("recipient", recipient));
    }
    prefix = names.toByteArray();
    flags =
        snapshotFlags
            | (topic == null ? 0 : ResultBody.TOPIC_FLAG)
            | (recipient == null ? 0 : ResultBody.RECIPIENT_FLAG);
  }

  /** Returns the label of a public result of {@code topic}; see {@link StreamNames}. */
  public static ResultLabel forTopic(String topic) {
    return NONE.withTopic(topic);
  }

  /** Returns the label of a result that only the firm {@code recipient} can read. */
  public static ResultLabel forRecipient(String recipient) {
    return new ResultLabel(null, recipient, 0);
  }

  /** Like {@link #forRecipient}, for the firm that owns {@code gatewayId}. */
  public static ResultLabel forGateway(int gatewayId) {
    return forRecipient(GATEWAY_PREFIX + gatewayId);
  }

  /** Returns a copy with a topic. A private result stays in its recipient's stream. */
  public ResultLabel withTopic(String newTopic) {
    return new ResultLabel(newTopic, recipient, flags & ResultBody.SNAPSHOT_FLAGS);
  }

  /** Returns a copy for a part of the topic's snapshot, which is complete with its last part. */
  public ResultLabel withSnapshotPart(boolean isFirst, boolean isLast) {
    return new ResultLabel(
        topic,
        recipient,
        ResultBody.SNAPSHOT_FLAG
            | (isFirst ? ResultBody.FIRST_PART_FLAG : 0)
            | (isLast ? ResultBody.LAST_PART_FLAG : 0));
  }

  public @Nullable String getTopic() {
    return topic;
  }

  /** Returns the flags of the result's {@link OrderRecord}. */
  public int getFlags() {
    return flags;
  }

  /** Writes a {@link ResultBody} at offset 0 of {@code body}, and returns its length. */
  public int writeBody(MutableDirectBuffer body, DirectBuffer payload, int offset, int length) {
    body.putBytes(0, prefix);
    body.putBytes(prefix.length, payload, offset, length);
    return prefix.length + length;
  }
}
