package org.bilbrook.server.node.config;

import java.util.Map;
import org.bilbrook.transport.MembershipClaims;

/**
 * Selects the values of the cluster file whose difference between two nodes could give a wrong
 * answer. Addresses and settings are not among them, so that a rolling restart can change those.
 */
public final class ClusterClaims {
  private ClusterClaims() {}

  /** Returns the claims of every node. The log decides who the replicas are. */
  public static MembershipClaims createClaims(ClusterConfig cluster) {
    Map<String, String> offered = Map.of("cluster name", cluster.getName());
    return new MembershipClaims(offered, offered);
  }
}
