package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.MarketEvent;
import org.bilbrook.protocol.Model;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmLimits;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.relay.RecordingParticipant.Received;
import org.bilbrook.server.replica.health.SimulatedPlacement;
import org.bilbrook.server.replica.release.QueuedBatchDistributor;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.server.setup.PortAllocator;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.bilbrook.transport.TlsMaterial;

/** The real distributors, relays and clients in virtual time, below a scripted sequencer. */
final class SimulatedTree {
  static final long MILLISECOND_NS = 1_000_000;
  static final long SECOND_NS = 1000 * MILLISECOND_NS;
  static final int ORDERS_PER_BATCH = 4;
  static final int BATCHES_PER_MODEL = 100;

  private static final long EPOCH_OFFSET_NS = 1_800_000_000L * SECOND_NS;

  final Simulation simulation;
  final ClusterConfig cluster;
  final SwitchableMarketClock marketClock;
  final ReleaseSettings settings;

  /** With edge forwarding, all nodes share it. Otherwise, each has its own. */
  final LiveTopology forwardingTopology;

  final CommittedLog log = new CommittedLog();
  final List<QueuedBatchDistributor> distributors = new ArrayList<>();
  final List<CommittedLog.Copy> logCopies = new ArrayList<>();
  final List<RecordingParticipant> participants = new ArrayList<>();
  final Map<String, List<DeliveryRecorder>> recordersByRelay = new HashMap<>();
  final Map<String, RelayWorker> firstWorkerByRelay = new HashMap<>();
  final Map<String, MarketClock> clocksByNode = new HashMap<>();
  final Set<String> warmingRelayNames = new HashSet<>();
  int payloadLength = 32;
  long firstSequence = 1;
  int resultCount;
  List<MarketEvent> events = List.of();
  long epoch = 1;
  long observedCommitIndex;
  QueuedBatchDistributor leader;

  private final Map<String, List<SimulatedNetwork>> networksByNode = new HashMap<>();
  final Map<String, FirmRegistry> frozenRegistriesByRelay = new HashMap<>();
  private final TlsMaterial tlsMaterial;
  private final X509Certificate caCertificate;
  private final List<Firm> firms = new ArrayList<>();
  private FirmRegistry registry = new FirmRegistry(0, List.of());
  private long term;

  SimulatedTree(long seed, Path directory, LocalTopology topology) throws IOException {
    this(seed, directory, topology, "16MiB");
  }

  SimulatedTree(long seed, Path directory, LocalTopology topology, String spoolSize)
      throws IOException {
    this(seed, directory, topology, spoolSize, false);
  }

  /** With {@code hasSeparateHosts}, each node's host has its name, and otherwise all share one. */
  SimulatedTree(
      long seed, Path directory, LocalTopology topology, String spoolSize, boolean hasSeparateHosts)
      throws IOException {
    simulation = new Simulation(seed);
    simulation.setTickNs(100_000);
    try (var ports = new PortAllocator()) {
      ClusterConfig local =
          topology
              .withSetting("release.spool_bytes", '"' + spoolSize + '"')
              .initializeCluster(directory, ports);
      cluster =
          hasSeparateHosts
              ? local.withNodes(
                  local.getNodes().stream().map(SimulatedTree::moveToOwnHost).toList())
              : local;
    }
    settings = cluster.getSettings(ReleaseSettings.DEFAULTS);
    forwardingTopology = new LiveTopology(cluster);
    var certificates = new CertificateStore(cluster);
    tlsMaterial = certificates.loadMaterial("replica-1");
    caCertificate = certificates.loadCertificate(CertificateStore.CA_NAME);
    marketClock = new SwitchableMarketClock(simulation.getClock(), EPOCH_OFFSET_NS);
    for (NodeConfig replica : cluster.getNodes(NodeRole.REPLICA)) {
      TreeNode node = createNode(replica);
      var distributor = new QueuedBatchDistributor(node, index -> observedCommitIndex = index);
      distributor.setEpoch(epoch);
      CommittedLog.Copy copy = log.new Copy();
      SimulatedNetwork network = (SimulatedNetwork) node.network();
      network.addAgent(distributor.createReleaseAgent());
      network.addAgent(distributor.createFetchAgent(node, new BatchArchive(copy), () -> term));
      network.addAgent(distributor);
      network.addAgent(
          new SimulatedPlacement(
              node.topology(),
              () -> distributor.equals(leader) ? distributor.getEdgeReports() : List.of(),
              simulation::getTimeNs,
              false));
      distributors.add(distributor);
      logCopies.add(copy);
    }
    cluster.getNodes(NodeRole.RELAY).forEach(relay -> startRelay(relay.name()));
    electLeader(0);
    simulation.runFor(100 * MILLISECOND_NS);
  }

  long getMarketTimeNs() {
    return marketClock.getTimeNs();
  }

