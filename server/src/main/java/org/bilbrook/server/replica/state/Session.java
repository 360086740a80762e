package org.bilbrook.server.replica.state;

import org.bilbrook.protocol.sbe.control.SessionRecordDecoder;
import org.bilbrook.protocol.sbe.control.SessionRecordEncoder;

/**
 * A gateway's latest logon. A closed session has {@code sessionId} 0 and keeps the client instance,
 * which decides whether a reconnection is accepted.
 *
 * @param firstConnectTimeNs the market time at which the client instance connected for its first
 *     logged logon, or 0 if the record is older than version 3
 * @param renewalDigest unless it is 0, a lease renewal needs the secret with this digest
 * @param predecessor the client's previous session, while its orders may lack outcomes
 */
public record Session(
    int sourceId,
    long incarnation,
    long sessionId,
    long clientInstanceId,
    long firstConnectTimeNs,
    long attempt,
    EndState endState,
    long renewalDigest,
    Predecessor predecessor) {
  public record Predecessor(int sourceId, long incarnation, long sessionId) {
    public static final Predecessor NONE = new Predecessor(0, 0, 0);
  }

  /** Whether the feed must still get the end of this client's session. The ordinals are stored. */
  public enum EndState {
    NONE,
    CONNECTED,
    DISCONNECTED
  }

  public static final Session NONE =
      new Session(0, 0, 0, 0, 0, 0, EndState.NONE, 0, Predecessor.NONE);

  static Session decode(SessionRecordDecoder decoder) {
    return new Session(
        decoder.sourceId(),
        decoder.incarnation(),
        decoder.sessionId(),
        decoder.clientInstanceId(),
        decoder.actingVersion() < SessionRecordDecoder.firstConnectTimeNsSinceVersion()
            ? 0
            : decoder.firstConnectTimeNs(),
        decoder.attempt(),
        decoder.actingVersion() == 1 ? EndState.NONE : EndState.values()[decoder.endState()],
        decoder.encodedLength() > SessionRecordDecoder.renewalDigestEncodingOffset()
            ? decoder.renewalDigest()
            : 0,
        decoder.actingVersion() < SessionRecordDecoder.predecessorSessionIdSinceVersion()
            ? Predecessor.NONE
            : new Predecessor(
                decoder.predecessorSourceId(),
                decoder.predecessorIncarnation(),
                decoder.predecessorSessionId()));
  }

  @SuppressWarnings("EnumOrdinal") // The schema defines the same order.
  void encode(int gatewayId, SessionRecordEncoder encoder) {
    encoder
        .gatewayId(gatewayId)
        .sourceId(sourceId)
        .incarnation(incarnation)
        .sessionId(sessionId)
        .clientInstanceId(clientInstanceId)
        .firstConnectTimeNs(firstConnectTimeNs)
        .attempt(attempt)
        .renewalDigest(renewalDigest)
        .predecessorSourceId(predecessor.sourceId)
        .predecessorIncarnation(predecessor.incarnation)
        .predecessorSessionId(predecessor.sessionId)
        .endState((short) endState.ordinal());
  }

  public boolean isOpen() {
    return sessionId != 0;
  }

  public boolean isOpenOn(int sourceId) {
    return isOpen() && this.sourceId == sourceId;
  }

  public Session toClosed() {
    return new Session(
            sourceId,
            incarnation,
            0,
            clientInstanceId,
            firstConnectTimeNs,
            attempt,
            endState,
            renewalDigest,
            Predecessor.NONE)
        .toDisconnected();
  }

  /** Has no effect on a session whose end is not published. */
  public Session toDisconnected() {
    return endState == EndState.NONE ? this : withEndState(EndState.DISCONNECTED);
  }

  public Session withEndState(EndState newState) {
    return new Session(
        sourceId,
        incarnation,
        sessionId,
        clientInstanceId,
        firstConnectTimeNs,
        attempt,
        newState,
        renewalDigest,
        predecessor);
  }

  public Predecessor toPredecessor() {
    return new Predecessor(sourceId, incarnation, sessionId);
  }

  public Session withoutPredecessor() {
    return withIdentity(toPredecessor());
  }

  /**
   * Returns the client's state with the predecessor as its only session. That is connected until
   * its worker reports otherwise, because a link or a leader can lose the message that closes it.
   */
  public Session revertToPredecessor() {
    return withIdentity(predecessor)
        .withEndState(endState == EndState.NONE ? EndState.NONE : EndState.CONNECTED);
  }

  private Session withIdentity(Predecessor identity) {
    return new Session(
        identity.sourceId,
        identity.incarnation,
        identity.sessionId,
        clientInstanceId,
        firstConnectTimeNs,
        attempt,
        endState,
        renewalDigest,
        Predecessor.NONE);
  }
}
