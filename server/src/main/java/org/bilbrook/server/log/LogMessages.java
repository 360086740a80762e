package org.bilbrook.server.log;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.log.MessageHeaderDecoder;

/** Header checks that both ports of a replica share. */
public final class LogMessages {
  private LogMessages() {}

  /**
   * Wraps {@code header} and returns the template identifier.
   *
   * @throws FormatException if the message is truncated or has another schema or version
   */
  public static int decodeTemplateId(
      MessageHeaderDecoder header, DirectBuffer buffer, int offset, int length) {
    if (length < MessageHeaderDecoder.ENCODED_LENGTH
        || header.wrap(buffer, offset).schemaId() != MessageHeaderDecoder.SCHEMA_ID
        || length < MessageHeaderDecoder.ENCODED_LENGTH + header.blockLength()) {
      throw new FormatException("a message of " + length + " bytes is not a log message");
    }
    FormatException.checkVersion(
        "the log message", header.version(), MessageHeaderDecoder.SCHEMA_VERSION);
    return header.templateId();
  }
}
