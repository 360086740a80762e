package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.client.Credentials;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.replica.SequencerSettings;
import org.bilbrook.transport.Simulation;

/** All nodes and clients of one run. Firm i has token {@code token-i} and owns gateway i. */
final class SimulatedCluster {
  private static final int GATEWAY_COUNT = 5;
  private static final int PARTICIPANT_COUNT = 3;

  /** A majority of replicas keeps within this error, since their median defines market time. */
  private static final long GOOD_CLOCK_ERROR_NS = 10_000;

  private static final long[] BAD_CLOCK_ERRORS_NS = {500_000, 20_000_000, 40_000_000_000L};

  final Simulation simulation;
  final ClusterTemplate template;
  final ClusterConfig config;
  final RunLimits limits;
  final PlantedBug bug;
  final IngressSettings ingressSettings;
  final SequencerSettings sequencerSettings;
  final ReleaseSettings releaseSettings;
  FirmRegistry registry;

  /** Off by default, because no simulated operator resumes trading. Applies at a start. */
  boolean haltsAfterRestore;

  final FeedChecker checker;
  final OrderLedger ledger = new OrderLedger();
  final List<SimulatedHost> hosts = new ArrayList<>();
  final List<ServiceHost> services = new ArrayList<>();
  final List<ReplicaHost> replicas = new ArrayList<>();
  final List<GatewayHost> gateways = new ArrayList<>();
  final List<ParticipantHost> participants = new ArrayList<>();
  final List<ResultReaderHost> readers = new ArrayList<>();

  /** The CPU time that a replica's sequencer spends on a batch, beyond that for its bytes. */
  ToLongFunction<BatchView> batchCostsNs = _ -> 0;

  /** Null unless the publisher labels its results. */
  ResultChecker results;

  private long marketOffsetNs;

  SimulatedCluster(
      Simulation simulation, ClusterTemplate template, RunLimits limits, PlantedBug bug) {
    this(simulation, template, limits, bug, GATEWAY_COUNT);
  }

  /** The last of the {@code gatewayCount} gateways is a publisher. */
  SimulatedCluster(
      Simulation simulation,
      ClusterTemplate template,
      RunLimits limits,
      PlantedBug bug,
      int gatewayCount) {
    int publisherId = gatewayCount - 1;
    this.limits = limits;
    this.simulation = simulation;
    this.template = template;
    this.bug = bug;
    config = template.config();
    releaseSettings = limits.applySettings(config.getSettings(ReleaseSettings.DEFAULTS));
    Random random = simulation.getRandom();
    int coreCount = random.nextBoolean() && !limits.hasLargeHosts() ? 2 : 32;
    ingressSettings = IngressSettings.createDefaults(coreCount);
    sequencerSettings = SequencerSettings.createDefaults(coreCount);
    registry =
        new FirmRegistry(
            1,
            IntStream.range(0, gatewayCount)
                .mapToObj(id -> createFirm(id, id == publisherId))
                .toList());
    checker =
        new FeedChecker(
            simulation::getTimeNs,
            this::getMarketTimeNs,
            new RunDescription.Settings(
                releaseSettings.spreadTargetNs(), ClockSettings.DEFAULTS.maxWindowNs()));
    createServices(random);
    for (int id = 0; id < gatewayCount; id++) {
      gateways.add(new GatewayHost(this, id, id == publisherId));
    }
    hosts.addAll(services);
    hosts.addAll(gateways);
    for (SimulatedHost host : hosts) {
      host.stepClock();
      host.start();
    }
    for (int index = 0; index < PARTICIPANT_COUNT; index++) {
      addParticipant();
    }
  }

  /** Starts a participant that reads the feed from sequence number 1. */
  void addParticipant() {
    var participant = new ParticipantHost(this, participants.size());
    participants.add(participant);
    hosts.add(participant);
    participant.start();
  }

  /** Starts a reader of each kind of view. The first call makes the publisher label its results. */
  void addReaders() {
    if (results == null) {
      results = new ResultChecker(checker);
      addReader(0, null, false);
      addReader(2, List.of(), false);
    } else {
      addReader(gateways.size() - 1, null, false);
    }
    addReader(1, List.of("T0", "unused"), false);
    addReader(3, List.of("T1", "T2"), true);
  }

