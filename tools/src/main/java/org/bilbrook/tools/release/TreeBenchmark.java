package org.bilbrook.tools.release;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.SystemNanoClock;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.FeedListener;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.time.HostMarketClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.relay.Relay;
import org.bilbrook.server.replica.release.QueuedBatchDistributor;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.NioNetwork;

/**
 * Runs the real distributor, relays and clients over real sockets and TLS in one process, below a
 * sequencer whose commits take a fixed time. Latency counts from the commit.
 */
public final class TreeBenchmark {
  /** The designs that the journal compares; each differs from {@link #DEFAULT} in one respect. */
  public enum Variant {
    /** The leader feeds every edge relay, during the commit, and relays hold the keys. */
    DEFAULT,
    TRUSTED_HOLD,
    /** The batch enters the tree only once it has committed. */
    AFTER_COMMIT,
    /** Two root relays between the leader and the edge, each a parent of every edge relay. */
    TWO_LEVELS,
    TWO_LEVELS_SINGLE_PARENT,
    /** Five root relays, for four data stripes and their parity. */
    STRIPED,
    /** Like {@link #TWO_LEVELS}, with root relays that stall for 1 ms about 20 times a second. */
    STALLING_TWO_PARENTS,
    STALLING_SINGLE_PARENT,
    /** All participants pause for 3 s after the warm-up, and must catch up under load. */
    PAUSED_PARTICIPANTS
  }

  private static final long COMMIT_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(1200);
  private static final long STALL_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_STALL_GAP_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PAUSE_NS = TimeUnit.SECONDS.toNanos(3);
  private static final String TOKEN = "benchmark";

