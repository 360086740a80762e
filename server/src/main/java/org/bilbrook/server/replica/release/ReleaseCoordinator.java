package org.bilbrook.server.replica.release;

import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayQueue;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.feed.RelayReportDecoder;
import org.bilbrook.protocol.sbe.feed.TreeHeartbeatEncoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.bilbrook.protocol.sbe.feed.ZoneDelaysEncoder;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.ReleasePosition;
import org.bilbrook.server.node.release.StripeLayout;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.release.TreeTiming;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.VerifiedClock;
import org.jspecify.annotations.Nullable;

/**
 * The root of the relay tree, on a replica's release thread: encrypts proposed batches, sends each
 * key after its commit, and maintains the release position.
 */
final class ReleaseCoordinator {
  /** The highest log index that a relay has seen committed in {@code epoch}. */
  record ObservedCommit(long epoch, long index) {}

  /** A {@code TreeKey} message that waits for its batch's commit. */
  private static final class Proposal {
    final TreeKeyEncoder encoder = new FeedCodec().startMessage(new TreeKeyEncoder());
    final TreeKeyDecoder decoder =
        new TreeKeyDecoder().wrapAndApplyHeader(encoder.buffer(), 0, new MessageHeaderDecoder());

    /** The time of {@link VerifiedClock} when this thread took the proposal. */
    long verifiedTimeNs;
  }

  /** A ciphertext identifier is the term followed by this many bits of a counter. */
  private static final int COUNTER_BIT_COUNT = 40;

  private static final long NOT_LEADING = 0;
  private static final int HEARTBEATS_PER_ZONE_UPDATE = 4;

  private final TreeNode node;
  private final MarketClock marketClock;
  private final VerifiedClock verifiedClock;
  private final LongSupplier logEpoch;
  private final ChildRelays children;
  private final StripeWriter stripes;
  private final EdgeMeter edges;
  private final @Nullable ForwarderMonitor forwarders;
  private final ZoneDelayTable zoneDelays = new ZoneDelayTable();
  private final ReleaseSchedule schedule;
  private final BatchEncryptor encryptor;
  private final FeedCodec codec = new FeedCodec();
  private final PooledQueue<Proposal> proposals = new PooledQueue<>(Proposal::new);

  /** Triples of a market time, the batch that counts as released from then on, and its hash. */
  private final LongArrayQueue pendingReleases = new LongArrayQueue();

  private volatile long epoch;
  private long term = NOT_LEADING;
  private long lastCiphertextId;
  private long inheritedBatchNumber;
  private long inheritedHash;
  private boolean isHoldOffPending;
  private long publishedBatchNumber = FeedCodec.UNKNOWN_BATCH_NUMBER;
  private long releasedHash;
  private long heartbeatIndex;
  private long nextTimerTimeNs;
  private volatile long releasedBatchNumber;
  private volatile ObservedCommit observedCommit = new ObservedCommit(0, 0);
  private volatile List<NodeReport> edgeReports = List.of();
  private volatile ReleaseStatus status = ReleaseStatus.INITIAL;

  ReleaseCoordinator(TreeNode node, LongSupplier logEpoch) {
    this.node = node;
    this.logEpoch = logEpoch;
    marketClock = node.marketClock();
    verifiedClock = new VerifiedClock(marketClock);
    NodePorts ports = node.config().ports();
    edges = new EdgeMeter(node.settings().spreadTargetNs(), node.topology());
    forwarders = node.settings().edgeForwarding() ? new ForwarderMonitor(node.topology()) : null;
    children =
        new ChildRelays(
            node, ports.getDistributionPort(), ports.getDistributionDataPort(), this::onReport);
    stripes = new StripeWriter(new StripeLayout(node.cluster()), children);
    schedule = new ReleaseSchedule(node.settings());
    encryptor = new BatchEncryptor(node.random());
    nextTimerTimeNs = node.getMonotonicTimeNs();
  }

  void onLeadershipGained(long newEpoch, long newTerm, long lastCommittedBatchNumber, long hash) {
    onLeadershipLost();
    if (newEpoch != epoch) {
      pendingReleases.clear();
      releasedBatchNumber = 0;
    }
    epoch = newEpoch;
    term = newTerm;
    lastCiphertextId = newTerm << COUNTER_BIT_COUNT;
    inheritedBatchNumber = lastCommittedBatchNumber;
    inheritedHash = hash;
    isHoldOffPending = true;
    sendHeartbeat();
  }