  private void addReader(int firmId, List<String> topics, boolean isFromSnapshot) {
    var reader = new ResultReaderHost(this, firmId, topics, isFromSnapshot);
    readers.add(reader);
    hosts.add(reader);
    reader.start();
  }

  /** Returns whether each running gateway has traded, and each participant had an on-time batch. */
  boolean hasTradedSince(long timeNs) {
    return gateways.stream()
            .filter(GatewayHost::isRunning)
            .allMatch(it -> it.getLastAcknowledgedTrueTimeNs() > timeNs)
        && participants.stream().allMatch(it -> it.getLastOnTimeTrueTimeNs() > timeNs);
  }

  Credentials createCredentials(int firmId) {
    return new Credentials(
        "firm-" + firmId,
        "token-" + firmId,
        template.caCertificate(),
        List.of(firmId),
        config.getIngressEndpoints(firmId),
        config.getRelayEndpoints(firmId));
  }

  String describeState() {
    var lines = new StringJoiner("\n");
    lines.add("last committed sequence: " + checker.getLastSequence());
    for (ServiceHost service : services) {
      MarketClock clock = service.getMarketClock();
      lines.add(
          "%s: market time error %d ns, unmet conditions %s, status %s"
              .formatted(
                  service,
                  clock.getTimeNs() - getTrueEpochTimeNs(),
                  service.getContext().findUnmetConditions(),
                  service.getContext().collectStatus()));
    }
    replicas.forEach(
        it -> lines.add(it + ": " + (it.isRunning() ? it.log.getLog().getStatus() : "stopped")));
    gateways.forEach(gateway -> lines.add(gateway.describeState()));
    participants.forEach(participant -> lines.add(participant.describeState()));
    readers.forEach(it -> lines.add(it + ": next sequence " + it.getNextSequence()));
    return lines.toString();
  }

  private void createServices(Random random) {
    int replicaCount = config.getNodes(NodeRole.REPLICA).size();
    int firstBadIndex = random.nextInt(replicaCount);
    long marketWideOffsetNs = random.nextInt(4) == 0 ? random.nextLong(-1_000_000, 1_000_000) : 0;
    for (NodeConfig node : config.getNodes()) {
      long badErrorNs = BAD_CLOCK_ERRORS_NS[random.nextInt(BAD_CLOCK_ERRORS_NS.length)];
      if (node.role() == NodeRole.REPLICA) {
        boolean isBad =
            Math.floorMod(replicas.size() - firstBadIndex, replicaCount) < replicaCount / 2;
        replicas.add(new ReplicaHost(this, node, isBad ? badErrorNs : GOOD_CLOCK_ERROR_NS));
        replicas.getLast().setClockOffsetNs(marketWideOffsetNs);
        replicas.getLast().log.getDisk().setSyncSkipped(bug == PlantedBug.NO_FSYNC);
        services.add(replicas.getLast());
      } else {
        services.add(new ServiceHost(this, node, badErrorNs));
      }
    }
  }

  /** Returns the latest market time of the nodes that are not doubtful, or an extrapolation. */
  private long getMarketTimeNs() {
    long latestNs = Long.MIN_VALUE;
    for (ServiceHost service : services) {
      // A node needs a probe exchange to detect a step of its own monotonic clock.
      if (service.isRunning()
          && !service.getMarketClock().isDoubtful()
          && !service.hasMonotonicStep()) {
        latestNs = Math.max(latestNs, service.getMarketClock().getTimeNs());
      }
    }
    if (latestNs != Long.MIN_VALUE) {
      marketOffsetNs = latestNs - getTrueEpochTimeNs();
    }
    return getTrueEpochTimeNs() + marketOffsetNs;
  }

  private long getTrueEpochTimeNs() {
    return SimulatedHost.EPOCH_NS + simulation.getTimeNs();
  }

  private static Firm createFirm(int id, boolean isPublisher) {
    return new Firm(
        id,
        "firm-" + id,
        FirmRegistry.hashToken("token-" + id),
        Set.of(isPublisher ? FirmRole.PUBLISHER : FirmRole.GATEWAY, FirmRole.PARTICIPANT),
        List.of(id));
  }
}
