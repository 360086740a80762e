package org.bilbrook.server.relay;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.RelayReportEncoder;
import org.bilbrook.protocol.sbe.feed.StripeDecoder;
import org.bilbrook.protocol.sbe.feed.TreeHeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.ZoneDelaysDecoder;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.StripeLayout;
import org.bilbrook.server.node.release.TreeNode;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's thread in the tree. It forwards keys and stripes to child relays at once or, on an edge
 * relay, stores one copy of each batch in the spool for all workers.
 */
public final class TreeAgent implements Agent, ParentLink.Receiver {
  /**
   * The {@code tree} section of a relay's status.
   *
   * @param slowParent the parent whose stripes trail the others', or empty
   */
  public record TreeStatus(
      long epoch,
      long term,
      boolean hasLeader,
      boolean isDegraded,
      int childCount,
      String slowParent) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(TreeAgent.class);
  private static final long LINK_TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Longer than an election, during which no relay is better than another. */
  private static final long MAX_LEADER_SILENCE_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_STRIPE_LAG_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After this long without a ciphertext for keys that are due, their batches are fetched. */
  private static final long STRIPE_SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(120);

  /**
   * Each report takes this many paths that reach a leader, so that one slow parent does not delay
   * it.
   */
  private static final int REPORT_PATH_COUNT = 2;

  /** A parent whose stripes trail by this many batches is reported. */
  private static final int SLOW_PARENT_BATCH_COUNT = 100;

  private final TreeNode node;
  private final RelayState state;
  private final List<RelayWorker> workers;
  private final IntFunction<ByteBuffer> spoolAllocator;
  private final List<ParentLink> parents = new ArrayList<>();
  private final @Nullable ChildRelays children;
  private final StripeAssembler assembler;
  private final LeaderTracker leader;
  private final ArrivalMeasurements arrivals;
  private final ReportWriter reports;
  private final TreeKeyDecoder keyDecoder = new TreeKeyDecoder();

  private final int dataStripeCount;
  private ClusterConfig followedCluster;
  private boolean isRoot;
  private long lastKeyBatchNumber;
  private long observedCommitIndex;
  private boolean isExcluded;
  private boolean isClockMarginExcessive;
  private long firstNeededBatchNumber;
  private long lastCiphertextTimeNs;
  private long nextLinkTimerTimeNs;
  private long nextReportTimeNs;
  private volatile TreeStatus status = new TreeStatus(0, 0, false, false, 0, "");

  /** {@code workers} is empty unless the relay is an edge. */
  TreeAgent(
      TreeNode node,
      Supplier<FirmRegistry> registry,
      RelayState state,
      List<RelayWorker> workers,
      IntFunction<ByteBuffer> spoolAllocator) {
    this.node = node;
    this.state = state;
    this.workers = workers;
    this.spoolAllocator = spoolAllocator;
    var layout = new StripeLayout(node.cluster());
    dataStripeCount = layout.getDataStripeCount();
    followedCluster = node.cluster();
    updateParents(followedCluster);
    NodePorts ports = node.config().ports();
    children =
        workers.isEmpty()
            ? new ChildRelays(
                node,
                ports.getPeerPort(0),
                ports.getFirmDataPort(0),
                report -> sendReport(report.buffer(), report.buffer().capacity()))
            : null;
    assembler = new StripeAssembler(layout, node.marketClock(), this::onCiphertext);
    nextLinkTimerTimeNs = node.getMonotonicTimeNs();
    nextReportTimeNs = nextLinkTimerTimeNs;
    leader = new LeaderTracker(registry, this::onEpochChanged, nextReportTimeNs);
    arrivals = new ArrivalMeasurements(node.settings());
    reports = new ReportWriter(node, arrivals, workers);
  }

  /** Returns a recent status. Thread-safe. */
  public TreeStatus getStatus() {
    return status;
  }

  @Override
  public int doWork() {
    long nowNs = node.getMonotonicTimeNs();
    reports.recordCycle(nowNs);
    if (nowNs - nextLinkTimerTimeNs >= 0) {
      nextLinkTimerTimeNs = nowNs + LINK_TIMER_INTERVAL_NS;
      followTopology();
      parents.forEach(ParentLink::maintainLink);
    }
    if (nowNs - nextReportTimeNs >= 0) {
      nextReportTimeNs = nowNs + ChildRelays.HEARTBEAT_INTERVAL_NS;
      runPeriodicTasks(nowNs);
    }
    return children == null ? 0 : children.sendBacklogs();
  }

  @Override
  public String roleName() {
    return "relay-tree";
  }

  @Override
  public void onTreeMessage(int templateId, FeedCodec codec) {
    boolean isNew =
        switch (templateId) {
          case TreeKeyDecoder.TEMPLATE_ID -> acceptKey(codec.wrapDecoder(keyDecoder));
          case TreeHeartbeatDecoder.TEMPLATE_ID ->
              acceptHeartbeat(codec.wrapDecoder(new TreeHeartbeatDecoder()));
          default -> acceptZoneDelays(codec.wrapDecoder(new ZoneDelaysDecoder()));
        };
    if (isNew && children != null) {
      children.broadcastMessage(codec.getMessage(), codec.getMessage().capacity());
    }
  }

