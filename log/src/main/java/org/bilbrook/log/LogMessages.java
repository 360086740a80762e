package org.bilbrook.log;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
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
    int templateId = MessageSchema.LOG.readTemplateId(buffer, offset, length);
    header.wrap(buffer, offset);
    return templateId;
  }
}
