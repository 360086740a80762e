package org.bilbrook.server.node.release;

import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayQueue;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.bilbrook.server.node.config.NodePorts;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.feed.FeedCodec;
import org.bilbrook.transport.feed.PooledQueue;

/**
 * The root of the relay tree, on a replica's release thread: encrypts proposed batches, sends each
 * key after its commit, and maintains the released watermark.
 */
final class ReleaseCoordinator {
  /** A ciphertext identifier is the term followed by this many bits of a counter. */
  private static final int COUNTER_BIT_COUNT = 40;

  private static final long NOT_LEADING = 0;

  private final TreeNode node;
  private final MarketClock marketClock;
  private final CiphertextFanout fanout;
  private final ChildRelays children;
  private final ReleaseSchedule schedule;
  private final BatchCipher cipher = new BatchCipher();
  private final ExpandableArrayBuffer ciphertext = new ExpandableArrayBuffer();
  private final FeedCodec codec = new FeedCodec();
  private final TreeKeyEncoder keyEncoder = new TreeKeyEncoder();
  private final PooledQueue<Proposal> proposals = new PooledQueue<>(Proposal::new);

  /** Pairs of a market time and the batch number that counts as released from then on. */
  private final LongArrayQueue pendingReleases = new LongArrayQueue();

  private long term = NOT_LEADING;
  private long lastCiphertextId;
  private long inheritedBatchNumber;
  private boolean isHoldOffPending;
  private long publishedBatchNumber = FeedCodec.UNKNOWN_BATCH_NUMBER;
  private long nextHeartbeatTimeNs;
  private volatile long releasedBatchNumber;
  private volatile long minBatchIntervalNs;
  private volatile ReleaseStatus status = new ReleaseStatus(0, 0, 0, TreeTiming.EMPTY);

  ReleaseCoordinator(TreeNode node) {
    this.node = node;
    marketClock = node.marketClock();
    NodePorts ports = node.config().ports();
    fanout = new CiphertextFanout(node, ports.getDistributionDataPort(), ports.getReplayPort());
    children = new ChildRelays(node, ports.getDistributionPort(), fanout);
    schedule = new ReleaseSchedule(node.settings());
    nextHeartbeatTimeNs = node.getMonotonicTimeNs();
  }

