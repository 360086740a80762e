package org.bilbrook.server.replica.session;

import java.util.function.IntPredicate;
import org.bilbrook.protocol.sbe.sequencer.CloseReason;
import org.bilbrook.server.replica.merge.OrderMerger;
import org.bilbrook.server.replica.metrics.SequencerCounters;
import org.bilbrook.server.replica.state.Session;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspects and evicts the sources whose links are closed or silent, and runs the gateways' leases.
 * It counts only time in which the leader was ready for fragments.
 */
final class SourceLiveness {
  private static final Logger LOG = LoggerFactory.getLogger(SourceLiveness.class);

  private final LeaderSessions sessions;
  private final OrderStreams streams;
  private final LogonProcessor logons;
  private final OutageTimes outages;
  private final OrderMerger merger;
  private final SequencerCounters counters;
  private final long evictionTimeoutNs;
  private boolean isAnySuspected;
  private long evictionDelayNs;

  SourceLiveness(
      LeaderSessions sessions,
      OrderStreams streams,
      LogonProcessor logons,
      OutageTimes outages,
      OrderMerger merger,
      SequencerCounters counters,
      long evictionTimeoutNs) {
    this.sessions = sessions;
    this.streams = streams;
    this.logons = logons;
    this.outages = outages;
    this.merger = merger;
    this.counters = counters;
    this.evictionTimeoutNs = evictionTimeoutNs;
  }

  boolean isAnySuspected() {
    return isAnySuspected;
  }

  /** Gives the sources time to reconnect after a stall of the leader, which closes their links. */
  void postponeEvictions(long stallNs) {
    evictionDelayNs = Math.clamp(stallNs, evictionDelayNs, 4 * evictionTimeoutNs);
  }

  /** Adds {@code waitedNs} to each source's silence. */
  void updateSuspicions(long waitedNs, long marketTimeNs) {
    boolean isAnyResponsive = false;
    for (Source source : sessions.getSources()) {
      isAnyResponsive |= source.isResponsive(evictionTimeoutNs);
    }
    isAnySuspected = false;
    boolean isBacklogExpired = outages.isBacklogExpired(marketTimeNs);
    for (Source source : sessions.getSources()) {
      source.recordWait(waitedNs, evictionTimeoutNs, isAnyResponsive, isBacklogExpired);
      if (isAnyResponsive && source.pollNewSuspicion()) {
        counters.suspicionCount.incrementAndGet();
        LOG.warn(
            "Moving {} gateways off ingress worker {}: {}",
            source.sessionCount,
            source.sourceId,
            source.describeFailure());
      }
      boolean isLagAvoidable = source.isExcluded && source.isLagging && sessions.hasStayingSource();
      source.recordLag(isLagAvoidable, waitedNs, marketTimeNs, evictionTimeoutNs);
      long stallStartNs =
          source.updateRecentStall(waitedNs, evictionTimeoutNs, merger.getHorizonNs());
      if (stallStartNs != Long.MAX_VALUE) {
        sessions.findGatewayIds(source).forEach(id -> outages.recordStall(id, stallStartNs));
      }
      isAnySuspected |= source.isSuspected();
    }
  }

  /** Evicts the sources that have been silent for too long, and closes the expired leases. */
  void evictSessions(long waitedNs, IntPredicate hasConnected, boolean isLogConfirmed) {
    evictionDelayNs = Math.max(0, evictionDelayNs - waitedNs);
    for (Source source : sessions.getSources()) {
      if (evictionDelayNs == 0
          && source.isEvictionDue(evictionTimeoutNs, hasConnected.test(source.sourceId))) {
        LOG.warn(
            "Evicting ingress worker {} with {} sessions: {}",
            source.sourceId,
            source.sessionCount,
            source.describeFailure());
        counters.evictionCount.incrementAndGet();
        streams.abandonPredecessors(source, _ -> true);
        sessions.findGatewayIds(source).forEach(this::evictSession);
      }
    }
    advanceLeases(waitedNs, isLogConfirmed);
  }

  /** Closes the sessions whose lease has expired, so that no order can follow their end. */
  private void advanceLeases(long elapsedNs, boolean isLogConfirmed) {
    SessionEnds ends = sessions.getEnds();
    boolean canLogOn = false;
    long unreadNs = 0;
    for (Source source : sessions.getSources()) {
      SourceLink link = source.getLogonLink(evictionTimeoutNs);
      if (link != null) {
        canLogOn = true;
        unreadNs = Math.max(unreadNs, link.getRoundTripNs());
      }
    }
    sessions.getPublishers().advanceTime(canLogOn ? elapsedNs : 0);
    ends.advanceLeases(
        canLogOn ? elapsedNs : 0,
        unreadNs,
        canLogOn && isLogConfirmed,
        sessions::isConnected,
        logons::hasDeferredLogon);
    for (int id = ends.findDueGateway(0); id >= 0; id = ends.findDueGateway(id + 1)) {
      if (sessions.getSession(id).endState() == Session.EndState.CONNECTED) {
        LOG.warn("Closing the session of gateway {}: its lease expired at a silent worker", id);
        evictSession(id);
      } else {
        // The worker of a disconnected session can still retain orders that this leader lacks.
        streams.closeSession(id, CloseReason.EVICTED);
      }
    }
  }

  private void evictSession(int gatewayId) {
    outages.recordEviction(gatewayId, merger.getHorizonNs());
    streams.closeSession(gatewayId, CloseReason.EVICTED);
  }
}
