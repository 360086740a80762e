package org.bilbrook.transport.feed;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.feed.KeyEncoder;
import org.bilbrook.protocol.sbe.feed.LogonEncoder;
import org.bilbrook.protocol.sbe.feed.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.feed.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.feed.RejectEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.bilbrook.transport.Connection;

/** The buffers and header handling with which one thread reads and writes feed messages. */
public final class FeedCodec {
  /** Length of the header that precedes each message. */
  public static final int HEADER_LENGTH = MessageHeaderEncoder.ENCODED_LENGTH;

  /** Upper limit for a message that carries no batch. */
  public static final int MAX_CONTROL_MESSAGE_LENGTH = 1024;

  /** Upper limit for a message that carries a batch. */
  public static final int MAX_BATCH_MESSAGE_LENGTH =
      Limits.MAX_BATCH_LENGTH + MAX_CONTROL_MESSAGE_LENGTH;

  /** Value of a released watermark before a leader has published one. */
  public static final long UNKNOWN_BATCH_NUMBER = -1;

  /** The version without ciphertext digests, in which relays still serve older clients. */
  public static final int FIRST_VERSION = 1;

  private static final int DIGEST_VERSION = 2;

  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final UnsafeBuffer message = new UnsafeBuffer();
  private final MutableDirectBuffer sendBuffer = new ExpandableArrayBuffer();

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

  /** Returns the version of the last message read. */
  public int getVersion() {
    return headerDecoder.version();
  }

  /** Returns exactly the bytes of the last message read, so that no decoder can read beyond it. */
  public DirectBuffer getMessage() {
    return message;
  }

  /** Returns the offset in {@link #getMessage} of the bytes after the fixed fields. */
  public int getBodyOffset() {
    return HEADER_LENGTH + headerDecoder.blockLength();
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
    if (headerDecoder.templateId() != decoder.sbeTemplateId()) {
      throw createUnexpectedMessageError();
    }
    // Relays are upgraded before the leader.
    boolean lacksDigest = getVersion() == FIRST_VERSION && decoder instanceof TreeKeyDecoder;
    int minLength = lacksDigest ? TreeKeyDecoder.digestEncodingOffset() : decoder.sbeBlockLength();
    if (headerDecoder.blockLength() < minLength) {
      throw new FormatException(
          "blockLength %d is too short for templateId %d"
              .formatted(headerDecoder.blockLength(), decoder.sbeTemplateId()));
    }
    decoder.wrap(message, HEADER_LENGTH, headerDecoder.blockLength(), headerDecoder.version());
    return decoder;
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
        .version(getMessageVersion(encoder.sbeTemplateId()));
    encoder.wrap(sendBuffer, HEADER_LENGTH);
    return encoder;
  }

  /** Removes the digest from the {@code Key} in the send buffer, and returns the new length. */
  public int convertKeyToFirstVersion() {
    int blockLength = KeyEncoder.digestEncodingOffset();
    headerEncoder.wrap(sendBuffer, 0).blockLength(blockLength).version(FIRST_VERSION);
    return HEADER_LENGTH + blockLength;
  }

  /**
   * Returns the version in which a message last changed, which its header carries. An older peer
   * can thus read all other messages, and clients of both versions share one {@code Ciphertext}.
   */
  public static int getMessageVersion(int templateId) {
    return switch (templateId) {
      case LogonEncoder.TEMPLATE_ID, KeyEncoder.TEMPLATE_ID, TreeKeyEncoder.TEMPLATE_ID ->
          DIGEST_VERSION;
      default -> FIRST_VERSION;
    };
  }

  /** Returns the buffer into which the next outbound message is encoded, at offset 0. */
  public MutableDirectBuffer getSendBuffer() {
    return sendBuffer;
  }

  /** Sends the message that {@code encoder} has written since {@link #startMessage}. */
  public boolean sendMessage(Connection connection, MessageEncoderFlyweight encoder) {
    return connection.send(sendBuffer, 0, HEADER_LENGTH + encoder.encodedLength());
  }

  /** Tells the peer why the connection ends, and closes it. */
  public void rejectConnection(Connection connection, Status status, String reason) {
    sendMessage(connection, startMessage(new RejectEncoder()).status(status).reason(reason));
    connection.closeAfterFlush(reason);
  }
}
