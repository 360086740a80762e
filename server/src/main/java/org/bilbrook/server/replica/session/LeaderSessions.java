package org.bilbrook.server.replica.session;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.bilbrook.protocol.Limits;
import org.bilbrook.server.replica.merge.OrderMerger;
import org.bilbrook.server.replica.state.ControlWriter;
import org.bilbrook.server.replica.state.Session;
import org.jspecify.annotations.Nullable;

/**
 * The leader's sessions, including changes that have not committed, and the sources they are on.
 */
public final class LeaderSessions {
  private final Session[] sessions;
  private final @Nullable Source[] sourcesByGateway;
  private final long[] sessionIds = new long[Limits.MAX_GATEWAY_COUNT];
  private final List<Source> sources = new ArrayList<>();
  private final SessionEnds ends = new SessionEnds();
  private final PublisherMonitor publishers = new PublisherMonitor(this);
  private final BitSet changedGatewayIds = new BitSet();

  public LeaderSessions(Session[] committedSessions) {
    sessions = committedSessions;
    sourcesByGateway = new Source[sessions.length];
    for (int gatewayId = 0; gatewayId < sessions.length; gatewayId++) {
      attachSource(gatewayId);
    }
  }

  Session getSession(int gatewayId) {
    return sessions[gatewayId];
  }

  /** Returns the source of the gateway's open session, or null. */
  public @Nullable Source getSourceOf(int gatewayId) {
    return sourcesByGateway[gatewayId];
  }

  /** Returns whether the gateway's open session is {@code sessionId} on {@code source}. */
  boolean isCurrent(int gatewayId, Source source, long sessionId) {
    return sessionIds[gatewayId] == sessionId && source.equals(sourcesByGateway[gatewayId]);
  }

  /** Returns whether a responsive source has a connection for the gateway's leased session. */
  boolean isConnected(int gatewayId) {
    Source source = sourcesByGateway[gatewayId];
    return sessions[gatewayId].endState() == Session.EndState.CONNECTED
        && source != null
        && !source.isSuspected();
  }

  public List<Source> getSources() {
    return sources;
  }

  public Source getSource(int sourceId) {
    for (int i = 0; i < sources.size(); i++) {
      if (sources.get(i).sourceId == sourceId) {
        return sources.get(i);
      }
    }
    sources.add(new Source(sourceId));
    return sources.getLast();
  }

  /** Returns null for a link that was meant for an earlier leadership of this replica. */
  @Nullable Source findResumedSource(SourceLink link) {
    Source source = getSource(link.getSourceId());
    return link.equals(source.link) ? source : null;
  }

  /** Returns whether some source could take the gateways of another. */
  boolean hasStayingSource() {
    return sources.stream().anyMatch(source -> source.link != null && !source.isLeaving());
  }

  List<Integer> findGatewayIds(Source source) {
    return IntStream.range(0, sessions.length)
        .filter(gatewayId -> sessions[gatewayId].isOpenOn(source.sourceId))
        .boxed()
        .toList();
  }

  /** Replaces a session, which the next log entry records. */
  void setSession(int gatewayId, Session session) {
    Source previousSource = sourcesByGateway[gatewayId];
    if (previousSource != null) {
      previousSource.sessionCount--;
    }
    sessions[gatewayId] = session;
    changedGatewayIds.set(gatewayId);
    attachSource(gatewayId);
  }

  public PublisherMonitor getPublishers() {
    return publishers;
  }

  SessionEnds getEnds() {
    return ends;
  }

  /** Gives the due ends to the next batch. Its entry also logs that, so no leader repeats one. */
  public void publishEnds(OrderMerger merger) {
    for (int gatewayId = ends.findDueGateway(0);
        gatewayId >= 0;
        gatewayId = ends.findDueGateway(gatewayId + 1)) {
      if (merger.tryAddSessionEnd(gatewayId)) {
        setSession(gatewayId, sessions[gatewayId].withEndState(Session.EndState.NONE));
      }
    }
  }

  public void writeChanges(ControlWriter control) {
    for (int gatewayId = changedGatewayIds.nextSetBit(0);
        gatewayId >= 0;
        gatewayId = changedGatewayIds.nextSetBit(gatewayId + 1)) {
      control.writeSession(gatewayId, sessions[gatewayId]);
    }
    changedGatewayIds.clear();
  }

  private void attachSource(int gatewayId) {
    Session session = sessions[gatewayId];
    Source source = session.isOpen() ? getSource(session.sourceId()) : null;
    sourcesByGateway[gatewayId] = source;
    sessionIds[gatewayId] = session.sessionId();
    ends.updateSession(gatewayId, session);
    if (source != null) {
      source.sessionCount++;
    }
  }
}
