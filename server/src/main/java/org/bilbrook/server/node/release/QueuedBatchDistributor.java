package org.bilbrook.server.node.release;

import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.bilbrook.transport.StandbyAgent;
import org.jspecify.annotations.Nullable;

/**
 * Hands the sequencer's events to the release thread, which encrypts and sends. The sequencer's
 * thread pays for one copy of each batch and for no system call while the release thread polls.
 */
public final class QueuedBatchDistributor implements BatchDistributor {
  private static final int QUEUE_CAPACITY = 1 << 17;
  private static final int MAX_SPARE_EVENT_COUNT = 8;
  private static final long MAX_QUEUED_BATCH_BYTES = 64 << 20;

  /**
   * A batch makes two events. With one event per duty cycle, a thread that gets as many cycles as
   * the sequencer's would fall behind for good.
   */
  private static final int MAX_EVENTS_PER_CYCLE = 4;

  private enum EventType {
    LEADERSHIP_GAINED,
    LEADERSHIP_LOST,
    PROPOSED,
    COMMITTED
  }

  private static final class Event {
    final ExpandableArrayBuffer batch = new ExpandableArrayBuffer(0);
    EventType type = EventType.LEADERSHIP_LOST;
    long term;
    long batchNumber;
    long proposeTimeNs;
    int batchLength;
  }

  private final TreeNode node;
  private final ReleaseCoordinator coordinator;
  private final OneToOneConcurrentArrayQueue<Event> events =
      new OneToOneConcurrentArrayQueue<>(QUEUE_CAPACITY);
  private final OneToOneConcurrentArrayQueue<Event> spareEvents =
      new OneToOneConcurrentArrayQueue<>(MAX_SPARE_EVENT_COUNT);
  private final AtomicLong queuedBatchBytes = new AtomicLong();

  /** Listens for root relays on the network of {@code node}, which is the release thread's. */
  public QueuedBatchDistributor(TreeNode node) {
    this.node = node;
    coordinator = new ReleaseCoordinator(node);
  }

  /** Returns the agent that must run on the thread of the network given to the constructor. */
  public Agent createReleaseAgent() {
    return new StandbyAgent() {
      @Override
      public boolean isOnStandby() {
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

  @Override
  public void onLeadershipGained(long term, long lastCommittedBatchNumber) {
    Event event = claimEvent(EventType.LEADERSHIP_GAINED, lastCommittedBatchNumber);
    event.term = term;
    publishEvent(event);
  }

  @Override
  public void onLeadershipLost() {
    publishEvent(claimEvent(EventType.LEADERSHIP_LOST, 0));
  }

  @Override
  public void onProposed(long batchNumber, DirectBuffer buffer, int offset, int length) {
    if (queuedBatchBytes.get() > MAX_QUEUED_BATCH_BYTES) {
      return;
    }
    queuedBatchBytes.addAndGet(length);
    Event event = claimEvent(EventType.PROPOSED, batchNumber);
    event.proposeTimeNs = node.marketClock().getTimeNs();
    event.batch.putBytes(0, buffer, offset, length);
    event.batchLength = length;
    publishEvent(event);
  }

  @Override
  public void onCommitted(long batchNumber) {
    publishEvent(claimEvent(EventType.COMMITTED, batchNumber));
  }

  @Override
  public long getReleasedBatchNumber() {
    return coordinator.getReleasedBatchNumber();
  }

  @Override
  public long getMinBatchIntervalNs() {
    return coordinator.getMinBatchIntervalNs();
  }

  /** Does nothing: all periodic work is the release agent's. */
  @Override
  public int doWork() {
    return 0;
  }

  @Override
  public String roleName() {
    return "distributor";
  }

  private Event claimEvent(EventType type, long batchNumber) {
    Event spare = spareEvents.poll();
    Event event = spare == null ? new Event() : spare;
    event.type = type;
    event.batchNumber = batchNumber;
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
      case LEADERSHIP_GAINED -> coordinator.onLeadershipGained(event.term, event.batchNumber);
      case LEADERSHIP_LOST -> coordinator.onLeadershipLost();
      case PROPOSED -> {
        coordinator.onProposed(
            event.batchNumber, event.proposeTimeNs, event.batch.byteArray(), event.batchLength);
        queuedBatchBytes.addAndGet(-event.batchLength);
      }
      case COMMITTED -> coordinator.onCommitted(event.batchNumber);
    }
    spareEvents.offer(event);
    return 1;
  }
}
