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

/**
 * A worker's authenticated connections without a session, at most one for each gateway. After an
 * outage it invites the gateways that prefer this worker to move back. Any gateway can claim that,
 * and a handover stalls the market, so each is invited at most once for each outage. See
 * journal/gateway-handover.md.
 */
final class StandbyTable {
  private static final long HEARTBEAT_INTERVAL_NS = GatewayClockEstimator.STANDBY_INTERVAL_NS;

  /** Each handover stalls the market, so all workers invite at multiples of this market time. */
  private static final long ROUND_NS = MILLISECONDS.toNanos(500);

  /** Doubles in each round, so that a restarted process compiles its code under a light load. */
  private static final int FIRST_ROUND_INVITATION_COUNT = 4;

  /** Long enough for every client to retry its preferred worker, and for all rounds. */
  private static final long RETURN_PERIOD_NS = MILLISECONDS.toNanos(30_000);

  /** Leaves time for the warm-up of a new process, and for the standby handshakes. */
  private static final long RETURN_DELAY_NS = MILLISECONDS.toNanos(3000);

  private static final class Standby {
    final Connection connection;
    final StandbyRequest request;
    final Firm firm;

    long heartbeatDueNs;
    long invitationEndNs;
    Handover.State invitation = Handover.State.UNINVITED;

    Standby(Connection connection, StandbyRequest request, Firm firm) {
      this.connection = connection;
      this.request = request;
      this.firm = firm;
    }
  }

  private final ReplyWriter replies;
  private final List<Standby> standbys = new ArrayList<>();
  private final BitSet invitedGatewayIds = new BitSet();
  private final long minOutageNs;
  private long leaderContactTimeNs;
  private long returnStartNs;
  private long roundNumber;
  private boolean wasHealthyInRound;
  private int invitationLimit = FIRST_ROUND_INVITATION_COUNT;

  StandbyTable(ReplyWriter replies, IngressSettings settings, long nowNs) {
    this.replies = replies;
    // A little below the silence after which gateways leave.
    minOutageNs = settings.silenceTimeoutNs() * 3 / 4;
    leaderContactTimeNs = nowNs - minOutageNs;
    returnStartNs = nowNs - RETURN_PERIOD_NS;
  }

  /** Accepts an authorized request, and closes the gateway's previous standby connection. */
  void add(Connection connection, StandbyRequest request, Firm firm, long nowNs) {
    remove(connection);
    for (Standby previous : standbys) {
      if (previous.request.gatewayId() == request.gatewayId()) {
        replies.sendDisconnect(
            previous.connection,
            DisconnectCode.UNAVAILABLE,
            "the gateway opened another standby connection");
      }
    }
    var standby = new Standby(connection, request, firm);
    standby.heartbeatDueNs = nowNs + HEARTBEAT_INTERVAL_NS;
    standby.invitationEndNs = nowNs;
    standbys.add(standby);
    replies.sendStandbyAccepted(connection);
  }

  /** Returns whether {@code connection} was a standby connection. */
  boolean remove(Connection connection) {
    return standbys.removeIf(standby -> standby.connection.equals(connection));
  }

  /** Returns the invitation that a logon of {@code gatewayId} on {@code connection} answers. */
  Handover.State getInvitation(Connection connection, int gatewayId, long nowNs) {
    for (Standby standby : standbys) {
      if (standby.connection.equals(connection)
          && standby.request.gatewayId() == gatewayId
          && nowNs - standby.invitationEndNs < 0) {
        return standby.invitation;
      }
    }
    return Handover.State.UNINVITED;
  }

  /** Invites a gateway away from its worker, unless it has an invitation already. */
  void inviteDisplacedGateway(int gatewayId, long nowNs) {
    for (Standby standby : standbys) {
      if (standby.request.gatewayId() == gatewayId && nowNs - standby.invitationEndNs >= 0) {
        sendInvitation(standby, Handover.State.EVACUATING, nowNs);
      }
    }
  }

  private void sendInvitation(Standby standby, Handover.State invitation, long nowNs) {
    standby.invitation = invitation;
    standby.invitationEndNs = ROUND_NS + nowNs;
    replies.sendMove(standby.connection);
  }

  void sendHeartbeats(long nowNs) {
    for (int index = 0; index < standbys.size(); index++) {
      Standby standby = standbys.get(index);
      if (nowNs - standby.heartbeatDueNs >= 0) {
        standby.heartbeatDueNs = nowNs + HEARTBEAT_INTERVAL_NS;
        replies.sendStandbyAccepted(standby.connection);
      }
    }
  }

  /** Starts a return period after a start, a pause or a partition, which all interrupt contact. */
  void recordLeaderContact(long timeNs) {
    if (timeNs - leaderContactTimeNs >= minOutageNs) {
      returnStartNs = timeNs + RETURN_DELAY_NS;
      invitedGatewayIds.clear();
    }
    leaderContactTimeNs = timeNs;
  }

  /** Sends the invitations of a new round, if {@code isHealthy} held throughout the last one. */
  void inviteGateways(boolean isHealthy, long marketTimeNs, long nowNs) {
    wasHealthyInRound &= isHealthy;
    long currentRoundNumber = marketTimeNs / ROUND_NS;
    if (currentRoundNumber == roundNumber) {
      return;
    }
    boolean isReturnPeriod = nowNs - returnStartNs >= 0 && nowNs - returnStartNs < RETURN_PERIOD_NS;
    if (wasHealthyInRound && currentRoundNumber == roundNumber + 1 && isReturnPeriod) {
      boolean isLimitReached = sendInvitations(nowNs) == invitationLimit;
      invitationLimit = isLimitReached ? 2 * invitationLimit : FIRST_ROUND_INVITATION_COUNT;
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

  private int sendInvitations(long nowNs) {
    int invitedCount = 0;
    for (int index = 0; index < standbys.size() && invitedCount < invitationLimit; index++) {
      Standby standby = standbys.get(index);
      int gatewayId = standby.request.gatewayId();
      if (standby.request.isPreferred() && !invitedGatewayIds.get(gatewayId)) {
        invitedGatewayIds.set(gatewayId);
        sendInvitation(standby, Handover.State.RETURNING, nowNs);
        invitedCount++;
      }
    }
    return invitedCount;
  }
}
