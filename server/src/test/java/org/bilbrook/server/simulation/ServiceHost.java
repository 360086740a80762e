package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.server.ingress.IngressConfig;
import org.bilbrook.server.ingress.IngressWorker;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.time.HostClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.TimeSynchronizer;
import org.bilbrook.server.relay.DeliveryRecorder;
import org.bilbrook.server.relay.RelayReplayAgent;
import org.bilbrook.server.relay.RelayWorker;
import org.bilbrook.server.relay.ReleasedWatermark;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;

/** An ingress or a relay, wired as its service class does it; also the base of a replica. */
class ServiceHost extends SimulatedHost {
  final NodeConfig config;
  private final long maxClockErrorNs;
  private final List<IngressWorker> ingressWorkers = new ArrayList<>();
  private MarketClock marketClock;

  ServiceHost(SimulatedCluster cluster, NodeConfig config, long maxClockErrorNs) {
    super(cluster, config.name());
    this.config = config;
    this.maxClockErrorNs = maxClockErrorNs;
  }

  @Override
  void start() {
    startTime();
    if (config.role() == NodeRole.INGRESS) {
      startIngress();
    } else if (config.role() == NodeRole.RELAY) {
      startRelay();
    }
  }

  @Override
  final long getMaxClockErrorNs() {
    return maxClockErrorNs;
  }

  /** Returns the clock of the running or the last process. */
  final MarketClock getMarketClock() {
    return marketClock;
  }

  /** Starts the drain that SIGTERM starts on an ingress. */
  final void requestDrain() {
    ingressWorkers.forEach(IngressWorker::requestDrain);
  }

  final TreeNode createTreeNode(SimulatedNetwork network) {
    return new TreeNode(
        cluster.config,
        config,
        cluster.releaseSettings,
        cluster.template.tlsMaterial(),
        marketClock,
        network,
        createRandom());
  }

  private void startTime() {
    boolean isReplica = config.role() == NodeRole.REPLICA;
    SimulatedNetwork network = createNetwork();
    var synchronizer =
        new TimeSynchronizer(
            network,
            new HostClock(monotonicClock, this::getRealTimeNs, HostClock.UNKNOWN_KERNEL),
            cluster.config.getNodes(NodeRole.REPLICA).stream()
                .map(
                    it ->
                        new TimeSynchronizer.ReplicaAddress(
                            it.getAddress(it.ports().getTimePort()), Security.PLAIN))
                .toList(),
            isReplica ? cluster.config.getRoleIndex(config) : TimeSynchronizer.NOT_A_REPLICA);
    if (isReplica) {
      network.listen(
          config.getBindAddress(config.ports().getTimePort()),
          Security.PLAIN,
          synchronizer::acceptNode);
    }
    network.addAgent(synchronizer);
    marketClock = synchronizer.getClock();
  }

  private void startIngress() {
    ingressWorkers.clear();
    List<IngressConfig.Replica> replicas =
        cluster.config.getNodes(NodeRole.REPLICA).stream()
            .map(
                it ->
                    new IngressConfig.Replica(
                        it.getAddress(it.ports().getSequencerPort()), Security.PLAIN))
            .toList();
    for (int index = 0; index < config.threadCount(); index++) {
      var ingressConfig =
          new IngressConfig(
              cluster.config.getGlobalWorkerIndex(config, index),
              config.threadCount(),
              config.getBindAddress(config.ports().getFirmPort(index)),
              Security.PLAIN,
              replicas,
              cluster.ingressSettings,
              ClockSettings.DEFAULTS,
              marketClock,
              () -> cluster.registry,
              createRandom());
      SimulatedNetwork network = createNetwork();
      ingressWorkers.add(new IngressWorker(ingressConfig, network));
      network.addAgent(ingressWorkers.getLast());
    }
  }

  private void startRelay() {
    var watermark = new ReleasedWatermark();
    for (int index = 0; index < config.threadCount(); index++) {
      SimulatedNetwork replayNetwork = createNetwork();
      replayNetwork.addAgent(
          new RelayReplayAgent(
              createTreeNode(replayNetwork),
              index,
              () -> cluster.registry,
              watermark,
              new DeliveryRecorder()));
      SimulatedNetwork network = createNetwork();
      network.addAgent(
          new RelayWorker(
              createTreeNode(network),
              index,
              () -> cluster.registry,
              watermark,
              new DeliveryRecorder()));
    }
  }
}
