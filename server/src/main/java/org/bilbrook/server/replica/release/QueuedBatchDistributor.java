package org.bilbrook.server.replica.release;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.node.release.FetchServer;
import org.bilbrook.server.node.release.ReleasePosition;
import org.bilbrook.server.node.release.TopicStarts;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.PassiveAgent;
import org.jspecify.annotations.Nullable;

/**
 * Hands the sequencer's events to the release thread, which encrypts and sends. The sequencer's
 * thread pays for one copy of each batch and for no system call while the release thread polls.
 */
public final class QueuedBatchDistributor implements BatchDistributor {
  private static final int QUEUE_CAPACITY = 1 << 17;
  private static final long MAX_QUEUED_BATCH_BYTES = 64 << 20;

  /**
   * A batch makes two events. With one event per duty cycle, a thread that gets as many cycles as
   * the sequencer's would fall behind permanently.
   */
  private static final int MAX_EVENTS_PER_CYCLE = 4;

  private enum EventType {
    LEADERSHIP_GAINED,
    LEADERSHIP_LOST,
    PROPOSED,
    COMMITTED
  }

  private static final class Event {
    @Nullable ExpandableArrayBuffer batch;
    EventType type = EventType.LEADERSHIP_LOST;
    long epoch;
    long term;
    long logIndex;
    long batchNumber;
    long hash;
    long proposeTimeNs;
    int batchLength;
    int privateLength;
  }

  private final TreeNode node;
  private final ReleaseCoordinator coordinator;
  private final OneToOneConcurrentArrayQueue<Event> events =
      new OneToOneConcurrentArrayQueue<>(QUEUE_CAPACITY);
  private final BatchBufferPool buffers = new BatchBufferPool();
  private final AtomicLong queuedBatchBytes = new AtomicLong();

  private final LongConsumer onCommitObserved;
  private ReleaseCoordinator.@Nullable ObservedCommit reportedCommit;
  private long committedBatchNumber;
  private long committedHash;
  private volatile long epoch;
  private volatile TopicStarts.Index topicIndex = (_, _) -> null;

  /**
   * Listens for root relays on the network of {@code node}, which is the release thread's.
   *
   * @param onCommitObserved gets, on the sequencer's thread, the log index that a relay has seen
   *     committed
   */
  public QueuedBatchDistributor(TreeNode node, LongConsumer onCommitObserved) {
    this.node = node;
    this.onCommitObserved = onCommitObserved;
    coordinator = new ReleaseCoordinator(node, () -> epoch);
  }

  /**
   * Returns the agent that serves {@code archive} to relays, on the thread of {@code fetchNode}.
   *
   * @param logTerm the highest term that this replica knows
   */
  public FetchServer createFetchAgent(
      TreeNode fetchNode, BatchArchive archive, LongSupplier logTerm) {
    return new FetchServer(
        fetchNode,
        fetchNode.config().ports().getReplayPort(),
        new ArchiveBatchSource(
            archive,
            () -> epoch,
            logTerm,
            () -> topicIndex,
            fetchNode.random(),
            fetchNode.tlsMaterial()));
  }

  /** Returns the agent that must run on the thread of the network given to the constructor. */
  public Agent createReleaseAgent() {
    return new PassiveAgent() {
      @Override
      public boolean isPassive() {
        return !coordinator.isLeading();
      }

      @Override
      public int doWork() {
        int eventCount = 0;
        while (eventCount < MAX_EVENTS_PER_CYCLE && dispatchEvent(events.poll()) > 0) {
          eventCount++;
        }
        return eventCount + coordinator.doWork();
      }

      @Override
      public String roleName() {
        return "release";
      }
    };
  }

  /** Thread-safe. */
  public ReleaseStatus getStatus() {
    return coordinator.getStatus();
  }

  /** Returns how often this replica has moved or returned an edge's children. Thread-safe. */
  public long getTreeChangeCount() {
    return coordinator.getTreeChangeCount();
  }

  /** Thread-safe. */
  boolean hasSubscriber(String relayName) {
    return coordinator.hasSubscriber(relayName);
  }