  void onLeadershipGained(long newTerm, long lastCommittedBatchNumber) {
    onLeadershipLost();
    term = newTerm;
    lastCiphertextId = newTerm << COUNTER_BIT_COUNT;
    inheritedBatchNumber = lastCommittedBatchNumber;
    isHoldOffPending = true;
    if (marketClock.isSynchronized()) {
      startHoldOff();
    }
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

  void onProposed(long batchNumber, long proposeTimeNs, byte[] batch, int length) {
    Proposal proposal = proposals.addLast();
    proposal.batchNumber = batchNumber;
    proposal.batchLength = length;
    proposal.ciphertextId = ++lastCiphertextId;
    proposal.proposeTimeNs = proposeTimeNs;
    proposal.shuffleSeed = node.random().nextLong();
    node.random().nextBytes(proposal.key);
    int ciphertextLength = length + BatchCipher.TAG_LENGTH;
    ciphertext.checkLimit(ciphertextLength);
    cipher.encryptBatch(proposal.key, batch, length, ciphertext.byteArray(), 0);
    cipher.computeDigest(ciphertext.byteArray(), ciphertextLength, proposal.digest);
    fanout.enqueueCiphertext(proposal.ciphertextId, ciphertext, 0, ciphertextLength);
  }

  void onCommitted(long batchNumber) {
    // The sequencer proposes only with a synchronized clock.
    startHoldOff();
    long commitTimeNs = marketClock.getTimeNs();
    Proposal proposal = proposals.peekFirst();
    boolean hasKey = proposal != null && proposal.batchNumber == batchNumber;
    // A batch that overflowed the queue to this thread has no key, and is replayed as late.
    long proposeTimeNs = proposal != null && hasKey ? proposal.proposeTimeNs : commitTimeNs;
    long releaseTimeNs =
        schedule.selectReleaseTimeNs(
            proposeTimeNs, commitTimeNs, proposal != null && hasKey ? proposal.batchLength : 0);
    if (hasKey) {
      sendKey(proposals.removeFirst(), commitTimeNs, releaseTimeNs);
    }
    // After the whole window, so that an acknowledgement does not precede anyone's feed.
    addPendingRelease(
        Math.max(releaseTimeNs, commitTimeNs) + schedule.getSendWindowNs(), batchNumber);
  }

  int doWork() {
    if (isHoldOffPending && marketClock.isSynchronized()) {
      startHoldOff();
    }
    int workCount = fanout.sendNext() + advanceWatermark();
    long nowNs = node.getMonotonicTimeNs();
    if (nowNs - nextHeartbeatTimeNs >= 0) {
      nextHeartbeatTimeNs = nowNs + ChildRelays.HEARTBEAT_INTERVAL_NS;
      children.sendHeartbeat(term, publishedBatchNumber, nowNs);
      fanout.closeExpired(nowNs);
      TreeTiming timing = children.combineTimings();
      schedule.setTiming(timing);
      minBatchIntervalNs = schedule.getMinBatchIntervalNs();
      status =
          new ReleaseStatus(
              releasedBatchNumber, children.getChildCount(), minBatchIntervalNs, timing);
    }
    return workCount;
  }

  /** Thread-safe. */
  long getReleasedBatchNumber() {
    return releasedBatchNumber;
  }

  /** Thread-safe. */
  long getMinBatchIntervalNs() {
    return minBatchIntervalNs;
  }

  /** Thread-safe. */
  ReleaseStatus getStatus() {
    return status;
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
      addPendingRelease(endNs + 2 * marketClock.getBoundNs(), inheritedBatchNumber);
    }
  }

  private void sendKey(Proposal proposal, long commitTimeNs, long releaseTimeNs) {
    codec
        .startMessage(keyEncoder)
        .term(term)
        .ciphertextId(proposal.ciphertextId)
        .batchNumber(proposal.batchNumber)
        .putKey(proposal.key, 0, proposal.key.length)
        .proposeTimeNs(proposal.proposeTimeNs)
        .commitTimeNs(commitTimeNs)
        .releaseTimeNs(releaseTimeNs)
        .sendWindowNs(schedule.getSendWindowNs())
        .shuffleSeed(proposal.shuffleSeed)
        .putDigest(proposal.digest, 0, proposal.digest.length);
    children.broadcastMessage(
        codec.getSendBuffer(), 0, FeedCodec.HEADER_LENGTH + keyEncoder.encodedLength());
  }

  private void addPendingRelease(long timeNs, long batchNumber) {
    pendingReleases.addLong(timeNs);
    pendingReleases.addLong(batchNumber);
  }

  private int advanceWatermark() {
    if (pendingReleases.isEmpty()
        || marketClock.getTimeNs() - marketClock.getBoundNs() < pendingReleases.peekLong()) {
      return 0;
    }
    pendingReleases.pollLong();
    long batchNumber = Math.max(releasedBatchNumber, pendingReleases.pollLong());
    releasedBatchNumber = batchNumber;
    if (term != NOT_LEADING && batchNumber >= inheritedBatchNumber) {
      if (publishedBatchNumber == FeedCodec.UNKNOWN_BATCH_NUMBER) {
        // Participants may be waiting to replay what the previous leader left without a key.
        nextHeartbeatTimeNs = node.getMonotonicTimeNs();
      }
      publishedBatchNumber = batchNumber;
    }
    return 1;
  }

  private static final class Proposal {
    final byte[] key = new byte[BatchCipher.KEY_LENGTH];
    final byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];
    long batchNumber;
    long ciphertextId;
    long proposeTimeNs;
    long shuffleSeed;
    int batchLength;
  }
}