  @Override
  public void onStripe(StripeDecoder stripe, FeedCodec codec) {
    if (children != null) {

      children.sendStripe(
          stripe.stripeIndex(),
          stripe.batchNumber(),
          codec.getMessage(),
          codec.getMessage(),
          codec.getBodyOffset(),
          codec.getBodyLength());
    } else if (stripe.epoch() == leader.getEpoch()) {
      assembler.addStripe(stripe, codec.getBodyOffset(), codec.getBodyLength());
    }
  }

  /** The number of stripes, and whether this relay is an edge, change only with a restart. */
  private void followTopology() {
    ClusterConfig cluster = node.topology().getCluster();
    if (cluster.equals(followedCluster)) {
      return;
    }
    followedCluster = cluster;
    NodeConfig config = cluster.findNode(node.config().name());
    if (config != null
        && cluster.getEdgeRelays().contains(config) == (children == null)
        && new StripeLayout(cluster).getDataStripeCount() == dataStripeCount) {
      updateParents(cluster);
    }
  }

  /** Keeps each link whose parent and stripes are unchanged. */
  private void updateParents(ClusterConfig cluster) {
    NodeConfig config = cluster.getNode(node.config().name());
    var layout = new StripeLayout(cluster);
    List<ParentLink> previousLinks = new ArrayList<>(parents);
    parents.clear();
    for (NodeConfig parent : layout.getParents(config)) {
      int stripeMask = layout.getStripeMask(config, parent);
      parents.add(
          previousLinks.stream()
              .filter(link -> link.hasSubscription(parent.name(), stripeMask))
              .findAny()
              .orElseGet(() -> new ParentLink(node, parent, stripeMask, this)));
    }
    previousLinks.removeAll(parents);
    previousLinks.forEach(ParentLink::close);
    Collections.rotate(parents, cluster.getRoleIndex(config));
    isRoot = config.parents().isEmpty();
  }

  private boolean acceptKey(TreeKeyDecoder key) {
    if (!leader.acceptLeader(key.epoch(), key.term(), node.getMonotonicTimeNs())
        || key.batchNumber() <= lastKeyBatchNumber) {
      return false;
    }
    lastKeyBatchNumber = key.batchNumber();
    observedCommitIndex = key.logIndex();
    Spool spool = state.spool;
    if (spool != null) {
      spool.putKey(SpoolEntry.copyKey(key));
      arrivals.recordKey(key, node.marketClock().getTimeNs());
      onStored(spool, lastKeyBatchNumber);
    }
    return true;
  }

  private void onCiphertext(long batchNumber, Ciphertext ciphertext) {
    Spool spool = state.spool;
    if (spool != null) {
      spool.putCiphertext(batchNumber, ciphertext);
      lastCiphertextTimeNs = ciphertext.arrivalTimeNs();
      onStored(spool, batchNumber);
    }
  }

  private void onStored(Spool spool, long batchNumber) {
    workers.forEach(RelayWorker::wakeUp);
    SpoolEntry entry = spool.getCompleteEntry(batchNumber);
    if (entry != null) {
      arrivals.recordCompletion(entry, node.marketClock().getTimeNs());
    }
  }

  private boolean acceptHeartbeat(TreeHeartbeatDecoder heartbeat) {
    if (!leader.acceptLeader(heartbeat.epoch(), heartbeat.term(), node.getMonotonicTimeNs())
        || !leader.acceptHeartbeat(heartbeat.term(), heartbeat.heartbeatIndex())) {
      return false;
    }
    state.leaderName = FeedCodec.readField(heartbeat::leader);
    isExcluded =
        List.of(FeedCodec.readField(heartbeat::excludedRelays).split(" "))
            .contains(node.config().name());
    Spool spool = state.spool;
    if (spool != null && heartbeat.releasedBatchNumber() != FeedCodec.UNKNOWN_BATCH_NUMBER) {
      spool.setLeaderReleasePosition(
          heartbeat.releasedBatchNumber(),
          heartbeat.releasedHash(),
          heartbeat.timeNs(),
          heartbeat.term());
    }
    return true;
  }

  private boolean acceptZoneDelays(ZoneDelaysDecoder message) {
    if (!leader.acceptHeartbeat(message.term(), message.heartbeatIndex())) {
      return false;
    }
    Map<String, Long> delaysByZoneNs = new HashMap<>();
    for (ZoneDelaysDecoder.ZonesDecoder zone : FeedCodec.readField(message::zones)) {
      delaysByZoneNs.put(FeedCodec.readField(zone::zone), (long) zone.delayNs());
    }
    state.zoneDelays = new RelayState.ZoneDelays(message.marketDelayNs(), delaysByZoneNs);
    return true;
  }

  private void onEpochChanged(long epoch) {
    lastKeyBatchNumber = 0;
    observedCommitIndex = 0;
    firstNeededBatchNumber = 0;
    assembler.discardStripes();
    if (children == null) {
      var spool =
          new Spool(epoch, node.settings().spoolBytes(), spoolAllocator, node.network().getClock());
      Spool previous = state.spool;
      if (previous != null) {
        LOGGER.warn(
            "The epoch changed from {} to {}; discarding the spool", previous.getEpoch(), epoch);
        previous.discardInto(spool);
      }
      state.spool = spool;
    }
  }

