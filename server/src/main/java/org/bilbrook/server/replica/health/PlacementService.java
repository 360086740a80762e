package org.bilbrook.server.replica.health;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.core.health.NodeGroup;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.core.health.Placement.Decision;
import org.bilbrook.core.health.PlacementAction.Kind;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.replica.LogReplica;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.NodeMetrics;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.PeerTable;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ScheduledAgent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers a replica's measurements of all nodes, and runs the placement function while it leads.
 */
public final class PlacementService implements ScheduledAgent {
  /** The status section that names the ingresses and root relays without a connection. */
  public static final String DISCONNECTED_SECTION = "disconnected_nodes";

  private static final Logger LOG = LoggerFactory.getLogger(PlacementService.class);

  private final NanoClock clock;
  private final MarketClock marketClock;
  private final LogReplica log;
  private final PeerTable peers;
  private final LiveTopology topology;
  private final BooleanSupplier isLeader;
  private final Supplier<List<NodeReport>> ingressReports;
  private final BatchDistributor distributor;
  private final HealthSampler sampler;
  private final ReplicaComparison replicas;
  private final LeaderObserver leader;
  private final PlacementExecutor executor;
  private long sampleTimeNs;
  private long challengedTerm;
  private volatile String slowMeasures = "";

  private PlacementService(
      NodeContext context,
      LogReplica log,
      BooleanSupplier isLeader,
      Supplier<List<NodeReport>> ingressReports,
      BatchDistributor distributor,
      NanoClock clock) {
    this.clock = clock;
    this.log = log;
    this.isLeader = isLeader;
    this.ingressReports = ingressReports;
    this.distributor = distributor;
    marketClock = context.getMarketClock();
    peers = context.getPeerTable();
    sampleTimeNs = clock.nanoTime();
    sampler = new HealthSampler(context, sampleTimeNs);
    String ownName = context.getNode().name();
    // The spread target is the operator's statement of how noisy the hosts and the network are.
    long minToleranceNs = context.getSettings(ReleaseSettings.DEFAULTS).spreadTargetNs() * 5 / 2;
    topology = context.getTopology();
    replicas =
        new ReplicaComparison(peers, topology.getState().coreNames(), ownName, minToleranceNs);
    leader = new LeaderObserver(log, peers, replicas, ownName, sampleTimeNs);
    executor = new PlacementExecutor(context.getTopology());
  }

  /** Starts the service on a thread of its own, which no load on the replica can delay. */
  public static void start(
      NodeContext context,
      LogReplica log,
      BooleanSupplier isLeader,
      Supplier<List<NodeReport>> ingressReports,
      BatchDistributor distributor) {
    Network network = context.createNetwork();
    var service =
        new PlacementService(
            context, log, isLeader, ingressReports, distributor, network.getClock());
    context.startEventLoop(service.roleName(), network, IdlePolicy.BLOCKING, List.of(service));
    context.addStatus(DISCONNECTED_SECTION, service.sampler::listDisconnectedNames);
    context.addStatus("slow_measures", () -> service.slowMeasures);
    context.addStatus("placement_objection", service.executor::getObjection);
    service.addMetrics(context.getMetrics());
  }

  @Override
  public int doWork() {
    long nowNs = clock.nanoTime();
    long elapsedNs = nowNs - sampleTimeNs;
    if (elapsedNs < HealthSampler.SAMPLE_INTERVAL_NS) {
      return 0;
    }
    sampleTimeNs = nowNs;
    replicas.setNames(topology.getState().coreNames());
    LogStatus status = log.getStatus();
    List<Long> delaysNs =
        sampler.sampleDelaysNs(status, replicas.findFollowerWriteDelayNs(), nowNs, elapsedNs);
    replicas.exchangeReports(delaysNs, nowNs, elapsedNs);
    slowMeasures = replicas.describeSlowMeasures();
    log.setUnfitNames(replicas.findUnfitPeers());
    leader.observeLeader(status, nowNs, elapsedNs);
    long marketTimeNs = marketClock.getTimeNs();
    placeWork(status, marketTimeNs);
    NodeReport suspect =
        leader.updateSuspicion(
            status,
            it ->
                executor.createPlacement(List.of(), marketTimeNs).findTransferObjection(it) == null,
            nowNs);
    if (suspect != null && countChallenge(status.term())) {
      LOG.warn(
          "Seeking another leader: {} is slow and has not transferred the leadership; its probes"
              + " take {} us; {}",
          suspect.name(),
          peers.getDelayNs(suspect.name(), nowNs) / 1000,
          suspect.cause());
    }
    return 0;
  }

