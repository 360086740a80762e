package org.bilbrook.server.replica;

import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.HandoverCause;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestDecoder;

/**
 * A source's request to log a gateway on.
 *
 * @param sourceTimeNs the time through which the requesting source had closed
 */
record LogonRequest(
    SourceLink link,
    int gatewayId,
    long sessionId,
    long clientInstanceId,
    long attempt,
    boolean isReconnect,
    HandoverCause handoverCause,
    long sourceTimeNs) {

  static LogonRequest decode(SourceLink link, LogonRequestDecoder decoder, long sourceTimeNs) {
    return new LogonRequest(
        link,
        decoder.gatewayId(),
        decoder.sessionId(),
        decoder.clientInstanceId(),
        decoder.attempt(),
        decoder.isReconnect() == Flag.YES,
        decoder.handoverCause(),
        sourceTimeNs);
  }
}