  boolean isLeading() {
    return term != NOT_LEADING;
  }

  void onLeadershipLost() {
    term = NOT_LEADING;
    isHoldOffPending = false;
    publishedBatchNumber = FeedCodec.UNKNOWN_BATCH_NUMBER;
    proposals.clear();
  }

  void onProposed(long proposeTimeNs, ExpandableArrayBuffer batch, int length, int privateLength) {
    Proposal proposal = proposals.addLast();
    proposal.verifiedTimeNs = verifiedClock.pollTimeNs();
    proposal
        .encoder
        .epoch(epoch)
        .term(term)
        .ciphertextId(++lastCiphertextId)
        .proposeTimeNs(proposeTimeNs)
        .shuffleSeed(node.random().nextLong());
    int totalLength = encryptor.encryptBatch(batch, length, privateLength, proposal.encoder);
    stripes.sendStripes(proposal.decoder, encryptor.getCiphertexts(), totalLength);
    encryptor.writeDigests(proposal.encoder);
  }

  void onCommitted(long batchNumber, long hash, long logIndex) {
    // The sequencer proposes only with a synchronized clock.
    startHoldOff();
    long commitTimeNs = marketClock.getTimeNs();
    Proposal proposal = proposals.peekFirst();
    long releaseTimeNs;
    if (proposal != null && proposal.decoder.batchNumber() == batchNumber) {
      releaseTimeNs =
          schedule.selectReleaseTimeNs(
              proposal.decoder.proposeTimeNs(),
              commitTimeNs,
              Math.max(proposal.verifiedTimeNs, marketClock.getVerifiedTimeNs()),
              proposal.decoder.fullLength());
      TreeKeyEncoder key = proposals.removeFirst().encoder;
      key.logIndex(logIndex)
          .commitTimeNs(commitTimeNs)
          .unverifiedNs(verifiedClock.updateOmittedNs(commitTimeNs, 0))
          .clockBoundNs(marketClock.getBoundNs())
          .releaseTimeNs(releaseTimeNs)
          .maxLeadNs(schedule.getMaxLeadNs())
          .sendWindowNs(schedule.getSendWindowNs());
      children.broadcastMessage(key.buffer(), key.limit());
    } else {
      // A batch that was not proposed to this thread has no key, and relays fetch it.
      releaseTimeNs = schedule.selectReleaseTimeNs(commitTimeNs, commitTimeNs, commitTimeNs, 0);
    }
    // After the whole window, so that an acknowledgement does not precede anyone's feed.
    addPendingRelease(
        Math.max(releaseTimeNs, commitTimeNs) + schedule.getSendWindowNs(), batchNumber, hash);
  }

  int doWork() {
    if (isHoldOffPending && marketClock.isSynchronized()) {
      startHoldOff();
    }
    int workCount = advanceReleasePosition() + children.sendBacklogs();
    long nowNs = node.getMonotonicTimeNs();
    if (nowNs - nextTimerTimeNs >= 0) {
      nextTimerTimeNs = nowNs + ChildRelays.HEARTBEAT_INTERVAL_NS;
      runTimers(nowNs);
    }
    return workCount;
  }

  /**
   * Returns 0 while the release position is of another epoch than {@code currentEpoch}.
   * Thread-safe.
   */
  long getReleasedBatchNumber(long currentEpoch) {
    return epoch == currentEpoch ? releasedBatchNumber : 0;
  }

  /** Thread-safe. */
  ObservedCommit getObservedCommit() {
    return observedCommit;
  }

  /** Thread-safe. */
  ReleaseStatus getStatus() {
    return status;
  }

  /** Thread-safe. */
  List<NodeReport> getEdgeReports() {
    return edgeReports;
  }

  /** See {@link ForwarderMonitor#getChangeCount}. */
  long getTreeChangeCount() {
    return forwarders == null ? 0 : forwarders.getChangeCount();
  }

  /** See {@link ChildRelays#hasSubscriber}. */
  boolean hasSubscriber(String relayName) {
    return children.hasSubscriber(relayName);
  }

