package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.bilbrook.core.clock.GatewayClockEstimator;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * A worker's authenticated connections without a session, at most one for each gateway. After an
 * outage it requests the gateways that prefer this worker to move back. Each gets one Move for each
 * outage. See journal/gateway-handover.md.
 */
final class StandbyTable {
  private static final long HEARTBEAT_INTERVAL_NS = GatewayClockEstimator.STANDBY_INTERVAL_NS;

  /** Workers send Move at multiples of this market time. */
  private static final long ROUND_NS = MILLISECONDS.toNanos(500);

  /** Doubles in each round, so that a restarted process compiles its code under a light load. */
  private static final int FIRST_ROUND_MOVE_COUNT = 4;

  /** Long enough for every client to retry its preferred worker, and for all rounds. */
  private static final long RETURN_PERIOD_NS = MILLISECONDS.toNanos(30_000);

  /** Leaves time for the warm-up of a new process, and for the standby handshakes. */
  private static final long RETURN_DELAY_NS = MILLISECONDS.toNanos(3000);

  /** The missing gateways can be its cause, so a backlog delays their return only this long. */
  private static final long MAX_BACKLOG_DELAY_NS = RETURN_PERIOD_NS / 2;

  private static final class Standby {
    final Connection connection;
    final StandbyRequest request;
    final Firm firm;

    long heartbeatDueNs;
    long moveDeadlineNs;

    Standby(Connection connection, StandbyRequest request, Firm firm) {
      this.connection = connection;
      this.request = request;
      this.firm = firm;
    }
  }

  private final ReplyWriter replies;
  private final IngressMonitor monitor;
  private final List<Standby> standbys = new ArrayList<>();
  private final BitSet requestedGatewayIds = new BitSet();
  private final long minOutageNs;
  private long leaderContactTimeNs;
  private long returnStartNs;
  private long roundNumber;
  private boolean wasHealthyInRound;
  private boolean isDrained;
  private boolean isUndoingDrain;
  private int moveLimit = FIRST_ROUND_MOVE_COUNT;

  StandbyTable(ReplyWriter replies, IngressMonitor monitor, IngressSettings settings, long nowNs) {
    this.replies = replies;
    this.monitor = monitor;
    // A little below the silence after which gateways leave.
    minOutageNs = settings.silenceTimeoutNs() * 3 / 4;
    leaderContactTimeNs = nowNs - minOutageNs;
    returnStartNs = nowNs - RETURN_PERIOD_NS;
  }

  /** Accepts an authorized request, and closes the gateway's previous standby connection. */
  void add(Connection connection, StandbyRequest request, Firm firm, long nowNs) {
    remove(connection);
    for (Standby previous : standbys) {
      if (previous.request.sharesSlotWith(request)) {
        replies.sendDisconnect(
            previous.connection,
            DisconnectCode.UNAVAILABLE,
            "the gateway opened another standby connection");
      }
    }
    var standby = new Standby(connection, request, firm);
    standby.heartbeatDueNs = nowNs + HEARTBEAT_INTERVAL_NS;
    standby.moveDeadlineNs = nowNs;
    standbys.add(standby);
    replies.sendStandbyAccepted(connection);
  }

  void remove(Connection connection) {
    standbys.removeIf(standby -> standby.connection.equals(connection));
  }

  /** Returns the request with which {@code connection} became a standby of the gateway, or null. */
  @Nullable StandbyRequest findRequest(Connection connection, int gatewayId) {
    return standbys.stream()
        .filter(it -> it.connection.equals(connection) && it.request.gatewayId() == gatewayId)
        .map(it -> it.request)
        .findAny()
        .orElse(null);
  }

  /** Requests each gateway without a pending request to leave its worker. */
  void requestEvacuations(BitSet gatewayIds, long nowNs) {
    for (Standby standby : standbys) {
      if (gatewayIds.get(standby.request.gatewayId()) && nowNs - standby.moveDeadlineNs >= 0) {
        sendMove(standby, nowNs);
        monitor.recordMove("here: the leader finds their worker silent, slow or stopping");
      }
    }
  }

