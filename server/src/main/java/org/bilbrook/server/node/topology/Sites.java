package org.bilbrook.server.node.topology;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.UUID;
import org.bilbrook.server.node.config.NodeRole;

/**
 * Tells a cluster from a copy of it. A cluster keeps its <em>site</em> through moves, changes of
 * members and restores on its own hosts, and a backup that is restored elsewhere gets another. See
 * journal/cluster-sites.md.
 */
public final class Sites {
  private Sites() {}

  /** Returns the site of a log that has none yet. It equals the one in the receipts of 0.4.0. */
  public static long deriveInitialSiteId(Topology topology) {
    return listAddresses(topology.getMembers(NodeRole.REPLICA)).hashCode();
  }

  /**
   * Returns the site of an epoch that a restore or a forced recovery starts.
   *
   * @param loggedSiteId the site of the log's previous epoch
   * @param logged the last topology of that epoch
   * @param file the topology of the cluster file
   */
  public static long selectRestoredSiteId(long loggedSiteId, Topology logged, Topology file) {
    if (isSameSite(logged, file)) {
      return loggedSiteId;
    }
    // A second restore at these addresses must get the same site.
    String text = loggedSiteId + " " + listVoterAddresses(file);
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getMostSignificantBits();
  }

  /**
   * Returns the members of an earlier epoch at the locations of the cluster file, because the
   * original cluster may still run at the logged ones. A member that the file lacks has no address
   * until it announces one. Nor has one whose entry the file of another site has left unchanged.
   */
  public static Topology relocateMembers(Topology logged, Topology file) {
    boolean isSameSite = isSameSite(logged, file);
    return logged.updateMembers(
        member -> {
          Member listed = file.findMember(member.name());
          if (listed == null
              || (!isSameSite
                  && member.role() != NodeRole.REPLICA
                  && listed.location().formatAddress().equals(member.location().formatAddress()))) {
            return member.withLocation(member.location().withoutHost());
          }
          return member.withLocation(listed.location());
        });
  }

  /** A copy cannot run a majority of its voters at the addresses of the original's replicas. */
  private static boolean isSameSite(Topology logged, Topology file) {
    List<String> loggedAddresses = listAddresses(logged.getMembers(NodeRole.REPLICA));
    List<String> voterAddresses = listVoterAddresses(file);
    return 2 * voterAddresses.stream().filter(loggedAddresses::contains).count()
        > voterAddresses.size();
  }

  private static List<String> listVoterAddresses(Topology topology) {
    List<Member> voters =
        topology.getMembers(NodeRole.REPLICA).stream().filter(Member::isActive).toList();
    return listAddresses(voters).stream().sorted().toList();
  }

  private static List<String> listAddresses(List<Member> members) {
    return members.stream().map(it -> it.location().formatAddress()).toList();
  }
}