  @Override
  public long getIdleTimeoutNs() {
    return Math.max(0, sampleTimeNs + HealthSampler.SAMPLE_INTERVAL_NS - clock.nanoTime());
  }

  @Override
  public String roleName() {
    return "placement";
  }

  /** A transfer needs no commit, which a slow leader may never make, so the successor logs it. */
  private void placeWork(LogStatus status, long marketTimeNs) {
    List<NodeReport> reports = new ArrayList<>(leader.listReports(status));
    if (isLeader.getAsBoolean()) {
      NodeReport predecessor = marketClock.isSynchronized() ? leader.pollSlowPredecessor() : null;
      if (predecessor != null) {
        executor.submitAction(
            executor.createPlacement(List.of(), marketTimeNs).createTransfer(predecessor));
      }
      reports.addAll(ingressReports.get());
      reports.addAll(distributor.getEdgeReports());
    }
    Decision transfer = executor.placeWork(reports, marketTimeNs);
    if (transfer != null) {
      if (countChallenge(status.term())) {
        LOG.warn("Handing the leadership to {}: {}", transfer.reason(), transfer.subject().cause());
      }
      log.requestTransfer(transfer.reason());
    }
  }

  /** Counts the first attempt to replace the leader of {@code term}, and returns true for it. */
  private boolean countChallenge(long term) {
    if (term == challengedTerm) {
      return false;
    }
    challengedTerm = term;
    executor.countAction(NodeGroup.REPLICA, Kind.TRANSFER);
    return true;
  }

  private void addMetrics(NodeMetrics metrics) {
    record Counter(String name, String help, NodeGroup group, List<Kind> kinds) {}
    List<Kind> drains = List.of(Kind.DRAIN);
    List<Kind> readmissions = List.of(Kind.READMIT, Kind.UNDO);
    Counter[] counters = {
      new Counter(
          "replica_leadership_transfers",
          "Terms in which this replica has tried to replace a slow leader, itself or another",
          NodeGroup.REPLICA,
          List.of(Kind.TRANSFER)),
      new Counter(
          "sequencer_ingress_drains",
          "Slow ingresses whose gateways this replica has told to move",
          NodeGroup.INGRESS,
          drains),
      new Counter(
          "sequencer_ingress_readmissions",
          "Drained ingresses that this replica has readmitted",
          NodeGroup.INGRESS,
          readmissions),
      new Counter(
          "release_relay_drains",
          "Slow edge relays whose participants this replica has told to move",
          NodeGroup.EDGE_RELAY,
          drains),
      new Counter(
          "release_relay_readmissions",
          "Drained edge relays that this replica has readmitted",
          NodeGroup.EDGE_RELAY,
          readmissions)
    };
    for (Counter counter : counters) {
      metrics.addCounter(
          counter.name,
          counter.help,
          () ->
              counter.kinds.stream()
                  .mapToLong(it -> executor.getActionCount(counter.group, it))
                  .sum());
    }
    metrics.addGauge(
        "replica_slow",
        "1 while this replica is too slow to lead, compared with the others",
        () -> slowMeasures.isEmpty() ? 0 : 1);
    metrics.addGauge(
        "placement_blocked",
        "1 while this leader leaves a slow node its work, as for lack of capacity or budget",
        () -> executor.getObjection().isEmpty() ? 0 : 1);
  }
}
