package org.bilbrook.server.relay;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.RelayReportEncoder;
import org.bilbrook.protocol.sbe.feed.StripeDecoder;
import org.bilbrook.protocol.sbe.feed.TreeHeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.ZoneDelaysDecoder;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.StripeLayout;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.EventLoop;
import org.bilbrook.transport.ScheduledAgent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's thread in the tree. It forwards keys and stripes to child relays at once and, on an
 * edge relay, then stores one copy of each batch in the spool for all workers.
 */
public final class TreeAgent implements ScheduledAgent, ParentLink.Receiver {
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
      String slowParent,
      List<String> parents) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(TreeAgent.class);
  private static final long LINK_TIMER_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Longer than an election, during which no relay is better than another. */
  private static final long MAX_LEADER_SILENCE_NS = TimeUnit.SECONDS.toNanos(1);

  private static final long MAX_STRIPE_LAG_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After this long without a ciphertext for keys that are due, their batches are fetched. */
  private static final long STRIPE_SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(120);

  /** Forwarding edges also serve participants, and their hosts stall for up to 150 ms. */
  private static final long FORWARDED_STRIPE_SILENCE_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long MAX_IDLE_TIMEOUT_NS = EventLoop.getMaxIdleTimeoutNs();

  private final TreeNode node;
  private final RelayState state;
  private final List<RelayWorker> workers;
  private final IntFunction<ByteBuffer> spoolAllocator;
  private final boolean isEdge;
  private final ParentRelays parents;
  private final @Nullable ChildRelays children;
  private final SlowClockDetector slowClockDetector;
  private final StripeAssembler assembler;
  private final LeaderTracker leader;
  private final ArrivalMeasurements arrivals;
  private final ReportWriter reports;
  private final TreeKeyDecoder keyDecoder = new TreeKeyDecoder();
  private final KeyReorderBuffer keys = new KeyReorderBuffer(this::onKey);

  private int workCount;
  private int unreportedKeyCount;
  private long lastKeyBatchNumber;
  private long observedCommitIndex;
  private boolean isExcluded;
  private boolean isClockMarginExcessive;
  private long firstNeededBatchNumber;
  private long lastCiphertextTimeNs;
  private long nextLinkTimerTimeNs;
  private long nextReportTimeNs;
  private volatile TreeStatus status = new TreeStatus(0, 0, false, false, 0, "", List.of());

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
    isEdge = !workers.isEmpty();
    parents = new ParentRelays(node, layout, isEdge, this);
    NodePorts ports = node.config().ports();
    children =
        !isEdge || node.settings().edgeForwarding()
            ? new ChildRelays(
                node,
                ports.getPeerPort(0),
                isEdge ? ports.getForwardingPort() : ports.getFirmDataPort(0),
                report -> parents.sendReport(report.buffer(), report.buffer().capacity()))
            : null;
    slowClockDetector = new SlowClockDetector(node.marketClock());
    assembler = new StripeAssembler(layout, node.marketClock(), children, this::onCiphertext);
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
      parents.maintainLinks(lastKeyBatchNumber, nowNs);
      keys.emitDueKeys(nowNs);
      assembler.completeDueAssemblies(nowNs);
      state.isForwardingBacklogged = children != null && children.isMostlyBacklogged();
      if (state.isForwardingBacklogged) {
        state.forwardingBacklogCount.incrementAndGet();
      }
    }
    if (nowNs - nextReportTimeNs >= 0) {
      nextReportTimeNs = nowNs + ChildRelays.HEARTBEAT_INTERVAL_NS;
      runPeriodicTasks(nowNs);
    }
    workCount = children == null ? 0 : children.sendBacklogs();
    return workCount;
  }

  @Override
  public long getIdleTimeoutNs() {
    return workCount > 0 ? 0 : MAX_IDLE_TIMEOUT_NS;
  }

  @Override
  public String roleName() {
    return "relay-tree";
  }

  @Override
  public void onTreeMessage(int templateId, FeedCodec codec) {
    if (templateId == TreeKeyDecoder.TEMPLATE_ID) {
      TreeKeyDecoder key = SpoolEntry.wrapKey(codec, keyDecoder);
      long nowNs = node.getMonotonicTimeNs();
      if (leader.acceptLeader(key.epoch(), key.term(), nowNs)) {
        keys.addKey(key.batchNumber(), codec, nowNs);
      }
    } else if (templateId == TreeHeartbeatDecoder.TEMPLATE_ID
        ? acceptHeartbeat(codec.wrapDecoder(new TreeHeartbeatDecoder()))
        : acceptZoneDelays(codec.wrapDecoder(new ZoneDelaysDecoder()))) {
      forwardMessage(codec);
    }
  }

  @Override
  public void onStripe(StripeDecoder stripe, FeedCodec codec) {
    if (children != null && !isEdge) {
      children.sendStripe(
          stripe.stripeIndex(),
          stripe.batchNumber(),
          codec.getMessage(),
          codec.getMessage(),
          codec.getBodyOffset(),
          codec.getBodyLength());
    } else if (stripe.epoch() == leader.getEpoch()) {
      assembler.addStripe(
          stripe, codec.getBodyOffset(), codec.getBodyLength(), node.getMonotonicTimeNs());
    }
  }

  private void forwardMessage(FeedCodec codec) {
    if (children != null) {
      children.broadcastMessage(codec.getMessage(), codec.getMessage().capacity());
    }
  }

  private void onKey(FeedCodec codec) {
    forwardMessage(codec);
    TreeKeyDecoder key = SpoolEntry.wrapKey(codec, keyDecoder);
    lastKeyBatchNumber = key.batchNumber();
    observedCommitIndex = key.logIndex();
    unreportedKeyCount++;
    Spool spool = state.spool;
    if (spool != null) {
      TreeKeyDecoder copy = SpoolEntry.copyKey(key);
      state.isClockBehind = slowClockDetector.checkKey(copy);
      spool.putKey(copy);
      arrivals.recordKey(key, node.marketClock().getTimeNs());
      onStored(spool, lastKeyBatchNumber);
    }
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
    keys.discardKeys();
    if (isEdge) {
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
      state.uplink.setChildCount(children.getChildCount());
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
    ParentRelays.SlowParent slowParent =
        isEdge
            ? parents.takeSlowParent(lastKeyBatchNumber, unreportedKeyCount)
            : ParentRelays.SlowParent.NONE;
    RelayReportEncoder report =
        reports.writeReport(
            leader.getEpoch(), observedCommitIndex, arrivalLagNs, slowParent.name());
    report.batchCount(unreportedKeyCount).slowParentStripeCount(slowParent.stripeCount());
    report.isWarmingUp((short) (state.isWarmingUp.getAsBoolean() ? 1 : 0));
    unreportedKeyCount = 0;
    parents.sendReport(report.buffer(), report.limit());
    status =
        new TreeStatus(
            leader.getEpoch(),
            leader.getTerm(),
            state.hasLeader,
            state.isDegraded,
            children == null ? 0 : children.getChildCount(),
            slowParent.name(),
            parents.listNames());
    parents.sendPosition(
        isEdge || children == null ? firstNeededBatchNumber : children.getFirstNeededBatchNumber());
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
        Math.min(overdueNs, marketTimeNs - lastCiphertextTimeNs)
            > (node.settings().edgeForwarding() ? FORWARDED_STRIPE_SILENCE_NS : STRIPE_SILENCE_NS);
    if (haveStripesStopped || overdueNs > MAX_STRIPE_LAG_NS) {
      firstNeededBatchNumber = lastKeyBatchNumber + 1;
      spool.abandonCiphertexts(lastKeyBatchNumber);
    }
    if (haveStripesStopped) {
      // Stripes are not authenticated, and one corrupt identifier would hide all later ones.
      assembler.acceptAnyIdentifier();
    }
  }
}
