package org.bilbrook.server.time;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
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
    if (length != MessageHeaderDecoder.ENCODED_LENGTH + blockLength) {
      throw new FormatException(
          "time message has length "
              + length
              + ", expected "
              + (MessageHeaderDecoder.ENCODED_LENGTH + blockLength));
    }
    header.wrap(buffer, offset);
    if (header.schemaId() != MessageHeaderDecoder.SCHEMA_ID
        || header.version() != MessageHeaderDecoder.SCHEMA_VERSION
        || header.templateId() != templateId) {
      throw new FormatException(
          "time message has schema %d, version %d, template %d; expected %d, %d, %d"
              .formatted(
                  header.schemaId(),
                  header.version(),
                  header.templateId(),
                  MessageHeaderDecoder.SCHEMA_ID,
                  MessageHeaderDecoder.SCHEMA_VERSION,
                  templateId));
    }
  }
}
