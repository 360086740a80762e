package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.Simulation;

/** Draws faults and repairs, and keeps a trace of them. At most a minority of disks is damaged. */
final class FaultInjector {
  private enum Fault {
    CRASH,
    RESTART,
    PAUSE,
    PAUSE_THREAD,
    ISOLATE,
    PARTITION,
    BLOCK_OUTBOUND,
    BLOCK_INBOUND,
    RESET_CONNECTIONS,
    DELAY_ROUTE,
    DELAY_REVERSE_ROUTE,
    STEP_CLOCK,
    STEP_ALL_REPLICA_CLOCKS,
    CRASH_ZONE,
    ISOLATE_ZONE,
    SECOND_LOGON,
    RESTART_GATEWAY,
    HANG_DISK,
    COPY_DISK,
    FILL_DISK,
    REPLACE_DISK,
    FAIL_OVER_TO_STALE_MAJORITY,
    TRANSFER_LEADERSHIP,
    MISREPORT_CLOCK,
    POWER_LOSS,
    POWER_LOSS_ON_ALL_REPLICAS,
    RESTART_ALL_NODES,
    DRAIN_INGRESS,
    LOSE_DATAGRAMS,
    GREY_FAULT
  }

  private static final List<Fault> FAULTS = List.of(Fault.values());

  /** Below {@code max_window}, beyond which a correct gateway clock is refused by design. */
  private static final long MAX_COMMON_OFFSET_NS = 2_000_000;

  private static final long MAX_LAG_NS = 50_000_000;
  private static final long ELECTION_DURATION_NS = 1_200_000_000;
  private static final long MAX_DRAIN_DURATION_NS = 120_000_000;
  private static final long BASE_DELAY_NS = 50_000;
  private static final long BASE_JITTER_NS = 20_000;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Random random;
  private final LongConsumer runner;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final List<Runnable> routeRepairs = new ArrayList<>();
  private final List<String> trace = new ArrayList<>();

  /**
   * Enables a random subset of the faults, so that some runs repeat a rare combination.
   *
   * @param runner runs the simulation for a duration in nanoseconds
   */
  FaultInjector(SimulatedCluster cluster, LongConsumer runner) {
    this.runner = runner;
    this.cluster = cluster;
    simulation = cluster.simulation;
    random = simulation.getRandom();
    simulation.setDelay(BASE_DELAY_NS, BASE_JITTER_NS);
    for (int count = 4 + random.nextInt(FAULTS.size()); count > 0; count--) {
      enabledFaults.add(selectRandom(FAULTS));
    }
  }

  List<String> getTrace() {
    return trace;
  }

