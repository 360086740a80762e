package org.bilbrook.log;

import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.bilbrook.transport.Security;

/**
 * The fixed set of replicas, and how this one reaches the others.
 *
 * @param clusterName the name in the cluster file
 * @param localName this replica's name, which its certificate must carry
 * @param members all replicas, this one included; sorted by name on construction
 * @param serverSecurity for both listeners; must authenticate the peer
 * @param clientSecurity gives the security for a connection to the named replica
 */
public record LogMembership(
    String clusterName,
    String localName,
    List<Member> members,
    Security serverSecurity,
    Function<String, Security> clientSecurity) {

  /**
   * One replica.
   *
   * @param logAddress where it listens for consensus messages
   * @param historyAddress where it serves segments for backfill and repair
   */
  public record Member(
      String name, InetSocketAddress logAddress, InetSocketAddress historyAddress) {}

  public LogMembership {
    members = members.stream().sorted(Comparator.comparing(Member::name)).toList();
    List<String> names = members.stream().map(Member::name).toList();
    if (!names.contains(localName) || names.stream().distinct().count() != names.size()) {
      throw new IllegalArgumentException(
          "replica names " + names + " must be distinct and include '" + localName + "'");
    }
  }

  /** Returns the text that the log stores, and that replicas compare when they connect. */
  public String getClusterIdentity() {
    return "cluster '%s' with replicas %s"
        .formatted(
            clusterName,
            members.stream().map(Member::name).collect(Collectors.joining(", ", "[", "]")));
  }

  /** Returns the bit that stands for the replica {@code name} in a set of replicas. */
  public int getReplicaBit(String name) {
    return 1 << members.stream().map(Member::name).toList().indexOf(name);
  }

  /** Returns this replica. */
  public Member getLocalMember() {
    return members.stream().filter(m -> m.name().equals(localName)).findFirst().orElseThrow();
  }

  /** Returns the other replicas. */
  public List<Member> getPeers() {
    return members.stream().filter(m -> !m.name().equals(localName)).toList();
  }

  /** Returns the size of a majority. */
  public int getQuorumSize() {
    return members.size() / 2 + 1;
  }
}