  private void sendMove(Standby standby, long nowNs) {
    standby.moveDeadlineNs = ROUND_NS + nowNs;
    replies.sendMove(standby.connection);
  }

  void sendHeartbeats(long nowNs) {
    for (int index = 0; index < standbys.size(); index++) {
      Standby standby = standbys.get(index);
      if (nowNs - standby.heartbeatDueNs >= 0) {
        // Each keeps its phase, or one stall would merge all later heartbeats into one burst.
        long phaseNs = (nowNs - standby.heartbeatDueNs) % HEARTBEAT_INTERVAL_NS;
        standby.heartbeatDueNs = nowNs - phaseNs + HEARTBEAT_INTERVAL_NS;
        replies.sendStandbyAccepted(standby.connection);
      }
    }
  }

  /** Starts a return period after a start, a pause or a partition, which all interrupt contact. */
  void recordLeaderContact(long timeNs) {
    if (timeNs - leaderContactTimeNs >= minOutageNs) {
      returnStartNs = timeNs + RETURN_DELAY_NS;
      requestedGatewayIds.clear();
      isUndoingDrain = isDrained;
    }
    isDrained = false;
    leaderContactTimeNs = timeNs;
  }

  /** Records that the leader is moving this worker's gateways away. */
  void recordDrain() {
    isDrained = true;
  }

  /**
   * Sends the requests of a new round, if the worker was admitted and without a backlog throughout
   * the last one. After a drain, the backlog may be its result, so it delays no return.
   */
  void requestReturns(boolean isAdmitted, boolean hasBacklog, long marketTimeNs, long nowNs) {
    boolean isBacklogIgnored = isUndoingDrain || nowNs - returnStartNs >= MAX_BACKLOG_DELAY_NS;
    boolean isHealthy = isAdmitted && (isBacklogIgnored || !hasBacklog);
    wasHealthyInRound &= isHealthy;
    long currentRoundNumber = marketTimeNs / ROUND_NS;
    if (currentRoundNumber == roundNumber) {
      return;
    }
    boolean isReturnPeriod = nowNs - returnStartNs >= 0 && nowNs - returnStartNs < RETURN_PERIOD_NS;
    if (wasHealthyInRound && currentRoundNumber == roundNumber + 1 && isReturnPeriod) {
      boolean isLimitReached = sendMoves(nowNs) == moveLimit;
      moveLimit = isLimitReached ? 2 * moveLimit : FIRST_ROUND_MOVE_COUNT;
    }
    roundNumber = currentRoundNumber;
    wasHealthyInRound = isHealthy;
  }

  /** Closes the connections of revoked credentials. */
  void applyRegistry(FirmRegistry registry) {
    for (Standby standby : standbys) {
      if (registry.revalidateFirm(standby.firm) == null) {
        replies.sendDisconnect(
            standby.connection, DisconnectCode.NOT_AUTHENTICATED, "the credentials were revoked");
      }
    }
  }

  void disconnectAll(String reason) {
    while (!standbys.isEmpty()) {
      replies.sendDisconnect(standbys.removeLast().connection, DisconnectCode.UNAVAILABLE, reason);
    }
  }

  private int sendMoves(long nowNs) {
    int moveCount = 0;
    for (int index = 0; index < standbys.size() && moveCount < moveLimit; index++) {
      Standby standby = standbys.get(index);
      int gatewayId = standby.request.gatewayId();
      if (standby.request.isPreferred() && !requestedGatewayIds.get(gatewayId)) {
        requestedGatewayIds.set(gatewayId);
        sendMove(standby, nowNs);
        monitor.recordMove("back: they prefer this worker, which has recovered");
        moveCount++;
      }
    }
    return moveCount;
  }
}