  void injectFault() {
    if (cluster.limits.hasSurges() && random.nextInt(3) == 0) {
      addTrace("surge");
      cluster.gateways.getFirst().requestSurge();
    }
    Fault fault = selectRandom(enabledFaults);
    SimulatedHost target =
        switch (fault) {
          case SECOND_LOGON, RESTART_GATEWAY, MISREPORT_CLOCK -> selectRandom(cluster.gateways);
          case HANG_DISK, COPY_DISK, FILL_DISK, REPLACE_DISK, POWER_LOSS -> selectReplica();
          case CRASH_ZONE, ISOLATE_ZONE, FAIL_OVER_TO_STALE_MAJORITY, TRANSFER_LEADERSHIP ->
              selectReplica();
          case DRAIN_INGRESS ->
              selectRandom(
                  cluster.services.stream()
                      .filter(it -> it.config.role() == NodeRole.INGRESS)
                      .toList());
          default -> selectHost();
        };
    ServiceHost peer = selectRandom(cluster.services);
    addTrace(fault + " " + target + " (peer " + peer + ")");
    switch (fault) {
      case CRASH -> target.crash();
      case RESTART, RESTART_GATEWAY -> restartHost(target);
      case PAUSE -> target.setPaused(true);
      case PAUSE_THREAD -> target.pauseRandomThread();
      case ISOLATE -> simulation.isolateHost(target.name);
      case PARTITION -> simulation.partitionHosts(target.name, peer.name);
      case BLOCK_OUTBOUND ->
          simulation.partitionOneWay(target.name, random.nextBoolean() ? "*" : peer.name);
      case BLOCK_INBOUND ->
          simulation.partitionOneWay(random.nextBoolean() ? "*" : peer.name, target.name);
      case RESET_CONNECTIONS ->
          simulation.resetConnections(target.name, random.nextBoolean() ? "*" : peer.name);
      case DELAY_ROUTE -> delayRoute(target.name, peer.name);
      case DELAY_REVERSE_ROUTE -> delayRoute(peer.name, target.name);
      case STEP_ALL_REPLICA_CLOCKS -> stepAllReplicaClocks();
      case STEP_CLOCK -> target.stepClock();
      case CRASH_ZONE -> listZone((ServiceHost) target).forEach(SimulatedHost::crash);
      case ISOLATE_ZONE -> isolateZone(listZone((ServiceHost) target));
      case SECOND_LOGON -> ((GatewayHost) target).startSecondProcess();
      case HANG_DISK -> ((ReplicaHost) target).log.setDiskHung(true);
      case COPY_DISK -> ((ReplicaHost) target).saveDiskCopy();
      case REPLACE_DISK -> replaceDisk((ReplicaHost) target);
      case FILL_DISK -> ((ReplicaHost) target).fillDisk();
      case FAIL_OVER_TO_STALE_MAJORITY -> failOverToStaleMajority((ReplicaHost) target);
      case TRANSFER_LEADERSHIP ->
          addTrace(
              "accepted: "
                  + ((ReplicaHost) target).transferLeadership(selectRandom(cluster.replicas)));
      case MISREPORT_CLOCK -> ((GatewayHost) target).misreportClock();
      case POWER_LOSS -> schedulePowerLoss((ReplicaHost) target);
      case POWER_LOSS_ON_ALL_REPLICAS -> cluster.replicas.forEach(this::schedulePowerLoss);
      case DRAIN_INGRESS -> drainIngress((ServiceHost) target);
      case LOSE_DATAGRAMS -> simulation.setDatagramLossShare(target.name, random.nextDouble());
      case GREY_FAULT -> injectGreyFault(selectService());
      case RESTART_ALL_NODES -> cluster.services.forEach(this::restartHost);
    }
  }

  /** Makes one node faulty in a way that the others must work around. */
  void injectLastingFault() {
    ServiceHost host = selectService();

    switch (random.nextInt(host instanceof ReplicaHost ? 12 : 10)) {
      case 0 -> injectNamedFault("crash " + host, host::crash);
      case 1 -> injectNamedFault("pause " + host, () -> host.setPaused(true));
      case 2 -> injectNamedFault("isolate " + host, () -> simulation.isolateHost(host.name));
      case 10 -> injectNamedFault("fill disk of " + host, ((ReplicaHost) host)::fillDisk);
      case 11 ->
          injectNamedFault(
              "hang disk of " + host, () -> ((ReplicaHost) host).log.setDiskHung(true));
      default -> injectGreyFault(host);
    }
  }

  void repairRandomHost() {
    SimulatedHost host = selectHost();
    addTrace("repair " + host);
    host.repair();
  }

  void repairAll() {
    addTrace("repair all");
    if (random.nextBoolean()) {
      simulation.resetBlockedConnections();
    }
    simulation.endImpairments();
    cluster.replicas.forEach(replica -> replica.log.setWriteLatencyNs(0));
    simulation.healPartitions();
    routeRepairs.forEach(Runnable::run);
    routeRepairs.clear();
    cluster.hosts.forEach(SimulatedHost::repair);
  }

  private void injectGreyFault(ServiceHost host) {
    GreyFault fault = selectRandom(List.of(GreyFault.values()));
    NodeRole role = selectRandom(List.of(NodeRole.values()));
    injectNamedFault(
        fault + " " + host + " toward " + role, () -> fault.injectFault(host, role, random));
  }

  private void injectNamedFault(String description, Runnable fault) {
    addTrace(description);
    fault.run();
  }

