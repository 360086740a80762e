package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;

/**
 * Draws faults that are never repaired. They spare a majority of the replicas, one ingress, one
 * relay of each tier, the links among those, their links to participants, and all links of
 * gateways.
 *
 * <p>The draws have their own random source, and count the replicas from the leader, so that a seed
 * keeps its faults when a change of the code shifts the run's timeline.
 */
final class LastingFaults {
  private static final long[] MAX_GAPS_MS = {1, 300, 3000};
  private static final List<GreyFault> LINK_FAULTS =
      List.of(
          GreyFault.THROTTLE,
          GreyFault.DELAY,
          GreyFault.PARTITION,
          GreyFault.BLOCK_OUTBOUND,
          GreyFault.BLOCK_INBOUND);

  private final ScriptedRun run;
  private final SimulatedCluster cluster;
  private final Random random;
  private final List<ServiceHost> candidates = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();

  LastingFaults(ScriptedRun run, Random random) {
    this.run = run;
    this.random = random;
    cluster = run.cluster;
    List<NodeConfig> edges = cluster.config.getEdgeRelays();
    List<ServiceHost> relays = listServices(NodeRole.RELAY);
    addCandidates(
        cluster.replicas.stream().sorted(Comparator.comparing(ReplicaHost::isLeader)).toList(),
        cluster.replicas.size() / 2 + 1);
    addCandidates(listServices(NodeRole.INGRESS), 1);
    addCandidates(relays.stream().filter(it -> edges.contains(it.config)).toList(), 1);
    addCandidates(relays.stream().filter(it -> !edges.contains(it.config)).toList(), 1);
  }

  /** Makes at least two nodes faulty, one after another. A node can get two faults. */
  void injectFaults() {
    Collections.shuffle(candidates, random);
    int faultCount = random.nextInt(2, candidates.size() + 2);
    for (int index = 0; index < faultCount; index++) {
      ServiceHost host = candidates.get(index % candidates.size());
      String role = host instanceof ReplicaHost replica && replica.isLeader() ? " (leader)" : "";
      trace.add(
          "%d ns: %s%s %s".formatted(run.simulation.getTimeNs(), host, role, injectFault(host)));
      runUntilNextFault();
    }
  }

  /** Gives each edge relay that is not spared a fault on its links to one or more participants. */
  void injectParticipantLinkFaults() {
    for (ServiceHost host : candidates) {
      if (cluster.config.getEdgeRelays().contains(host.config)) {
        List<String> names =
            new ArrayList<>(cluster.participants.stream().map(it -> it.name).toList());
        Collections.shuffle(names, random);
        List<String> peers = names.subList(0, random.nextInt(names.size()) + 1);
        GreyFault fault = LINK_FAULTS.get(random.nextInt(LINK_FAULTS.size()));
        if (fault == GreyFault.DELAY) {
          long delayNs = random.nextLong(1_000_000, 20_000_000);
          run.simulation.impairLinks(host.name, peers, delayNs, Long.MAX_VALUE);
        } else {
          fault.injectFault(host, peers, random);
        }
        trace.add(
            "%d ns: %s %s toward %s".formatted(run.simulation.getTimeNs(), host, fault, peers));
        runUntilNextFault();
      }
    }
  }

  List<String> getTrace() {
    return trace;
  }

  private void runUntilNextFault() {
    run.runForMs(random.nextLong(MAX_GAPS_MS[random.nextInt(MAX_GAPS_MS.length)]));
  }

  /** Returns the fault's description. */
  private String injectFault(ServiceHost host) {
    boolean isReplica = host instanceof ReplicaHost;
    if (random.nextInt(3) == 0) {
      NodeFault fault = NodeFault.drawFault(host, random);
      fault.injectFault(host);
      return fault.name();
    }
    List<GreyFault> faults = new ArrayList<>(List.of(GreyFault.values()));
    if (!isReplica) {
      faults.remove(GreyFault.SLOW_DISK);
    }
    GreyFault fault = faults.get(random.nextInt(faults.size()));
    List<NodeRole> roles = List.of(NodeRole.values());
    NodeRole role =
        random.nextBoolean() ? NodeRole.REPLICA : roles.get(random.nextInt(roles.size()));
    fault.injectFault(host, role, random);
    return fault + " toward " + role;
  }

  private List<ServiceHost> listServices(NodeRole role) {
    return cluster.services.stream().filter(it -> it.config.role() == role).toList();
  }

  private void addCandidates(List<? extends ServiceHost> hosts, int healthyCount) {
    List<ServiceHost> shuffled = new ArrayList<>(hosts);
    Collections.shuffle(shuffled, random);
    shuffled.stream().skip(healthyCount).forEach(candidates::add);
  }
}