  void startRelay(String name) {
    List<RelayWorker> workers =
        Relay.start(
                () -> createNode(cluster.getNode(name)),
                () -> frozenRegistriesByRelay.getOrDefault(name, registry),
                ByteBuffer::allocate,
                () -> warmingRelayNames.contains(name),
                (_, network, _, agents) -> agents.forEach(((SimulatedNetwork) network)::addAgent))
            .workers();
    workers.stream().findFirst().ifPresent(worker -> firstWorkerByRelay.put(name, worker));
    recordersByRelay.put(name, workers.stream().map(it -> it.getContext().recorder).toList());
  }

  void advanceEpoch() {
    epoch++;
    distributors.forEach(it -> it.setEpoch(epoch));
  }

  /** Restores the log to {@code lastBatchNumber} in a new epoch, whose terms start again. */
  void restoreLog(long lastBatchNumber) {
    leader.onLeadershipLost();
    simulation.runFor(300 * MILLISECOND_NS);
    log.truncateAfter(lastBatchNumber);
    advanceEpoch();
    term = 0;
    electLeader(0);
  }

  void setZone(int firmId, String zone) {
    firms.set(firmId, firms.get(firmId).withZone(zone));
    registry = new FirmRegistry(registry.getVersion() + 1, firms);
  }

  /** Keeps all later changes of the registry from the relay {@code name}. */
  void freezeRegistry(String name) {
    frozenRegistriesByRelay.put(name, registry);
  }

  void killNode(String name) {
    networksByNode.remove(name).forEach(SimulatedNetwork::close);
  }

  void setPaused(String name, boolean isPaused) {
    networksByNode.get(name).forEach(network -> network.setPaused(isPaused));
  }

  /** Starts a new term; the previous leader is not told. */
  void electLeader(int replicaIndex) {
    leader = distributors.get(replicaIndex);
    reportCommittedHash();
    leader.onLeadershipGained(++term, log.getLastBatchNumber());
  }

  Credentials addFirm() {
    return addFirm(FirmRole.PARTICIPANT);
  }

  Credentials addFirm(FirmRole role) {
    int id = firms.size();
    firms.add(createFirm(id, role, Firm.MEASURED_DELAY, false));
    registry = new FirmRegistry(registry.getVersion() + 1, firms);
    return new Credentials(
        "firm-" + id,
        "token-" + id,
        caCertificate,
        List.of(),
        List.of(),
        cluster.getRelayEndpoints(id));
  }

  void updateFirm(int id, long pinnedDelayNs, boolean isRevoked) {
    firms.set(id, createFirm(id, FirmRole.PARTICIPANT, pinnedDelayNs, isRevoked));
    registry = new FirmRegistry(registry.getVersion() + 1, firms);
  }

  /** Adds participants that start at the live end, and runs until all participants are live. */
  void addLiveParticipants(int count) {
    for (int i = 0; i < count; i++) {
      addParticipant(addFirm(), ParticipantSettings.createDefault());
    }
    awaitLive();
    simulation.runFor(600 * MILLISECOND_NS);
  }

  RecordingParticipant addParticipant(Credentials credentials, ParticipantSettings options) {
    return addParticipant("participant-" + participants.size(), credentials, options);
  }

  RecordingParticipant addParticipant(
      String host, Credentials credentials, ParticipantSettings options) {
    long clockOffsetNs = simulation.getRandom().nextLong(-1000 * SECOND_NS, 1000 * SECOND_NS);
    SimulatedNetwork network =
        simulation.createNetwork(host, null, () -> simulation.getTimeNs() + clockOffsetNs);
    participants.add(new RecordingParticipant(this, network, credentials, options));
    return participants.getLast();
  }

  /** Proposes the batch after the last committed one, with new random contents. */
  byte[] proposeBatch() {
    long batchNumber = log.getLastBatchNumber() + 1;
    long modelVersion = batchNumber - (batchNumber - 1) % BATCHES_PER_MODEL;
    var buffer = new ExpandableArrayBuffer();
    var encodedEvents = new ExpandableArrayBuffer();
    int eventsLength = 0;
    for (MarketEvent event : events) {
      eventsLength = event.encode(encodedEvents, eventsLength);
    }
    var writer = new BatchWriter();
    writer.setEvents(encodedEvents, 0, eventsLength);
    writer.startBatch(
        buffer,
        0,
        batchNumber,
        firstSequence + (batchNumber - 1) * ORDERS_PER_BATCH,
        modelVersion,
        modelVersion == batchNumber ? createModel(modelVersion).encode() : new byte[0],
        getMarketTimeNs(),
        simulation.getRandom().nextLong(),
        ORDERS_PER_BATCH - resultCount,
        resultCount);
    BatchWriter.writeHistoryFields(
        buffer, 0, epoch, batchNumber == 1 ? 0 : log.getBatch(batchNumber - 1).computeHash());
    var payload = new UnsafeBuffer(new byte[payloadLength]);
    for (int i = 0; i < ORDERS_PER_BATCH; i++) {
      simulation.getRandom().nextBytes(payload.byteArray());
      writer.addRecord(i, getMarketTimeNs() + i, 1000, payload, 0, payloadLength);
    }
    byte[] batch = new byte[writer.getLength()];
    buffer.getBytes(0, batch);
    leader.onProposed(batchNumber, buffer, 0, batch.length, ResultList.NO_RECORDS);
    return batch;
  }

