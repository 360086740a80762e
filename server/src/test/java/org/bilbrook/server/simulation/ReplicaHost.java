package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.bilbrook.log.LogSettings;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.SimulatedReplica;
import org.bilbrook.log.consensus.ConsensusProbe;
import org.bilbrook.log.replica.LogReplica;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.server.node.TopologyService;
import org.bilbrook.server.node.admin.AdminAcceptor;
import org.bilbrook.server.node.admin.RegistryHolder;
import org.bilbrook.server.node.admin.RegistryPublisher;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.replica.ReplicaService;
import org.bilbrook.server.replica.Sequencer;
import org.bilbrook.server.replica.health.PlacementService;
import org.bilbrook.server.replica.outcome.OutcomeQueryChannel;
import org.bilbrook.server.replica.release.ReleaseService;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.MemoryDisk;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;

/** A replica: the real log, sequencer, release thread and replay server. */
final class ReplicaHost extends ServiceHost {

  private static final long RESERVED_SPACE_BYTES = 1L << 28;
  private static final long DISK_CAPACITY_BYTES = 1L << 30;
  private static final LogSettings LOG_SETTINGS =
      new LogSettings(200, 1000, RESERVED_SPACE_BYTES, 0, 0, "", 16 << 20);

  final SimulatedReplica log;
  private final List<MemoryDisk> oldDisks = new ArrayList<>();
  private Sequencer sequencer;
  private boolean isDiskReplaced;

  ReplicaHost(SimulatedCluster cluster, NodeConfig config, long maxClockErrorNs) {
    this(cluster, cluster.config, config, maxClockErrorNs);
  }

  ReplicaHost(
      SimulatedCluster cluster, ClusterConfig file, NodeConfig config, long maxClockErrorNs) {
    super(cluster, config, maxClockErrorNs);
    this.file = file;
    List<String> names = file.getNodes(NodeRole.REPLICA).stream().map(NodeConfig::name).toList();
    log =
        new SimulatedReplica(simulation, name, names, LOG_SETTINGS, cluster.limits.segmentLength());
    log.setMonotonicClock(monotonicClock);
    saveDiskCopy();
  }

  @Override
  void start() {
    super.start();
    log.getDisk().schedulePowerLoss(0);
    LogReplica replica = log.start();
    if (cluster.bug == PlantedBug.NO_RECOVERY_GATE && isDiskReplaced) {
      new ConsensusProbe(replica.getConsensus()).bypassGate();
    }
    getContext().getTopology().setConfigurationSource(replica::getConfiguration);
    var outcomeQueries = new OutcomeQueryChannel();
    BatchDistributor distributor = ReleaseService.start(getContext(), replica, outcomeQueries);
    SimulatedNetwork network = createNetwork();
    Consumer<BatchView> batchObserver =
        batch -> {
          cluster.checker.recordCommit(batch);
          network.chargeWork(cluster.batchCostsNs.applyAsLong(batch));
        };
    sequencer =
        ReplicaService.startSequencer(
            getContext(),
            network,
            new ObservedLog(replica, batchObserver, cluster.bug, cluster.haltsAfterRestore),
            FaultyDistributor.plantBug(distributor, cluster.bug),
            outcomeQueries,
            Runnable::run);
    PlacementService.start(
        getContext(), replica, sequencer::isLeader, sequencer::getIngressReports, distributor);
    startRegistryPublisher();
    createNetwork().addAgent(new LogTailer(this, replica.openReader()));
  }

  @Override
  void crash() {
    log.crash();
  }

  @Override
  void setPaused(boolean isPaused) {
    log.setPaused(isPaused);
  }

  @Override
  void repair() {
    log.getDisk().schedulePowerLoss(0);
    log.setDiskHung(false);
    log.getDisk().setCapacityBytes(DISK_CAPACITY_BYTES);
    super.repair();
  }

  @Override
  SimulatedNetwork openNetwork() {
    return log.createNetwork();
  }

  Sequencer getSequencer() {
    return sequencer;
  }

  boolean isLeader() {
    return isRunning() && sequencer.isLeader();
  }

  /** Leaves less than the reserved space, which halts the market if this replica leads. */
  void fillDisk() {
    log.getDisk().setCapacityBytes(RESERVED_SPACE_BYTES);
  }

  /** Returns false if this replica does not lead or {@code target} is not eligible. */
  boolean transferLeadership(ServiceHost target) {
    if (!isLeader() || log.isPaused()) {
      return false;
    }
    try {
      log.getLog().getConsensus().transferLeadership(target.name);
      return true;
    } catch (IllegalArgumentException notEligible) {
      return false;
    }
  }

  void saveDiskCopy() {
    oldDisks.add(log.getDisk().createCopy());
  }

  /** Crashes the replica, and gives it an empty disk or an old copy. */
  void replaceDisk() {
    crash();
    isDiskReplaced = true;
    log.setDisk(
        random.nextInt(3) == 0
            ? log.createEmptyDisk()
            : oldDisks.get(random.nextInt(oldDisks.size())).createCopy());
  }

  private void startRegistryPublisher() {
    SimulatedNetwork network = createNetwork();
    var publisher =
        new RegistryPublisher(
            sequencer, new RegistryHolder(), getContext().getTopology(), network.getClock());
    var topologyService = TopologyService.create(getContext(), network, sequencer);
    topologyService.getAgents().forEach(network::addAgent);
    ConnectionHandler nodeHandler =
        AdminAcceptor.createNodeHandler(
            publisher, topologyService.publisher(), getContext().getTopology());
    network.listen(
        config.getBindAddress(config.ports().getAdminPort()),
        Security.forMutualServer(getContext().getTlsMaterial()),
        _ -> nodeHandler);
    network.addAgent(publisher);
  }

  /** Returns whether the disk was replaced and the replica was not seen restored since. */
  boolean checkDiskDamage() {
    if (isDiskReplaced && isRunning()) {
      LogStatus status = log.getLog().getStatus();
      isDiskReplaced =
          !status.restored() || !status.intact() || status.role() == LogStatus.Role.RECOVERING;
    }
    return isDiskReplaced;
  }
}
