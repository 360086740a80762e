package org.bilbrook.server.replica.session;

import org.bilbrook.protocol.sbe.sequencer.Flag;
import org.bilbrook.protocol.sbe.sequencer.LogonRequestDecoder;

/**
 * A source's request to log a gateway on.
 *
 * @param connectTimeNs the market time at which the source accepted the connection
 * @param receiveTimeNs the market time at which the leader received the request
 */
record LogonRequest(
    SourceLink link,
    int gatewayId,
    long sessionId,
    long clientInstanceId,
    long attempt,
    boolean isReconnect,
    boolean isPublisher,
    boolean isConditional,
    boolean cancelsOnDisconnect,
    long renewalDigest,
    long connectTimeNs,
    long receiveTimeNs) {

  static LogonRequest decode(SourceLink link, LogonRequestDecoder decoder, long receiveTimeNs) {
    return new LogonRequest(
        link,
        decoder.gatewayId(),
        decoder.sessionId(),
        decoder.clientInstanceId(),
        decoder.attempt(),
        decoder.isReconnect() == Flag.YES,
        decoder.isPublisher() == Flag.YES,
        decoder.isConditional() == Flag.YES,
        decoder.cancelsOnDisconnect() == Flag.YES,
        decoder.encodedLength() > LogonRequestDecoder.renewalDigestEncodingOffset()
            ? decoder.renewalDigest()
            : 0,
        Math.min(decoder.connectTimeNs(), receiveTimeNs),
        receiveTimeNs);
  }

  /**
   * Returns this request with no time after {@code marketTimeNs}. A leader that had no market time
   * at the receipt read its host's clock, which can be ahead by any amount.
   */
  LogonRequest limitTimes(long marketTimeNs) {
    return receiveTimeNs <= marketTimeNs
        ? this
        : new LogonRequest(
            link,
            gatewayId,
            sessionId,
            clientInstanceId,
            attempt,
            isReconnect,
            isPublisher,
            isConditional,
            cancelsOnDisconnect,
            renewalDigest,
            Math.min(connectTimeNs, marketTimeNs),
            marketTimeNs);
  }

  /**
   * Returns whether this request's connection is older than one from {@code otherConnectTimeNs}. A
   * time in the future, which a restart with earlier clocks can leave in the log, is not compared.
   */
  boolean hasConnectedBefore(long otherConnectTimeNs) {
    return connectTimeNs < otherConnectTimeNs && otherConnectTimeNs <= receiveTimeNs;
  }
}