  private void runTimers(long nowNs) {
    children.runTimers(nowNs);
    if (forwarders != null) {
      forwarders.runTick(isLeading());
    }
    edgeReports = edges.updateReports(nowNs);
    TreeTiming timing = edges.combineTimings();
    schedule.setTiming(timing);
    status =
        new ReleaseStatus(
            releasedBatchNumber,
            edges.getEdgeCount(),
            schedule.getMinBatchIntervalNs(),
            timing,
            edges.listDrainedRelays(),
            edges.describeBottlenecks());
    if (!isLeading()) {
      return;
    }
    sendHeartbeat();
    if (heartbeatIndex % HEARTBEATS_PER_ZONE_UPDATE == 0) {
      var message = codec.startMessage(new ZoneDelaysEncoder());
      zoneDelays.encodeMedians(message.term(term).heartbeatIndex(++heartbeatIndex), nowNs);
      children.broadcastMessage(message.buffer(), message.limit());
    }
  }

  private void sendHeartbeat() {
    // After a pause of this thread, relays have released what is still pending here.
    long pendingTimeNs = pendingReleases.isEmpty() ? Long.MAX_VALUE : pendingReleases.peekLong();
    var heartbeat = codec.startMessage(new TreeHeartbeatEncoder());
    heartbeat
        .epoch(epoch)
        .term(term)
        .heartbeatIndex(++heartbeatIndex)
        .timeNs(Math.min(marketClock.getTimeNs(), pendingTimeNs))
        .releasedBatchNumber(publishedBatchNumber)
        .releasedHash(releasedHash)
        .leader(node.config().name())
        .excludedRelays(String.join(" ", status.excludedRelays()));
    children.broadcastMessage(heartbeat.buffer(), heartbeat.limit());
  }

  private void onReport(RelayReportDecoder report) {
    long nowNs = node.getMonotonicTimeNs();
    for (RelayReportDecoder.FirmsDecoder firm : FeedCodec.readField(report::firms)) {
      zoneDelays.recordDelay(firm.firmId(), FeedCodec.readField(firm::zone), firm.delayNs(), nowNs);
    }
    String relay = FeedCodec.readField(report::relay);
    String slowParent = FeedCodec.readField(report::slowParent);
    edges.recordReport(relay, slowParent, report, nowNs);
    if (forwarders != null) {
      forwarders.recordReport(
          relay,
          slowParent,
          report.slowParentStripeCount(),
          report.batchCount(),
          report.isWarmingUp() != 0);
    }
    ObservedCommit known = observedCommit;
    if (report.epoch() == logEpoch.getAsLong()
        && (known.epoch() != report.epoch() || report.observedCommitIndex() > known.index())) {
      observedCommit = new ObservedCommit(report.epoch(), report.observedCommitIndex());
    }
  }

  /**
   * Every committed batch of an earlier term was proposed before now, so none has a release time
   * later than {@code max_release_delay} from now. A replica can be elected before it has market
   * time, and its clock then shows the host's time, so the hold-off must not start earlier.
   */
  private void startHoldOff() {
    if (isHoldOffPending) {
      isHoldOffPending = false;
      long endNs = marketClock.getTimeNs() + node.settings().maxReleaseDelayNs();
      schedule.postponeUntil(endNs);
      addPendingRelease(
          endNs + 2 * marketClock.getTrackedBoundNs(), inheritedBatchNumber, inheritedHash);
    }
  }

  private void addPendingRelease(long timeNs, long batchNumber, long hash) {
    pendingReleases.addLong(timeNs);
    pendingReleases.addLong(batchNumber);
    pendingReleases.addLong(
        hash == pendingReleases.nullValue() ? ReleasePosition.UNKNOWN_HASH : hash);
  }

  private int advanceReleasePosition() {
    long timeNs = verifiedClock.pollTimeNs();
    if (pendingReleases.isEmpty()
        || timeNs - marketClock.getBoundNs() < pendingReleases.peekLong()) {
      return 0;
    }
    pendingReleases.pollLong();
    long dueBatchNumber = pendingReleases.pollLong();
    long dueHash = pendingReleases.pollLong();
    long batchNumber = Math.max(releasedBatchNumber, dueBatchNumber);
    releasedHash = batchNumber == dueBatchNumber ? dueHash : releasedHash;
    releasedBatchNumber = batchNumber;
    if (isLeading() && batchNumber >= inheritedBatchNumber) {
      boolean isFirst = publishedBatchNumber == FeedCodec.UNKNOWN_BATCH_NUMBER;
      publishedBatchNumber = batchNumber;
      if (isFirst) {
        // Relays may be waiting to fetch what the previous leader left without a key.
        sendHeartbeat();
      }
    }
    return 1;
  }
}
