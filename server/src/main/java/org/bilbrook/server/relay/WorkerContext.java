package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.MessageSeal;
import org.bilbrook.protocol.sbe.feed.CiphertextEncoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatEncoder;
import org.bilbrook.protocol.sbe.feed.KeyEncoder;
import org.bilbrook.protocol.sbe.feed.ProgressDecoder;
import org.bilbrook.protocol.sbe.feed.ServerStatusEncoder;
import org.bilbrook.protocol.sbe.feed.StandbyDecoder;
import org.bilbrook.server.node.release.ByteRateLimit;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.DurationHistogram;

/** What the sessions of one worker share. */
final class WorkerContext {
  /** A firm may run this far ahead of its rate, which covers the thread's timer resolution. */
  private static final long REPLAY_BURST_NS = TimeUnit.MILLISECONDS.toNanos(5);

  final TreeNode node;
  final RelayState state;
  final BatchFetcher fetcher;
  final CiphertextTagger tagger;
  final ResultCache results;
  final ParticipantMemory memory;
  final DeliveryRecorder recorder = new DeliveryRecorder();
  final FeedCodec codec = new FeedCodec();
  final KeyEncoder keyEncoder = new KeyEncoder();
  final HeartbeatEncoder heartbeatEncoder = new HeartbeatEncoder();
  final CiphertextEncoder ciphertextEncoder = new CiphertextEncoder();
  final ProgressDecoder progressDecoder = new ProgressDecoder();
  final ServerStatusEncoder statusEncoder = new ServerStatusEncoder();
  final StandbyDecoder standbyDecoder = new StandbyDecoder();
  final Probe probe = new Probe();
  final MessageSeal seal = new MessageSeal();

  final DurationHistogram spread = new DurationHistogram();
  final AtomicLong deliveryCount = new AtomicLong();
  final AtomicLong lateDeliveryCount = new AtomicLong();
  final AtomicLong replayedBatchCount = new AtomicLong();
  final AtomicLong missedReleaseCount = new AtomicLong();
  final AtomicLong lostParticipantCount = new AtomicLong();
  final AtomicLong disconnectCount = new AtomicLong();
  final AtomicLong refusedParticipantCount = new AtomicLong();

  private final Int2ObjectHashMap<ByteRateLimit> replayLimitsByFirmId = new Int2ObjectHashMap<>();

  WorkerContext(TreeNode node, RelayState state, BatchFetcher fetcher) {
    this.node = node;
    this.state = state;
    this.fetcher = fetcher;
    tagger = new CiphertextTagger(state);
    memory = new ParticipantMemory(node);
    results = new ResultCache(node.random());
  }

  /** Returns the limit that all of a firm's connections to this worker share. */
  ByteRateLimit getReplayLimit(int firmId) {
    return replayLimitsByFirmId.computeIfAbsent(
        firmId,
        _ ->
            new ByteRateLimit(
                node.settings().replayRateBytes(), REPLAY_BURST_NS, node.getMonotonicTimeNs()));
  }

  /**
   * Returns by how much keys are postponed, so that no error of this relay's clock within its bound
   * makes one early by more than a quarter of the spread target.
   */
  long getClockMarginNs() {
    return Math.max(0, node.marketClock().getBoundNs() - getClockLeadNs());
  }

  /** Returns the part of the clock's bound by which a key may be early despite the margin. */
  long getClockLeadNs() {
    MarketClock clock = node.marketClock();
    long toleranceNs = clock.isDoubtful() ? 0 : node.settings().spreadTargetNs() / 4;
    return Math.min(clock.getBoundNs(), toleranceNs);
  }
}
