package org.bilbrook.local.node;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.server.node.admin.CertificateStore;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.relay.Relay;
import org.bilbrook.server.replica.release.QueuedBatchDistributor;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.TlsMaterial;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Releases batches through a private relay tree, and discards the result. Otherwise a relay
 * compiles its code during its first ten seconds of load, and stalls for tens of milliseconds. Time
 * is virtual. See journal/failover-stalls.md.
 */
final class RelayWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(RelayWarmUp.class);
  private static final String FIRM_NAME = "warm-up";
  private static final long EPOCH = 1;
  private static final int PARTICIPANT_COUNT = 6;
  private static final long CYCLE_NS = 50_000;
  private static final int START_CYCLE_COUNT = 6000;
  private static final int CYCLES_PER_BATCH = 12;

  /** C2 compiles a method after 5,000 calls. */
  private static final int BATCH_COUNT = 6000;

  /** A message above 16 KiB takes another path to its socket. */
  private static final int MAX_BATCH_LENGTH = 24 << 10;

  private static final String NODE_FORMAT =
      "[[nodes]]\nname = '%s'\nrole = '%s'\nhost = '127.0.0.1'\nbase_port = %d\n";

  private final CachedNanoClock clock = new CachedNanoClock();
  private final MarketClock marketClock =
      new HostMarketClock(clock, System.currentTimeMillis() * 1_000_000);
  private final String token = UUID.randomUUID().toString();
  private final List<Agent> agents = new ArrayList<>();
  private final TlsMaterial material;
  private final ClusterConfig cluster;
  private long deliveryCount;

  private RelayWarmUp(TlsMaterial material) {
    this.material = material;
    // A parent accepts only a certificate that names a relay. The other names must differ from it.
    String name = Objects.requireNonNull(material.getName());
    String prefix = name.startsWith("a") ? "b" : "a";
    String text =
        "version = %d\nname = '%s'\n".formatted(ClusterConfig.FORMAT_VERSION, FIRM_NAME)
            + "[release]\nspool_bytes = '16MiB'\n"
            + NODE_FORMAT.formatted(prefix + 1, "replica", 100)
            + NODE_FORMAT.formatted(prefix + 2, "replica", 200)
            + NODE_FORMAT.formatted(prefix + 3, "replica", 300)
            + NODE_FORMAT.formatted(prefix + 4, "ingress", 400)
            + NODE_FORMAT.formatted(name, "relay", 500);
    cluster = ClusterConfig.parse(text, Path.of(FIRM_NAME));
  }

  /** Returns the number of deliveries. A failure only leaves the code cold. */
  static long runWarmUp(TlsMaterial material, CertificateStore certificates) {
    var warmUp = new RelayWarmUp(material);
    try (var network = new PrivateNetwork(warmUp.clock, material)) {
      warmUp.runTree(network, certificates.loadCertificate(CertificateStore.CA_NAME));
    } catch (Exception e) {
      LOG.warn("The warm-up ended early: {}", e.toString());
    }
    return warmUp.deliveryCount;
  }

  private void runTree(Network network, X509Certificate caCertificate) throws Exception {
    var leader = new QueuedBatchDistributor(createNode(NodeRole.REPLICA, network), _ -> {});
    leader.setEpoch(EPOCH);
    agents.add(leader.createReleaseAgent());
    leader.onLeadershipGained(1, 0);
    startRelay(network);
    startParticipants(network, caCertificate);
    runCycles(network, START_CYCLE_COUNT);
    var batch = new UnsafeBuffer(new byte[BatchView.HEADER_LENGTH + MAX_BATCH_LENGTH]);
    var writer = new BatchWriter();
    long hash = 0;
    for (int batchNumber = 1; batchNumber <= BATCH_COUNT; batchNumber++) {
      writer.startBatch(batch, 0, batchNumber, 1, 0, new byte[0], 0, 0, 0, 0);
      int length = BatchView.HEADER_LENGTH + (MAX_BATCH_LENGTH >> batchNumber % 6);
      BatchWriter.writeHistoryFields(batch, 0, EPOCH, hash);
      hash = new BatchView().wrap(batch, 0, length).computeHash();
      leader.onProposed(batchNumber, batch, 0, length, ResultList.NO_RECORDS);
      runCycles(network, CYCLES_PER_BATCH / 2);
      leader.onCommitted(batchNumber, batchNumber);
      runCycles(network, CYCLES_PER_BATCH / 2);
    }
  }

  private void startRelay(Network network) {
    var firm =
        new Firm(
            0, FIRM_NAME, FirmRegistry.hashToken(token), Set.of(FirmRole.PARTICIPANT), List.of());
    var registry = new FirmRegistry(1, List.of(firm));
    Relay.start(
        () -> createNode(NodeRole.RELAY, network),
        () -> registry,
        ByteBuffer::allocateDirect,
        () -> false,
        (_, _, _, threadAgents) -> agents.addAll(threadAgents));
  }

  private void startParticipants(Network network, X509Certificate caCertificate) {
    var credentials =
        new Credentials(
            FIRM_NAME, token, caCertificate, List.of(), List.of(), cluster.getRelayEndpoints(0));
    var decryptor = new BatchDecryptor();
    for (int i = 0; i < PARTICIPANT_COUNT; i++) {
      agents.add(
          new ParticipantClient(
              credentials,
              // The batches have no records, which only a client with events receives from the
              // start.
              ParticipantSettings.createDefault().withEvents(),
              network,
              decryptor,
              _ -> deliveryCount++));
    }
  }

  private TreeNode createNode(NodeRole role, Network network) {
    return new TreeNode(
        cluster,
        cluster.getNodes(role).getFirst(),
        cluster.getSettings(ReleaseSettings.DEFAULTS),
        material,
        marketClock,
        network,
        new SecureRandom());
  }

  private void runCycles(Network network, int cycleCount) throws Exception {
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      clock.advance(CYCLE_NS);
      network.poll();
      for (Agent agent : agents) {
        agent.doWork();
      }
    }
  }
}
