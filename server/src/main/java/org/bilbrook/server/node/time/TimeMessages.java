package org.bilbrook.server.node.time;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.time.MessageHeaderDecoder;

/** Header validation for the time protocol. */
final class TimeMessages {
  static final int MAX_MESSAGE_LENGTH = 256;
  static final int MAX_QUEUED_BYTES = 16 * 1024;

  private TimeMessages() {}

  /** Throws unless the message is a complete one of {@code templateId} in this schema version. */
  static void checkHeader(
      MessageHeaderDecoder header,
      DirectBuffer buffer,
      int offset,
      int length,
      int templateId,
      int blockLength) {
    int actualTemplateId = MessageSchema.TIME.readTemplateId(buffer, offset, length);
    int expectedLength = MessageSchema.HEADER_LENGTH + blockLength;
    if (actualTemplateId != templateId || length != expectedLength) {
      throw new FormatException(
          "time message has templateId %d and length %d, expected %d and %d"
              .formatted(actualTemplateId, length, templateId, expectedLength));
    }
    header.wrap(buffer, offset);
  }
}
