package org.bilbrook.protocol.feed;

import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.feed.LogonEncoder;
import org.bilbrook.protocol.sbe.feed.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.feed.MessageHeaderEncoder;

/** The buffers and header handling with which one thread reads and writes feed messages. */
public final class FeedCodec {
  /** Takes an encoded message, and returns whether it was queued. */
  @FunctionalInterface
  public interface MessageSink {
    boolean sendMessage(DirectBuffer buffer, int offset, int length);
  }

  /** Length of the header that precedes each message. */
  public static final int HEADER_LENGTH = MessageHeaderEncoder.ENCODED_LENGTH;

  /** Upper limit for a firm's message, and for the fields that precede a ciphertext. */
  public static final int MAX_CONTROL_MESSAGE_LENGTH = 1024;

  /** Upper limit for a message that carries a batch. */
  public static final int MAX_BATCH_MESSAGE_LENGTH =
      Limits.MAX_BATCH_LENGTH + MAX_CONTROL_MESSAGE_LENGTH;

  /** A ciphertext of up to this length is not sent ahead, but in one write with its key. */
  public static final int MAX_INLINE_LENGTH = 8 << 10;

  /** A key takes the control connection instead of following more later ciphertext than this. */
  public static final int MAX_LENGTH_BEFORE_KEY = 256 << 10;

  /** Value of a release position before a leader has published one. */
  public static final long UNKNOWN_BATCH_NUMBER = -1;

  /** In place of a sequence number to locate: the latest snapshots of the selected topics. */
  public static final long LATEST_SNAPSHOTS = -1;

  /** In place of the sequence number in a {@code FetchRequest}: a {@link CheckpointRequest}. */
  public static final long CHECKPOINT = -2;

  /** Upper limit for a participant's messages after its logon, which may select many topics. */
  public static final int MAX_SELECTION_LENGTH = 1 << 20;

  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final UnsafeBuffer message = new UnsafeBuffer();
  private final MutableDirectBuffer sendBuffer = new ExpandableArrayBuffer();

  /** Returns a text, group or enum field, and throws {@link FormatException} if it is malformed. */
  public static <T> T readField(Supplier<T> field) {
    try {
      return field.get();
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new FormatException("malformed field in a feed message: " + e.getMessage());
    }
  }

  /**
   * Checks the header of a received message, and returns its template identifier.
   *
   * @throws FormatException if the message is truncated or of another schema or version
   */
  public int readHeader(DirectBuffer buffer, int offset, int length) {
    int templateId = MessageSchema.FEED.readTemplateId(buffer, offset, length);
    message.wrap(buffer, offset, length);
    headerDecoder.wrap(message, 0);
    return templateId;
  }

  /** Returns exactly the bytes of the last message read, so that no decoder can read beyond it. */
  public DirectBuffer getMessage() {
    return message;
  }

  /** Returns the offset in {@link #getMessage} of the bytes after the fixed fields. */
  public int getBodyOffset() {
    return HEADER_LENGTH + headerDecoder.blockLength();
  }

  /** Appends bytes to the body of a message that was started here. */
  public void appendBody(MessageEncoderFlyweight encoder, DirectBuffer body) {
    sendBuffer.putBytes(encoder.limit(), body, 0, body.capacity());
    encoder.limit(encoder.limit() + body.capacity());
  }

  /** Returns a copy of the bytes after the fixed fields of the last message read. */
  public DirectBuffer copyBody() {
    byte[] body = new byte[getBodyLength()];
    message.getBytes(getBodyOffset(), body);
    return new UnsafeBuffer(body);
  }

  public int getBodyLength() {
    return message.capacity() - getBodyOffset();
  }

  /** Returns the error for a message that is not valid on this connection or in this state. */
  public FormatException createUnexpectedMessageError() {
    return new FormatException("unexpected message with templateId " + headerDecoder.templateId());
  }

  /** Points {@code decoder} at the last message read, after checking that its fields fit. */
  public <T extends MessageDecoderFlyweight> T wrapDecoder(T decoder) {
    return wrapDecoder(decoder, decoder.sbeBlockLength());
  }

  /**
   * Like {@link #wrapDecoder(MessageDecoderFlyweight)}, for a message whose fields after {@code
   * minBlockLength} may be absent. Call {@link #hasField} before reading one of those.
   */
  public <T extends MessageDecoderFlyweight> T wrapDecoder(T decoder, int minBlockLength) {
    if (headerDecoder.templateId() != decoder.sbeTemplateId()) {
      throw createUnexpectedMessageError();
    }
    if (headerDecoder.blockLength() < minBlockLength) {
      throw new FormatException(
          "blockLength %d is too short for templateId %d"
              .formatted(headerDecoder.blockLength(), decoder.sbeTemplateId()));
    }
    decoder.wrap(message, HEADER_LENGTH, headerDecoder.blockLength(), headerDecoder.version());
    return decoder;
  }

  /** Returns whether the fixed fields of the last message read include this one. */
  public boolean hasField(int encodingOffset, int encodingLength) {
    return headerDecoder.blockLength() >= encodingOffset + encodingLength;
  }

  /** Reads a message that must be of the type of {@code decoder}. */
  public <T extends MessageDecoderFlyweight> T readMessage(
      T decoder, DirectBuffer buffer, int offset, int length) {
    readHeader(buffer, offset, length);
    return wrapDecoder(decoder);
  }

  /** Writes a header into the send buffer, and points {@code encoder} behind it. */
  public <T extends MessageEncoderFlyweight> T startMessage(T encoder) {
    headerEncoder
        .wrap(sendBuffer, 0)
        .blockLength(encoder.sbeBlockLength())
        .templateId(encoder.sbeTemplateId())
        .schemaId(encoder.sbeSchemaId())
        .version(encoder.sbeSchemaVersion());
    encoder.wrap(sendBuffer, HEADER_LENGTH);
    return encoder;
  }

  /** Encodes a logon without options into the send buffer. */
  public LogonEncoder encodeLogon(String firm, String token) {
    return encodeLogon(firm, token, false, false);
  }

  public LogonEncoder encodeLogon(
      String firm, String token, boolean isStandby, boolean isTagRequested) {
    LogonEncoder logon = startMessage(new LogonEncoder()).maxVersion(LogonEncoder.SCHEMA_VERSION);
    logon.options().clear().standby(isStandby).sessionTag(isTagRequested);
    return logon.firm(firm).token(token);
  }

  /** Returns the buffer into which the next outbound message is encoded, at offset 0. */
  public MutableDirectBuffer getSendBuffer() {
    return sendBuffer;
  }

  /** Sends the message that {@code encoder} has written since {@link #startMessage}. */
  public boolean sendMessage(MessageSink sink, MessageEncoderFlyweight encoder) {
    return sink.sendMessage(sendBuffer, 0, encoder.limit());
  }
}
