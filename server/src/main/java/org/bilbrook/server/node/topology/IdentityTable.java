package org.bilbrook.server.node.topology;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * A replica's record of which process holds each node's identity. It is the first that announced
 * itself, until its connection ends. A later one is refused once the holder has answered a probe
 * that was sent after its arrival, so a restart is never mistaken for a duplicate.
 */
public final class IdentityTable {
  /** A refused process exits, and its supervisor may not restart it. */
  private static final long CONFLICT_RETENTION_NS = TimeUnit.MINUTES.toNanos(1);

  /** A replica's answer to an announcement. */
  public enum Verdict {
    PENDING,
    ADMITTED,
    REFUSED;

    /** Each verdict at the index that is its value in a message. */
    public static final List<Verdict> BY_CODE = List.of(PENDING, ADMITTED, REFUSED);
  }

  /** Two processes that have run as {@code node}. */
  public record Conflict(String node, String holderAddress, String refusedAddress) {}

  private static final class Claim {
    final String name;
    final String address;
    final Announcement announcement;
    final long arrivalProbeNumber;
    long answeredProbeNumber;

    Claim(String name, String address, Announcement announcement, long arrivalProbeNumber) {
      this.name = name;
      this.address = address;
      this.announcement = announcement;
      this.arrivalProbeNumber = arrivalProbeNumber;
    }
  }

  /** In the order of arrival. */
  private final Map<Connection, Claim> claims = new LinkedHashMap<>();

  private final Map<String, Claim> holdersByName = new HashMap<>();
  private final Map<String, Map.Entry<Conflict, Long>> conflictsByName = new HashMap<>();
  private long probeNumber;

  /** Returns the number for a probe that is about to be sent. */
  public long takeProbeNumber() {
    return ++probeNumber;
  }

  /**
   * Records an announcement, which answers the probe {@code answeredProbeNumber}.
   *
   * @param address describes the process to an operator
   * @return the connections of the node {@code name} whose verdicts this may have changed
   */
  public List<Connection> recordAnnouncement(
      Connection connection,
      String name,
      String address,
      Announcement announcement,
      long answeredProbeNumber) {
    Claim claim = claims.get(connection);
    if (claim != null) {
      claim.answeredProbeNumber = answeredProbeNumber;
      return claim.equals(holdersByName.get(name))
          ? listConnections(name).stream().filter(it -> getVerdict(it) == Verdict.REFUSED).toList()
          : List.of();
    }
    claim = new Claim(name, address, announcement, probeNumber);
    claims.put(connection, claim);
    Claim holder = holdersByName.get(name);
    if (holder == null || holder.announcement.processId() == announcement.processId()) {
      holdersByName.put(name, claim);
    }
    return listConnections(name);
  }

  /** Passes a holder's identity to the next process, and returns that node's connections. */
  public List<Connection> removeConnection(Connection connection) {
    Claim claim = claims.remove(connection);
    if (claim == null || !holdersByName.remove(claim.name, claim)) {
      return List.of();
    }
    List<Connection> connections = listConnections(claim.name);
    if (!connections.isEmpty()) {
      holdersByName.put(claim.name, claims.get(connections.getFirst()));
    }
    return connections;
  }

  public Verdict getVerdict(Connection connection) {
    Claim claim = claims.get(connection);
    Claim holder = findHolder(connection);
    if (claim == null || holder == null) {
      return Verdict.PENDING;
    }
    if (holder.announcement.processId() == claim.announcement.processId()) {
      return Verdict.ADMITTED;
    }
    return holder.answeredProbeNumber > claim.arrivalProbeNumber
        ? Verdict.REFUSED
        : Verdict.PENDING;
  }

  /** Records and returns the conflict for which {@code connection} is refused. */
  public Conflict recordRefusal(Connection connection, long nowNs) {
    Claim claim = Objects.requireNonNull(claims.get(connection));
    Claim holder = Objects.requireNonNull(findHolder(connection));
    var conflict = new Conflict(claim.name, holder.address, claim.address);
    conflictsByName.put(claim.name, Map.entry(conflict, nowNs));
    return conflict;
  }

  /** Returns each node's latest refusal, if it is recent. */
  public List<Conflict> listConflicts(long nowNs) {
    conflictsByName.values().removeIf(it -> nowNs - it.getValue() > CONFLICT_RETENTION_NS);
    return conflictsByName.values().stream()
        .map(Map.Entry::getKey)
        .sorted(Comparator.comparing(Conflict::node))
        .toList();
  }

  /** Returns the announcement of each holder, by node name. */
  public Map<String, Announcement> copyAnnouncements() {
    Map<String, Announcement> announcements = new HashMap<>();
    holdersByName.forEach((name, holder) -> announcements.put(name, holder.announcement));
    return announcements;
  }

  private @Nullable Claim findHolder(Connection connection) {
    Claim claim = claims.get(connection);
    return claim == null ? null : holdersByName.get(claim.name);
  }

  private List<Connection> listConnections(String name) {
    List<Connection> connections = new ArrayList<>();
    claims.forEach(
        (connection, claim) -> {
          if (claim.name.equals(name)) {
            connections.add(connection);
          }
        });
    return connections;
  }
}