  /**
   * A doubtful clock's bound counts twice toward the late mark: it postpones the key, and is the
   * uncertainty of its send time. The leader cannot decide this, since the fault that widens the
   * bound often delays this relay's reports too. See journal/bugs/doubtful-relay-keeps-feeds.md.
   */
  private void reviewClock() {
    long boundNs = node.marketClock().getBoundNs();
    long maxBoundNs = node.settings().spreadTargetNs() / 4;
    boolean isExcessive = node.marketClock().isDoubtful() && boundNs > maxBoundNs;
    if (isExcessive && !isClockMarginExcessive && node.marketClock().isSynchronized()) {
      LOGGER.warn(
          "Market time is doubtful, and its bound of {} ns exceeds {} ns; telling participants to"
              + " move",
          boundNs,
          maxBoundNs);
    }
    isClockMarginExcessive = isExcessive;
  }

  private void runPeriodicTasks(long nowNs) {
    if (children != null) {
      children.runTimers(nowNs);
    }
    long silenceNs = leader.getSilenceNs(nowNs);
    state.hasLeader = silenceNs < LeaderTracker.LEADER_TIMEOUT_NS;
    state.isLeaderLost = silenceNs > MAX_LEADER_SILENCE_NS;
    reviewClock();
    state.isDraining = isExcluded || isClockMarginExcessive;
    state.isDegraded = state.isDraining || state.isLeaderLost;
    Spool spool = state.spool;
    long arrivalLagNs = 0;
    if (spool != null) {
      long marketTimeNs = node.marketClock().getTimeNs();
      arrivalLagNs = arrivals.takeLagNs(spool, marketTimeNs);
      skipOverdueStripes(spool, marketTimeNs);
      state.progress = state.progress.advanceTo(spool, leader.getTerm());
    }
    String slowParent = spool == null ? "" : findSlowParent(spool);
    RelayReportEncoder report =
        reports.writeReport(leader.getEpoch(), observedCommitIndex, arrivalLagNs, slowParent);
    sendReport(report.buffer(), report.limit());
    status =
        new TreeStatus(
            leader.getEpoch(),
            leader.getTerm(),
            state.hasLeader,
            state.isDegraded,
            children == null ? 0 : children.getChildCount(),
            slowParent);
    long position =
        children == null ? firstNeededBatchNumber : children.getFirstNeededBatchNumber();
    parents.forEach(parent -> parent.sendPosition(position));
  }

  /**
   * Tells parents that cannot keep up to continue at the live end, all at the same batch. That
   * leaves one gap, which is fetched from other nodes.
   */
  private void skipOverdueStripes(Spool spool, long marketTimeNs) {
    firstNeededBatchNumber =
        Math.max(
            firstNeededBatchNumber,
            Math.min(spool.getLastCiphertextBatchNumber(), lastKeyBatchNumber) + 1);
    firstNeededBatchNumber =
        Math.max(firstNeededBatchNumber, lastKeyBatchNumber - Spool.MAX_BATCH_COUNT);
    TreeKeyDecoder key = spool.getKey(firstNeededBatchNumber);
    while (firstNeededBatchNumber < lastKeyBatchNumber
        && (key == null || key.releaseTimeNs() == 0)) {
      key = spool.getKey(++firstNeededBatchNumber);
    }
    long overdueNs = key == null ? 0 : marketTimeNs - ArrivalMeasurements.getDueTimeNs(key);
    boolean haveStripesStopped =
        Math.min(overdueNs, marketTimeNs - lastCiphertextTimeNs) > STRIPE_SILENCE_NS;
    if (haveStripesStopped || overdueNs > MAX_STRIPE_LAG_NS) {
      firstNeededBatchNumber = lastKeyBatchNumber + 1;
      spool.abandonCiphertexts(lastKeyBatchNumber);
    }
    if (haveStripesStopped) {
      // Stripes are not authenticated, and one corrupt identifier would hide all later ones.
      assembler.acceptAnyIdentifier();
    }
  }

  private String findSlowParent(Spool spool) {
    ParentLink slowest =
        Collections.min(parents, Comparator.comparingLong(ParentLink::getLastStripeBatchNumber));
    boolean isSlow =
        !isRoot
            && slowest.getLastStripeBatchNumber()
                < spool.getLastKeyBatchNumber() - SLOW_PARENT_BATCH_COUNT;
    return isSlow ? slowest.getName() : "";
  }

  /** A root relay reports to every replica, so that a new leader already knows the tree. */
  private void sendReport(DirectBuffer report, int length) {
    int pathCount = isRoot ? parents.size() : REPORT_PATH_COUNT;
    long nowNs = node.getMonotonicTimeNs();
    for (int index = 0; index < parents.size() && pathCount > 0; index++) {
      ParentLink parent = parents.get(index);
      pathCount -= parent.sendMessage(report, length) && parent.hasLeader(nowNs) ? 1 : 0;
    }
  }
}
