package org.bilbrook.server.replica;

import org.bilbrook.protocol.sbe.control.SessionRecordDecoder;
import org.bilbrook.protocol.sbe.control.SessionRecordEncoder;

/**
 * A gateway's latest logon. A closed session has {@code sessionId} 0 and keeps the client instance,
 * which decides whether a reconnection is accepted.
 */
record Session(
    int sourceId, long incarnation, long sessionId, long clientInstanceId, long attempt) {
  static final Session NONE = new Session(0, 0, 0, 0, 0);

  static Session decode(SessionRecordDecoder decoder) {
    return new Session(
        decoder.sourceId(),
        decoder.incarnation(),
        decoder.sessionId(),
        decoder.clientInstanceId(),
        decoder.attempt());
  }

  void encode(int gatewayId, SessionRecordEncoder encoder) {
    encoder
        .gatewayId(gatewayId)
        .sourceId(sourceId)
        .incarnation(incarnation)
        .sessionId(sessionId)
        .clientInstanceId(clientInstanceId)
        .attempt(attempt);
  }

  boolean isOpen() {
    return sessionId != 0;
  }

  boolean isOpenOn(int sourceId) {
    return isOpen() && this.sourceId == sourceId;
  }

  Session toClosed() {
    return new Session(sourceId, incarnation, 0, clientInstanceId, attempt);
  }
}