  @Override
  public void onLeadershipGained(long term, long lastCommittedBatchNumber) {
    Event event = claimEvent(EventType.LEADERSHIP_GAINED, lastCommittedBatchNumber);
    event.epoch = epoch;
    event.term = term;
    publishEvent(event);
  }

  @Override
  public void setEpoch(long epoch) {
    this.epoch = epoch;
  }

  /** Returns the epoch that other nodes and firms see, or 0 if it is not known yet. */
  long getEpoch() {
    return epoch;
  }

  @Override
  public void setTopicIndex(TopicStarts.Index index) {
    topicIndex = index;
  }

  @Override
  public void setCommittedHash(long batchNumber, long hash) {
    committedBatchNumber = batchNumber;
    committedHash = hash;
  }

  @Override
  public void onLeadershipLost() {
    publishEvent(claimEvent(EventType.LEADERSHIP_LOST, 0));
  }

  @Override
  public boolean hasCapacity() {
    return queuedBatchBytes.get() <= MAX_QUEUED_BATCH_BYTES;
  }

  @Override
  public void onProposed(
      long batchNumber, DirectBuffer buffer, int offset, int length, DirectBuffer privateResults) {
    Event event = claimEvent(EventType.PROPOSED, batchNumber);
    event.proposeTimeNs = node.marketClock().getTimeNs();
    event.batchLength = length;
    event.privateLength = privateResults.capacity();
    ExpandableArrayBuffer batch = buffers.acquireBuffer();
    batch.checkLimit(length + event.privateLength);
    batch.putBytes(0, buffer, offset, length);
    batch.putBytes(length, privateResults, 0, event.privateLength);
    event.batch = batch;
    queuedBatchBytes.addAndGet(batch.capacity());
    publishEvent(event);
  }

  @Override
  public void onCommitted(long batchNumber, long logIndex) {
    Event event = claimEvent(EventType.COMMITTED, batchNumber);
    event.logIndex = logIndex;
    publishEvent(event);
  }

  @Override
  public long getReleasedBatchNumber() {
    return coordinator.getReleasedBatchNumber(epoch);
  }

  @Override
  public boolean isFeedReachable() {
    return coordinator.getStatus().edgeCount() > 0;
  }

  @Override
  public List<NodeReport> getEdgeReports() {
    return coordinator.getEdgeReports();
  }

  @Override
  public long getMinBatchIntervalNs() {
    return coordinator.getStatus().minBatchIntervalNs();
  }

  /** Passes the relays' observed commit to the log. */
  @Override
  public int doWork() {
    ReleaseCoordinator.ObservedCommit commit = coordinator.getObservedCommit();
    if (commit.epoch() == epoch && commit.index() > 0 && !commit.equals(reportedCommit)) {
      reportedCommit = commit;
      onCommitObserved.accept(commit.index());
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "distributor";
  }

  private Event claimEvent(EventType type, long batchNumber) {
    var event = new Event();
    event.type = type;
    event.batchNumber = batchNumber;
    event.hash = batchNumber == committedBatchNumber ? committedHash : ReleasePosition.UNKNOWN_HASH;
    return event;
  }

  private void publishEvent(Event event) {
    if (!events.offer(event)) {
      throw new IllegalStateException(
          "the release thread has not taken any of the last " + QUEUE_CAPACITY + " events");
    }
    node.network().wakeup();
  }

  private int dispatchEvent(@Nullable Event event) {
    if (event == null) {
      return 0;
    }
    switch (event.type) {
      case LEADERSHIP_GAINED ->
          coordinator.onLeadershipGained(event.epoch, event.term, event.batchNumber, event.hash);
      case LEADERSHIP_LOST -> coordinator.onLeadershipLost();
      case PROPOSED -> {
        ExpandableArrayBuffer batch = Objects.requireNonNull(event.batch);
        int capacity = batch.capacity();
        coordinator.onProposed(event.proposeTimeNs, batch, event.batchLength, event.privateLength);
        queuedBatchBytes.addAndGet(-capacity);
        buffers.releaseBuffer(batch);
      }
      case COMMITTED -> coordinator.onCommitted(event.batchNumber, event.hash, event.logIndex);
    }
    return 1;
  }
}