  void commitBatch(byte[] batch) {
    log.appendBatch(batch);
    reportCommittedHash();
    leader.onCommitted(log.getLastBatchNumber(), log.getLastBatchNumber());
  }

  /** Proposes and commits one batch per millisecond. */
  void runBatches(int batchCount) {
    for (int i = 0; i < batchCount; i++) {
      byte[] batch = proposeBatch();
      simulation.runFor(MILLISECOND_NS * 6 / 10);
      commitBatch(batch);
      simulation.runFor(MILLISECOND_NS * 4 / 10);
    }
  }

  /** Runs until every open client is live and has the last committed batch. */
  void awaitLive() {
    simulation.runUntil(() -> participants.stream().allMatch(this::isSettled), 5 * SECOND_NS);
  }

  /** Checks completeness, and that no delivery was early or late without the mark. */
  void assertPromisesHold() {
    awaitLive();
    assertEquals(List.of(), simulation.getHandlerErrors());
    Map<Long, Long> firstTimesNs = new HashMap<>();
    Map<Long, Long> releaseTimesNs = new HashMap<>();
    for (RecordingParticipant participant : participants) {
      assertNull(participant.error);
      for (Received received : participant.deliveries) {
        firstTimesNs.merge(received.batchNumber(), received.timeNs(), Math::min);
        releaseTimesNs.merge(received.batchNumber(), received.releaseTimeNs(), Math::max);
      }
    }
    // A held batch is timed by the client's estimate of market time.
    long toleranceNs = settings.trustedHold() ? 100_000 : 0;
    for (RecordingParticipant participant : participants) {
      for (Received received : participant.deliveries) {
        long earliestNs = releaseTimesNs.get(received.batchNumber()) - received.compensationNs();
        assertTrue(received.timeNs() >= earliestNs - toleranceNs, () -> "early: " + received);
        long lagNs = received.timeNs() - firstTimesNs.get(received.batchNumber());
        assertTrue(
            received.isLate() || lagNs <= settings.spreadTargetNs(),
            () -> "unmarked late: " + received);
        assertTrue(
            received.isLate()
                || received.timeNs() - received.releaseTimeNs() <= settings.spreadTargetNs(),
            () -> "unmarked beyond the spread target: " + received);
      }
    }
  }

  /** Returns a model whose threshold identifies its version. */
  static Model createModel(long modelVersion) {
    return new Model(
        500_000 + (int) modelVersion,
        PreparedModel.createInitial().getModel().getDefaultEntry(),
        Map.of());
  }

  private void reportCommittedHash() {
    long batchNumber = log.getLastBatchNumber();
    leader.setCommittedHash(
        batchNumber, batchNumber == 0 ? 0 : log.getBatch(batchNumber).computeHash());
  }

  private boolean isSettled(RecordingParticipant participant) {
    FeedState state = participant.client.getState();
    return state == FeedState.CLOSED
        || (state == FeedState.LIVE
            && (participant.deliveries.isEmpty()
                || participant.getLastBatchNumber() == log.getLastBatchNumber()));
  }

  private static NodeConfig moveToOwnHost(NodeConfig node) {
    return new NodeConfig(
        node.name(),
        node.role(),
        node.name(),
        node.bindHost(),
        node.ports(),
        node.zone(),
        node.threadCount(),
        node.parents(),
        node.dataDirectory());
  }

  private static Firm createFirm(int id, FirmRole role, long pinnedDelayNs, boolean isRevoked) {
    return new Firm(
            id, "firm-" + id, FirmRegistry.hashToken("token-" + id), Set.of(role), List.of())
        .withLimits(FirmLimits.NONE.withPinnedDelayNs(pinnedDelayNs))
        .withRevoked(isRevoked);
  }

  private TreeNode createNode(NodeConfig config) {
    SimulatedNetwork network = simulation.createNetwork(config.name());
    networksByNode.computeIfAbsent(config.name(), _ -> new ArrayList<>()).add(network);
    var random = new Random(simulation.getRandom().nextLong());
    return new TreeNode(
        cluster,
        config,
        settings,
        tlsMaterial,
        clocksByNode.getOrDefault(config.name(), marketClock),
        network,
        random,
        settings.edgeForwarding() ? forwardingTopology : new LiveTopology(cluster));
  }
}
