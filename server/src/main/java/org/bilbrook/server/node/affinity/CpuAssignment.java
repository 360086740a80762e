package org.bilbrook.server.node.affinity;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.CpuLists;
import org.bilbrook.server.node.config.NodeConfig;

/**
 * The CPUs that the cluster file gives one process.
 *
 * @param ownCpus one CPU for each of its polling threads, in order
 * @param dedicatedCpus all assigned CPUs of its host, which its other threads do not use
 */
public record CpuAssignment(List<Integer> ownCpus, Set<Integer> dedicatedCpus) {
  public static final CpuAssignment NONE = new CpuAssignment(List.of(), Set.of());

  public static CpuAssignment forNode(ClusterConfig cluster, NodeConfig node) {
    return createAssignment(cluster, node.host(), node.cpus());
  }

  /**
   * Returns the assignment of the program for which {@code reserved_cpus} is set on {@code host}.
   */
  public static CpuAssignment forReservedCpus(ClusterConfig cluster, String host) {
    return createAssignment(cluster, host, getReservedCpus(cluster));
  }

  private static CpuAssignment createAssignment(
      ClusterConfig cluster, String host, List<Integer> ownCpus) {
    if (!cluster.getSettings(HostSettings.DEFAULTS).pinThreads()) {
      return NONE;
    }
    Set<Integer> dedicatedCpus = new HashSet<>(getReservedCpus(cluster));
    cluster.getNodes().stream()
        .filter(node -> node.host().equals(host))
        .forEach(node -> dedicatedCpus.addAll(node.cpus()));
    return new CpuAssignment(ownCpus, dedicatedCpus);
  }

  private static List<Integer> getReservedCpus(ClusterConfig cluster) {
    return CpuLists.parseCpus(cluster.getSettings(HostSettings.DEFAULTS).reservedCpus());
  }
}