  private ServiceHost selectService() {
    return random.nextInt(3) == 0 ? selectReplica() : selectRandom(cluster.services);
  }

  private void restartHost(SimulatedHost host) {
    host.crash();
    host.start();
  }

  /** The process can end at any point of the drain. */
  private void drainIngress(ServiceHost ingress) {
    ingress.getContext().startDrain();
    runner.accept(random.nextLong(MAX_DRAIN_DURATION_NS));
    restartHost(ingress);
  }

  /** Market time follows by slewing, or by a step at the next restart of all nodes. */
  private void stepAllReplicaClocks() {
    long offsetNs = random.nextLong(-MAX_COMMON_OFFSET_NS, MAX_COMMON_OFFSET_NS);
    addTrace("offset " + offsetNs + " ns");
    cluster.replicas.forEach(replica -> replica.setClockOffsetNs(offsetNs));
  }

  private void delayRoute(String source, String target) {
    simulation.setDelay(source, target, random.nextLong(5_000_000), random.nextLong(5_000_000));
    routeRepairs.add(() -> simulation.setDelay(source, target, BASE_DELAY_NS, BASE_JITTER_NS));
  }

  private List<ServiceHost> listZone(ServiceHost member) {
    return cluster.services.stream()
        .filter(it -> it.config.zone().equals(member.config.zone()))
        .toList();
  }

  /** The clients still reach both sides. */
  private void isolateZone(List<ServiceHost> zone) {
    for (ServiceHost other : cluster.services) {
      if (!zone.contains(other)) {
        zone.forEach(member -> simulation.partitionHosts(member.name, other.name));
      }
    }
  }

  private void schedulePowerLoss(ReplicaHost replica) {
    replica.log.getDisk().schedulePowerLoss(1 + random.nextInt(4));
  }

  private void replaceDisk(ReplicaHost target) {
    long otherCount =
        cluster.replicas.stream().filter(it -> !it.equals(target) && it.checkDiskDamage()).count();
    if (otherCount < cluster.replicas.size() / 2) {
      target.replaceDisk();
      if (random.nextBoolean()) {
        target.start();
      }
    }
  }

  /**
   * Lets a minority fall behind, then replaces the disk of one other replica and stops the rest.
   * The running replicas are a majority that lacks committed entries, and must not elect a leader.
   */
  private void failOverToStaleMajority(ReplicaHost target) {
    List<ReplicaHost> others = new ArrayList<>(cluster.replicas);
    others.remove(target);
    Collections.shuffle(others, random);
    List<ReplicaHost> lagging = others.subList(0, others.size() / 2);
    lagging.forEach(replica -> simulation.isolateHost(replica.name));
    runner.accept(random.nextLong(MAX_LAG_NS));
    lagging.forEach(replica -> simulation.resetConnections(replica.name));
    others.subList(lagging.size(), others.size()).forEach(ReplicaHost::crash);
    replaceDisk(target);
    target.repair();
    simulation.healPartitions();
    if (random.nextBoolean()) {
      // These hosts have seen the missing commits, which would hide a defect of the recovery gate.
      cluster.services.stream()
          .filter(it -> !(it instanceof ReplicaHost))
          .forEach(this::restartHost);
      cluster.gateways.forEach(this::restartHost);
    }
    runner.accept(ELECTION_DURATION_NS);
  }

  private SimulatedHost selectHost() {
    return switch (random.nextInt(3)) {
      case 0 -> selectReplica();
      case 1 -> selectRandom(cluster.services);
      default -> selectRandom(cluster.hosts);
    };
  }

  /** Prefers the leader. */
  private ReplicaHost selectReplica() {
    List<ReplicaHost> leaders = cluster.replicas.stream().filter(ReplicaHost::isLeader).toList();
    return selectRandom(leaders.isEmpty() || random.nextBoolean() ? cluster.replicas : leaders);
  }

  private <T> T selectRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private void addTrace(String event) {
    trace.add(simulation.getTimeNs() + " ns: " + event);
  }
}
