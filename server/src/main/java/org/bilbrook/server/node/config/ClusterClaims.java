package org.bilbrook.server.node.config;

import java.util.HashMap;
import java.util.Map;
import org.bilbrook.transport.MembershipClaims;

/**
 * Selects the values of the cluster file whose difference between two nodes could give a wrong
 * answer. Addresses and settings are not among them, so that a rolling restart can change those.
 */
public final class ClusterClaims {
  private ClusterClaims() {}

  /** Returns the claims of every node: the cluster and its replicas. */
  public static MembershipClaims createClaims(ClusterConfig cluster) {
    Map<String, String> offered = new HashMap<>();
    offered.put("cluster name", cluster.getName());
    offered.put("replica count", Integer.toString(cluster.getNodes(NodeRole.REPLICA).size()));
    cluster.getNodes(NodeRole.REPLICA).forEach(replica -> addIndexClaim(offered, cluster, replica));
    return new MembershipClaims(offered, offered);
  }

  private static void addIndexClaim(
      Map<String, String> claims, ClusterConfig cluster, NodeConfig node) {
    claims.put(node.role() + " " + (cluster.getRoleIndex(node) + 1), node.name());
  }
}
