package org.bilbrook.protocol;

import static org.bilbrook.protocol.MessageSchema.readUint16;

import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.sbe.gateway.FrameDecoder;

/**
 * Limits and bounds checks of the gateway schema. Generated decoders trust the lengths in a
 * message, so both ends validate a message here before they decode it.
 */
public final class GatewayMessages {
  public static final int HEADER_LENGTH = MessageSchema.HEADER_LENGTH;

  /** Length of a frame without orders. */
  public static final int FRAME_HEADER_LENGTH = HEADER_LENGTH + FrameDecoder.BLOCK_LENGTH;

  /** Longest logon message, in bytes. */
  public static final int MAX_LOGON_LENGTH = 1024;

  /** Longest commit receipt, in ASCII characters. */
  public static final int MAX_RECEIPT_LENGTH = 512;

  /** Longest frame, in bytes. */
  public static final int MAX_FRAME_LENGTH = 32 * 1024;

  private GatewayMessages() {}

  /** Checks the schema and version of a message, and returns its template identifier. */
  public static int readTemplateId(DirectBuffer buffer, int offset, int length) {
    return MessageSchema.GATEWAY.readTemplateId(buffer, offset, length);
  }

  /**
   * Checks that a message has a whole fixed block of at least {@code expectedLength} bytes, and
   * returns the offset of that block.
   */
  public static int checkBlock(DirectBuffer buffer, int offset, int length, int expectedLength) {
    int blockLength = MessageSchema.readBlockLength(buffer, offset);
    if (blockLength < expectedLength || length < HEADER_LENGTH + blockLength) {
      throw new FormatException(
          "message of length %d has blockLength %d, expected a whole block of %d"
              .formatted(length, blockLength, expectedLength));
    }
    return offset + HEADER_LENGTH;
  }

  /** Returns the offset after the fixed block of the checked message at {@code offset}. */
  public static int getBodyOffset(DirectBuffer buffer, int offset) {
    return offset + HEADER_LENGTH + MessageSchema.readBlockLength(buffer, offset);
  }

  /** Returns the offset after the text field at {@code offset}, which must end by {@code limit}. */
  public static int skipText(DirectBuffer buffer, int offset, int limit) {
    int textOffset = offset + Short.BYTES;
    if (textOffset > limit || textOffset + readUint16(buffer, offset) > limit) {
      throw new FormatException("a text field extends beyond the end of the message");
    }
    return textOffset + readUint16(buffer, offset);
  }

  /** Returns the text field at {@code offset}, which must end by {@code limit}. */
  public static String readText(DirectBuffer buffer, int offset, int limit) {
    byte[] bytes = new byte[skipText(buffer, offset, limit) - offset - Short.BYTES];
    buffer.getBytes(offset + Short.BYTES, bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
