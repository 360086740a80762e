package org.bilbrook.server.setup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;

/** Chooses the {@code cpus} of a new cluster's nodes. */
public final class CpuPlanner {
  /** Pinning has not been measured on a host with fewer CPUs. */
  private static final int MIN_CPU_COUNT = 16;

  /** With fewer, the unpinned threads of a whole cluster starve; see journal/cpu-pinning.md. */
  private static final int MIN_LOCAL_CLUSTER_CPU_COUNT = 24;

  /** One CPU in this many stays shared, for compilers, collectors and disk threads. */
  private static final int CPUS_PER_SHARED_CPU = 7;

  /** The release and sequencer threads, which poll only while their replica leads. */
  private static final int LEADER_THREAD_COUNT = 2;

  private final List<Integer> assignableCpus;
  private final Map<String, Queue<Integer>> freeCpusByHost = new HashMap<>();

  private final Map<String, List<Integer>> treeCpusByHost = new HashMap<>();

  private CpuPlanner(List<Integer> assignableCpus) {
    this.assignableCpus = assignableCpus;
  }

  /** Returns those of {@code hostCpus} that polling threads may have; none on a small host. */
  public static List<Integer> selectAssignableCpus(List<Integer> hostCpus) {
    int cpuCount = hostCpus.size();
    // The last CPU stays shared, because it takes the interrupts of a disk that has one queue.
    return cpuCount < MIN_CPU_COUNT
        ? List.of()
        : hostCpus.subList(Math.ceilDiv(cpuCount, CPUS_PER_SHARED_CPU) - 1, cpuCount - 1);
  }

  /** Like {@link #selectAssignableCpus}, for a host that runs every node and their clients. */
  public static List<Integer> selectLocalClusterCpus(List<Integer> hostCpus) {
    return hostCpus.size() < MIN_LOCAL_CLUSTER_CPU_COUNT
        ? List.of()
        : selectAssignableCpus(hostCpus);
  }

  /** Returns the CPUs that a whole cluster takes on one host, including its tree threads' one. */
  public static int countLocalCpus(int replicaCount, int workerCount) {
    return replicaCount + LEADER_THREAD_COUNT + workerCount + 1;
  }

  /** Divides {@code assignableCpus} among the nodes of each host, as far as they suffice. */
  public static List<NodeConfig> assignCpus(List<NodeConfig> nodes, List<Integer> assignableCpus) {
    var planner = new CpuPlanner(assignableCpus);
    Map<String, List<Integer>> leaderCpusByHost = new HashMap<>();
    List<NodeConfig> assignedNodes = new ArrayList<>();
    for (NodeConfig node : nodes) {
      List<Integer> cpus = planner.takeCpus(node.host(), node.threadCount());
      if (node.role() == NodeRole.REPLICA) {
        // Only one replica leads, so the replicas of a host share these.
        cpus.addAll(
            leaderCpusByHost.computeIfAbsent(
                node.host(), host -> planner.takeCpus(host, LEADER_THREAD_COUNT)));
      }
      assignedNodes.add(node.withCpus(cpus));
    }
    assignedNodes.replaceAll(
        node -> node.role() == NodeRole.RELAY ? planner.addTreeCpu(node) : node);
    return assignedNodes;
  }

  /**
   * A host's tree threads share one CPU. They come last, because an unpinned worker would
   * disadvantage its participants.
   */
  private NodeConfig addTreeCpu(NodeConfig relay) {
    List<Integer> cpus = new ArrayList<>(relay.cpus());
    cpus.addAll(treeCpusByHost.computeIfAbsent(relay.host(), host -> takeCpus(host, 1)));
    return relay.withCpus(cpus);
  }

  private List<Integer> takeCpus(String host, int cpuCount) {
    Queue<Integer> freeCpus =
        freeCpusByHost.computeIfAbsent(host, _ -> new ArrayDeque<>(assignableCpus));
    List<Integer> cpus = new ArrayList<>();
    while (cpus.size() < cpuCount && !freeCpus.isEmpty()) {
      cpus.add(freeCpus.remove());
    }
    return cpus;
  }
}
