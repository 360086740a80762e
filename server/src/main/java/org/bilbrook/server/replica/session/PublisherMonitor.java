package org.bilbrook.server.replica.session;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bilbrook.protocol.Limits;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.replica.metrics.PublisherStatus;
import org.bilbrook.server.replica.state.Session;

/**
 * Measures for how long each publisher's gateway has had no session. Time counts only while some
 * source accepts logons, so that an outage of the service makes no healthy publisher absent.
 */
public final class PublisherMonitor {
  /** A healthy publisher moves to another ingress well within this time. */
  private static final long VACANCY_NS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderSessions sessions;
  private final long[] absentTimesNs = new long[Limits.MAX_GATEWAY_COUNT];
  private long registryVersion = FirmRegistry.NOT_LOADED.getVersion();
  private List<Firm> firms = List.of();
  private int[] gatewayIds = new int[0];

  /** The time without any publisher. It has no limit if none had a session at the start. */
  private long unservedNs = Long.MAX_VALUE / 2;

  PublisherMonitor(LeaderSessions sessions) {
    this.sessions = sessions;
  }

  public void setRegistry(FirmRegistry registry) {
    if (registry.getVersion() != registryVersion) {
      registryVersion = registry.getVersion();
      firms =
          registry.getFirms().stream()
              .filter(firm -> firm.hasRole(FirmRole.PUBLISHER) && !firm.isRevoked())
              .toList();
      gatewayIds =
          firms.stream().flatMap(firm -> firm.gatewayIds().stream()).mapToInt(id -> id).toArray();
      if (Arrays.stream(gatewayIds).anyMatch(id -> sessions.getSession(id).isOpen())) {
        unservedNs = 0;
      }
    }
  }

  /** Returns for how long no publisher has had a session. */
  public long getUnservedNs() {
    return unservedNs;
  }

  public List<PublisherStatus> createStatuses() {
    return firms.stream().map(this::createStatus).toList();
  }

  void advanceTime(long elapsedNs) {
    unservedNs += elapsedNs;
    for (int gatewayId : gatewayIds) {
      Source source = sessions.getSourceOf(gatewayId);
      if (source != null && !source.isSuspected()) {
        absentTimesNs[gatewayId] = 0;
        unservedNs = 0;
      } else {
        absentTimesNs[gatewayId] += elapsedNs;
      }
    }
  }

  boolean isPublisher(int gatewayId) {
    return Arrays.stream(gatewayIds).anyMatch(id -> id == gatewayId);
  }

  /** Call it at a logon, so that no second standby follows the first. */
  void recordLogon(int gatewayId) {
    absentTimesNs[gatewayId] = 0;
  }

  /** Returns whether a conditional logon may fence the gateway's last client. */
  boolean isVacant(int gatewayId) {
    return absentTimesNs[gatewayId] >= VACANCY_NS
        || sessions.getSession(gatewayId).equals(Session.NONE);
  }

  private PublisherStatus createStatus(Firm firm) {
    return new PublisherStatus(firm.name(), !firm.gatewayIds().stream().allMatch(this::isVacant));
  }
}
