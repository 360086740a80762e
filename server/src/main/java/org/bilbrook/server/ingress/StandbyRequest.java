package org.bilbrook.server.ingress;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.sbe.gateway.StandbyDecoder;

/** A decoded {@code Standby} message; the gateway schema describes the fields. */
record StandbyRequest(
    int gatewayId,
    boolean isPublisher,
    boolean isPreferred,
    boolean isConditional,
    String firmName,
    String token)
    implements GatewayIdentity {

  /** Decodes a message with the template of {@code Standby}, or throws {@link FormatException}. */
  static StandbyRequest decode(DirectBuffer buffer, int offset, int length) {
    int blockLength = StandbyDecoder.isConditionalEncodingOffset();
    int blockOffset = GatewayMessages.checkBlock(buffer, offset, length, blockLength);
    var message =
        new StandbyDecoder().wrap(buffer, blockOffset, blockLength, StandbyDecoder.SCHEMA_VERSION);
    int firmOffset = GatewayMessages.getBodyOffset(buffer, offset);
    return new StandbyRequest(
        message.gatewayId(),
        message.isPublisher() != 0,
        message.isPreferred() != 0,
        firmOffset - blockOffset > blockLength && message.isConditional() != 0,
        Logon.readFirmName(buffer, firmOffset, offset + length),
        Logon.readToken(buffer, firmOffset, offset + length));
  }

  @Override
  public boolean isStandbyPublisher() {
    return isPublisher && isConditional;
  }

  /** Omits the token, so that a request can be logged. */
  @Override
  public String toString() {
    return "the standby connection of gateway " + gatewayId + " of firm " + firmName;
  }
}
