package org.bilbrook.server.ingress;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.sbe.gateway.LogonDecoder;

/** A decoded logon message; the gateway schema describes the fields. */
record Logon(
    int gatewayId,
    long clientInstanceId,
    long attempt,
    boolean isReconnect,
    boolean isPublisher,
    boolean isConditional,
    long epoch,
    long renewalDigest,
    String firmName,
    String token,
    String receipt)
    implements GatewayIdentity {

  /** Decodes a connection's first message, or throws {@link FormatException}. */
  static Logon decode(DirectBuffer buffer, int offset, int length) {
    int templateId = GatewayMessages.readTemplateId(buffer, offset, length);
    if (templateId != LogonDecoder.TEMPLATE_ID) {
      throw new FormatException("the first message has templateId " + templateId + ", not Logon");
    }
    int blockLength = LogonDecoder.BLOCK_LENGTH;
    int blockOffset = GatewayMessages.checkBlock(buffer, offset, length, blockLength);
    var message =
        new LogonDecoder().wrap(buffer, blockOffset, blockLength, LogonDecoder.SCHEMA_VERSION);
    int firmOffset = GatewayMessages.getBodyOffset(buffer, offset);
    int limit = offset + length;
    int tokenOffset = GatewayMessages.skipText(buffer, firmOffset, limit);
    return new Logon(
        message.gatewayId(),
        message.clientInstanceId(),
        message.attempt(),
        message.isReconnect() != 0,
        message.isPublisher() != 0,
        message.isConditional() != 0,
        message.epoch(),
        message.renewalDigest(),
        readFirmName(buffer, firmOffset, limit),
        GatewayMessages.readText(buffer, tokenOffset, limit),
        GatewayMessages.readText(
            buffer, GatewayMessages.skipText(buffer, tokenOffset, limit), limit));
  }

  /** Replaces unprintable characters, because the name is logged before it is authenticated. */
  static String readFirmName(DirectBuffer buffer, int offset, int limit) {
    return GatewayMessages.readText(buffer, offset, limit).replaceAll("[^!-~]", "?");
  }

  /** Returns the token that follows the firm name at {@code firmOffset}. */
  static String readToken(DirectBuffer buffer, int firmOffset, int limit) {
    return GatewayMessages.readText(
        buffer, GatewayMessages.skipText(buffer, firmOffset, limit), limit);
  }

  @Override
  public boolean isStandbyPublisher() {
    return isPublisher && isConditional && !isReconnect;
  }

  /** Omits the token, so that a logon can be logged. */
  @Override
  public String toString() {
    return "gateway " + gatewayId + " of firm " + firmName;
  }
}