  private final ReleaseLoad load;
  private final Variant variant;
  private final BenchmarkThreads threads;
  private final Arena spoolMemory;
  private final ClusterConfig cluster;
  private final MarketClock marketClock =
      new HostMarketClock(
          SystemNanoClock.INSTANCE,
          TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()) - System.nanoTime());
  private final DeliveryTimes times = new DeliveryTimes();
  private final List<ParticipantClient> clients = new ArrayList<>();
  private final AtomicLong replayedCount = new AtomicLong();
  private final long[] proposeTimesNs = new long[DeliveryTimes.MAX_BATCH_COUNT];
  private volatile int committedCount;
  private volatile long pauseEndNs = System.nanoTime();
  private volatile long lastReplayTimeNs;

  private TreeBenchmark(
      ReleaseLoad load, Variant variant, BenchmarkThreads threads, Arena spoolMemory) {
    this.spoolMemory = spoolMemory;
    this.load = load;
    this.variant = variant;
    this.threads = threads;
    cluster = threads.getCluster();
  }

  /** Runs one variant, and returns a line of results. */
  public static String runBenchmark(ReleaseLoad load, Variant variant)
      throws IOException, InterruptedException {
    boolean isSingleParent =
        variant == Variant.TWO_LEVELS_SINGLE_PARENT || variant == Variant.STALLING_SINGLE_PARENT;
    boolean hasRoots =
        isSingleParent || variant == Variant.TWO_LEVELS || variant == Variant.STALLING_TWO_PARENTS;
    LocalTopology topology =
        LocalTopology.createDefault()
            .withRelays(load.workerCount(), 1)
            .withRootRelays(variant == Variant.STRIPED ? 5 : isSingleParent ? 1 : hasRoots ? 2 : 0)
            .withSetting("release.spool_bytes", "\"512MiB\"")
            .withSetting("release.trusted_hold", String.valueOf(variant == Variant.TRUSTED_HOLD));
    try (Arena spoolMemory = Arena.ofShared();
        var threads = new BenchmarkThreads(topology)) {
      return new TreeBenchmark(load, variant, threads, spoolMemory).measureSpread();
    }
  }

  private String measureSpread() throws IOException, InterruptedException {
    QueuedBatchDistributor leader =
        cluster.getNodes(NodeRole.REPLICA).stream().map(this::startReplica).toList().getFirst();
    leader.onLeadershipGained(1, 0);
    var registry =
        new FirmRegistry(
            0, IntStream.range(0, load.participantCount()).mapToObj(this::createFirm).toList());
    cluster.getNodes(NodeRole.RELAY).forEach(relay -> startRelay(relay, registry));
    X509Certificate caCertificate = threads.loadCaCertificate();
    // Twice the threads, so that the relay limits the replay, as with a host per participant.
    int threadCount = (variant == Variant.PAUSED_PARTICIPANTS ? 2 : 1) * load.workerCount();
    for (int i = 0; i < threadCount; i++) {
      startParticipants(i, threadCount, caCertificate);
    }
    threads.waitUntil(() -> clients.stream().allMatch(c -> c.getState() == FeedState.LIVE));

    publishBatches(leader, load.warmupNs());
    int firstBatch = committedCount + 1;
    boolean isPausing = variant == Variant.PAUSED_PARTICIPANTS;
    pauseEndNs = System.nanoTime() + (isPausing ? PAUSE_NS : 0);
    publishBatches(leader, load.durationNs());
    String timing = leader.getStatus().timing().toString();
    threads.waitUntil(() -> clients.stream().allMatch(c -> c.getNextSequence() > committedCount));
    threads.stopThreads();
    return times.summarizeBatches(
            firstBatch,
            committedCount + 1,
            load.participantCount(),
            batch -> proposeTimesNs[batch] + COMMIT_DELAY_NS)
        + "; replayed "
        + replayedCount.get()
        + (isPausing
            ? ", until %.1f s after the pause; ".formatted((lastReplayTimeNs - pauseEndNs) / 1e9)
            : "; ")
        + timing;
  }

  private void publishBatches(QueuedBatchDistributor leader, long durationNs) {
    var log = new SyntheticLog(load.batchLength(), () -> Long.MAX_VALUE);
    long nextProposalNs = System.nanoTime();
    long endNs = nextProposalNs + durationNs;
    int proposedCount = committedCount;
    while (nextProposalNs - endNs < 0 || committedCount < proposedCount) {
      long nowNs = System.nanoTime();
      if (committedCount < proposedCount
          && nowNs - proposeTimesNs[committedCount + 1] >= COMMIT_DELAY_NS) {
        int batch = committedCount + 1;
        if (variant == Variant.AFTER_COMMIT) {
          proposeBatch(leader, log, batch);
        }
        committedCount = batch;
        leader.onCommitted(batch, batch);
      } else if (nowNs - nextProposalNs >= 0 && nextProposalNs - endNs < 0) {
        proposeTimesNs[++proposedCount] = nowNs;
        if (variant != Variant.AFTER_COMMIT) {
          proposeBatch(leader, log, proposedCount);
        }
        nextProposalNs = nowNs + Math.max(load.intervalNs(), leader.getMinBatchIntervalNs());
      }
      Thread.onSpinWait();
    }
  }

  private void proposeBatch(QueuedBatchDistributor leader, SyntheticLog log, int batch) {
    log.readEntry(batch);
    leader.onProposed(batch, log.getEntry(), EntryView.HEADER_LENGTH, load.batchLength());
  }

  private QueuedBatchDistributor startReplica(NodeConfig replica) {
    TreeNode node = createNode(replica);
    var distributor = new QueuedBatchDistributor(node, _ -> {});
    distributor.setEpoch(1);
    distributor.doWork();
    threads.startThread(node.network(), IdlePolicy.LOW_LATENCY, distributor.createReleaseAgent());
    TreeNode fetchNode = createNode(replica);
    var archive = new BatchArchive(new SyntheticLog(load.batchLength(), () -> committedCount));
    threads.startThread(
        fetchNode.network(),
        IdlePolicy.BLOCKING,
        distributor.createFetchAgent(fetchNode, archive, () -> 1));
    return distributor;
  }

  private void startRelay(NodeConfig relay, FirmRegistry registry) {
    boolean isStalling =
        relay.parents().isEmpty()
            && (variant == Variant.STALLING_TWO_PARENTS
                || variant == Variant.STALLING_SINGLE_PARENT);
    Relay.start(
        () -> createNode(relay),
        () -> registry,
        length -> spoolMemory.allocate(length).asByteBuffer(),
        (name, network, idlePolicy, agents) ->
            threads.startAgents(
                name,
                network,
                idlePolicy,
                isStalling ? List.of(new StallAgent(), agents.getFirst()) : agents));
  }

  private static final class StallAgent implements Agent {
    private long nextStallTimeNs = System.nanoTime();

    @Override
    public int doWork() {
      if (System.nanoTime() - nextStallTimeNs >= 0) {
        LockSupport.parkNanos(STALL_NS);
        nextStallTimeNs += ThreadLocalRandom.current().nextLong(MAX_STALL_GAP_NS);
      }
      return 0;
    }

    @Override
    public String roleName() {
      return "stall";
    }
  }

  private void startParticipants(int threadIndex, int threadCount, X509Certificate caCertificate) {
    var network = new NioNetwork();
    DeliveryTimes.Recorder recorder = times.addRecorder();
    FeedListener listener =
        delivery -> {
          if (delivery.getReleaseTimeNs() == 0) {
            replayedCount.incrementAndGet();
            lastReplayTimeNs = delivery.getDeliveryTimeNs();
          }
          recorder.recordDelivery(
              delivery.getBatch().getBatchNumber(),
              delivery.getDeliveryTimeNs(),
              delivery.isLate());
        };
    List<ParticipantClient> own = new ArrayList<>();
    for (int id = threadIndex; id < load.participantCount(); id += threadCount) {
      var credentials =
          new Credentials(
              "firm-" + id,
              TOKEN,
              caCertificate,
              List.of(),
              List.of(),
              cluster.getRelayEndpoints(id));
      own.add(
          new ParticipantClient(
              credentials,
              ParticipantSettings.createDefault(),
              network,
              new BatchDecryptor(),
              listener));
    }
    clients.addAll(own);
    threads.startThread(
        "participants-" + threadIndex,
        network,
        IdlePolicy.LOW_LATENCY,
        () -> {
          long nowNs = System.nanoTime();
          for (; nowNs - pauseEndNs < 0; nowNs = System.nanoTime()) {
            LockSupport.parkNanos(pauseEndNs - nowNs);
          }
          int workCount = 0;
          for (int i = 0; i < own.size(); i++) {
            workCount += own.get(i).doWork(nowNs);
          }
          return workCount;
        });
  }

  private Firm createFirm(int id) {
    return new Firm(
        id, "firm-" + id, FirmRegistry.hashToken(TOKEN), Set.of(FirmRole.PARTICIPANT), List.of());
  }

  private TreeNode createNode(NodeConfig config) {
    return new TreeNode(
        cluster,
        config,
        cluster.getSettings(ReleaseSettings.DEFAULTS),
        threads.loadMaterial(config.name()),
        marketClock,
        new NioNetwork(),
        new SecureRandom());
  }
}
