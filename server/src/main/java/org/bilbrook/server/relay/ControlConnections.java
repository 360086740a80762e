package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.protocol.feed.SessionTagCipher;
import org.bilbrook.protocol.sbe.feed.LogonOptionsDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.release.TicketAcceptor;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The participants' connections to one worker, and the admission of their sessions. */
final class ControlConnections {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlConnections.class);
  private static final long LOSS_LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** A worker asks one participant to return in each such interval. */
  private static final long RETURN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Bounds the time of one turn, for which a key may have to wait. */
  private static final int MAX_STATUS_COUNT_PER_TURN = 32;

  final CheckpointQueue checkpoints;

  private final WorkerContext context;
  private final TicketAcceptor tickets;
  private final SendCapacity capacity;
  private final List<ParticipantSession> sessions;
  private final List<ControlConnection> connections = new ArrayList<>();

  /** Those that logged on as a standby, in the order of their next status. */
  private final ArrayDeque<ControlConnection> statusQueue = new ArrayDeque<>();

  private final Int2ObjectHashMap<String> endpointsByFirmId = new Int2ObjectHashMap<>();
  private @Nullable ClusterConfig formattedCluster;
  private @Nullable Spool spool;
  private int localSessionCount;
  private long nextReturnTimeNs;
  private long nextLossLogTimeNs;
  private long loggedLossCount;
  private String lastLoss = "";

  /** Maintains {@code sessions}, which the worker serves. */
  ControlConnections(
      WorkerContext context,
      TicketAcceptor tickets,
      SendCapacity capacity,
      List<ParticipantSession> sessions) {
    this.context = context;
    checkpoints = new CheckpointQueue(context);
    this.tickets = tickets;
    this.capacity = capacity;
    this.sessions = sessions;
    nextReturnTimeNs = context.node.getMonotonicTimeNs();
    nextLossLogTimeNs = nextReturnTimeNs;
  }

  void setSpool(Spool current) {
    spool = current;
  }

  /**
   * A standby takes no capacity, but is of no use on a worker that would refuse its session. A
   * recorder needs no session, and is counted apart, since every feed logs on as a standby.
   */
  void admitConnection(Connection connection, Firm firm, LogonOptionsDecoder options) {
    var control = new ControlConnection(context, this, connection, firm);
    control.isTagRequested = options.sessionTag();
    control.isOrderingRequested = options.ordering();
    control.isRecorder = options.recorder();
    connection.setHandler(control);
    connections.add(control);
    context.memory.addHolder(control);
    long standbyCount =
        connections.stream()
            .filter(
                it ->
                    it.session == null
                        && it.firm.id() == firm.id()
                        && it.isRecorder == control.isRecorder)
            .count();
    if (!options.standby()) {
      startSession(control);
    } else if (standbyCount > context.node.settings().maxConnectionsPerFirm()) {
      FirmAcceptor.rejectConnection(
          connection,
          Status.TOO_MANY_CONNECTIONS,
          "firm %s has %d %s connections to this port"
              .formatted(
                  firm.name(), standbyCount - 1, control.isRecorder ? "recorder" : "standby"));
    } else if ((control.isRecorder && spool != null) || checkAdmission(control)) {
      control.sendStatus(context.node.getMonotonicTimeNs());
      statusQueue.addLast(control);
    }
  }

  void startSession(ControlConnection control) {
    if (checkAdmission(control) && spool != null) {
      var session = new ParticipantSession(context, spool, control.connection, control.firm);
      if (control.isTagRequested && SessionTagCipher.IS_ENABLED) {
        session.writer.enableTags();
      }
      if (control.isOrderingRequested) {
        session.writer.selectOrdering();
      }
      control.session = session;
      sessions.add(session);
      countSession(control, session, 1);
      session.writer.writeLogonReply(
          tickets,
          spool.getEpoch(),
          spool.getReleasedBatchNumber() + 1,
          getEndpoints(control.firm));
    }
  }

  /** Ends the session of {@code control}, if it has one, and leaves the connection open. */
  void stopSession(ControlConnection control) {
    ParticipantSession session = control.session;
    if (session != null) {
      control.session = null;
      sessions.remove(session);
      countSession(control, session, -1);
      session.stream.close();
      session.writer.detach("the session has ended");
    }
  }

  void removeConnection(ControlConnection control, String reason) {
    connections.remove(control);
    context.memory.removeHolder(control);
    checkpoints.removeRequest(control);
    if (control.session != null) {
      context.lostParticipantCount.incrementAndGet();
      lastLoss = control.firm.name() + ": " + reason;
      stopSession(control);
    }
  }

  /** Sends the checkpoints that are signed, and the statuses that are due. */
  void sendStatuses(long nowNs) {
    if (spool != null) {
      checkpoints.serveRequests(spool);
    }
    for (int count = 0; count < MAX_STATUS_COUNT_PER_TURN; count++) {
      ControlConnection control = statusQueue.peekFirst();
      if (control == null || nowNs - control.nextStatusTimeNs < 0) {
        return;
      }
      statusQueue.removeFirst();
      if (!control.connection.isClosed()) {
        control.sendStatus(nowNs);
        statusQueue.addLast(control);
      }
    }
  }

  /** Returns whether this worker may ask one more participant to return. */
  boolean takeReturnPermit(long nowNs) {
    if (nowNs - nextReturnTimeNs < 0
        || context.state.isDegraded
        || sessions.size() >= capacity.computeParticipantCapacity(nowNs)) {
      return false;
    }
    // Statuses may come in bursts, so permits accumulate for one of their intervals.
    long unusedNs = Math.min(nowNs - nextReturnTimeNs, ControlConnection.STATUS_INTERVAL_NS);
    nextReturnTimeNs = nowNs - unusedNs + RETURN_INTERVAL_NS;
    return true;
  }

  void revalidateFirms(FirmRegistry registry) {
    connections.forEach(control -> control.revalidateFirm(registry));
  }

  /** Returns the lines of the firm's best endpoints. */
  String getEndpoints(Firm firm) {
    LiveTopology topology = context.node.topology();
    ClusterConfig cluster = topology.getCluster();
    if (!cluster.equals(formattedCluster)) {
      formattedCluster = cluster;
      endpointsByFirmId.clear();
    }
    return endpointsByFirmId.computeIfAbsent(firm.id(), topology::formatRelayEndpoints);
  }

  void logLosses(long nowNs) {
    long lossCount = context.lostParticipantCount.get();
    if (lossCount > loggedLossCount && nowNs - nextLossLogTimeNs >= 0) {
      LOGGER.info(
          "Lost {} participants, and {} remain; the last was {}",
          lossCount - loggedLossCount,
          sessions.size(),
          lastLoss);
      loggedLossCount = lossCount;
      nextLossLogTimeNs = nowNs + LOSS_LOG_INTERVAL_NS;
    }
  }

  int getLocalSessionCount() {
    return localSessionCount;
  }

  /** Returns the sessions that fit both this worker's time and its share of the uplink. */
  int computeSessionCapacity(long nowNs) {
    int processorCapacity = capacity.computeParticipantCapacity(nowNs);
    int uplinkShare = Math.ceilDiv(computeRemoteFeedLimit(), context.node.config().threadCount());
    return (int) Math.min(processorCapacity, (long) localSessionCount + uplinkShare);
  }

  private int computeRemoteFeedLimit() {
    return context.state.uplink.computeRemoteFeedLimit(capacity.getFeedBytesPerSecond());
  }

  private void countSession(ControlConnection control, ParticipantSession session, int step) {
    if (control.isLocal) {
      localSessionCount += step;
    } else if (!session.writer.isResultsOnly()) {
      context.state.uplink.remoteFeedCount.addAndGet(step);
    }
  }

  /** Returns whether a session may start on {@code control}, and otherwise rejects it. */
  private boolean checkAdmission(ControlConnection control) {
    Firm firm = control.firm;
    long firmSessionCount =
        sessions.stream().filter(session -> session.getFirm().id() == firm.id()).count();
    int participantCapacity =
        capacity.computeParticipantCapacity(context.node.getMonotonicTimeNs());
    // Further connections of one firm must not take the room of other firms' first ones.
    int sessionLimit = firmSessionCount == 0 ? participantCapacity : participantCapacity * 3 / 4;
    if (spool == null) {
      FirmAcceptor.rejectConnection(
          control.connection, Status.UNAVAILABLE, "the relay has not heard from a leader");
    } else if (firmSessionCount >= context.node.settings().maxConnectionsPerFirm()) {
      FirmAcceptor.rejectConnection(
          control.connection,
          Status.TOO_MANY_CONNECTIONS,
          "firm %s has %d connections to this port".formatted(firm.name(), firmSessionCount));
    } else if (sessions.size() >= sessionLimit) {
      context.refusedParticipantCount.incrementAndGet();
      FirmAcceptor.rejectConnection(
          control.connection,
          Status.TOO_MANY_CONNECTIONS,
          "this worker has %d participants, and capacity for %d"
              .formatted(sessions.size(), participantCapacity));
    } else if (!control.isLocal
        && firm.hasRole(FirmRole.PARTICIPANT)
        && context.state.uplink.remoteFeedCount.get() >= computeRemoteFeedLimit()) {
      context.refusedParticipantCount.incrementAndGet();
      FirmAcceptor.rejectConnection(
          control.connection,
          Status.TOO_MANY_CONNECTIONS,
          "this relay's uplink_rate_bytes carries only %d feeds to other hosts"
              .formatted(computeRemoteFeedLimit()));
    } else {
      return true;
    }
    return false;
  }
}
