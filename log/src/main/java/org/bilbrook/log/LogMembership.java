package org.bilbrook.log;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import org.bilbrook.transport.Security;

/**
 * What the cluster file says about the replicas. It gives a new or restored log its first {@link
 * Configuration}, and is only a list of contacts afterwards.
 *
 * @param clusterName the name in the cluster file
 * @param local this replica, whose certificate must carry its name, with the addresses to bind
 * @param members the replicas in file order, this one included, with the addresses to connect to
 * @param serverSecurity for both listeners; must authenticate the peer
 * @param clientSecurity gives the security for a connection to a replica
 */
public record LogMembership(
    String clusterName,
    Member local,
    List<Member> members,
    Security serverSecurity,
    Function<Member, Security> clientSecurity) {

  /**
   * One replica.
   *
   * @param logAddress where it listens for consensus messages
   * @param historyAddress where it serves segments for backfill and repair
   */
  public record Member(
      String name, InetSocketAddress logAddress, InetSocketAddress historyAddress) {}

  public LogMembership {
    members = List.copyOf(members);
    List<String> names = members.stream().map(Member::name).toList();
    if (!names.contains(local.name()) || names.stream().distinct().count() != names.size()) {
      throw new IllegalArgumentException(
          "replica names " + names + " must be distinct and include '" + local.name() + "'");
    }
  }

  public String localName() {
    return local.name();
  }

  /** Returns the text that replicas compare when they connect. */
  public String describeCluster() {
    return "cluster '" + clusterName + "'";
  }

  /** Returns the text that the log stores: {@link #describeCluster}, and the initial voters. */
  public String getClusterIdentity() {
    return describeCluster() + " with replicas " + Configuration.createInitial(members).coreNames();
  }
}
