package org.bilbrook.log.storage;

import java.util.concurrent.atomic.AtomicLong;
import org.bilbrook.log.LogListener;
import org.jspecify.annotations.Nullable;

/**
 * Turns the committed records of the tail into listener events, on the application's thread and
 * without copying them, and takes a snapshot before the first record of each segment.
 */
public final class LogDelivery {
  private static final int MAX_EVENTS_PER_POLL = 16;

  private final LogTail tail;
  private final SnapshotWriter snapshotWriter;
  private final RecordView view;
  private final AtomicLong pollCount = new AtomicLong();

  private volatile long deliveredPosition;
  private volatile Epoch epoch = Epoch.NONE;
  private long deliveredSegmentNumber;
  private long deliveredTerm;
  private @Nullable LoggedConfiguration deliveredConfiguration;
  private long announcedTerm;

  public LogDelivery(LogTail tail, SnapshotWriter snapshotWriter) {
    this.tail = tail;
    this.snapshotWriter = snapshotWriter;
    view = tail.createView();
  }

  /** Returns the boundary up to which records were delivered. Thread-safe. */
  public long getDeliveredPosition() {
    return deliveredPosition;
  }

  /** Returns the number of polls, by which another thread detects a hung application. */
  public long getPollCount() {
    return pollCount.getOpaque();
  }

  /** Thread-safe. */
  public Epoch getEpoch() {
    return epoch;
  }

  /** Nothing is delivered before {@code epoch} is committed. Thread-safe. */
  public void setEpoch(Epoch epoch) {
    this.epoch = epoch;
  }

  /** Replaces the tail's records with a leader's snapshot, between two polls. */
  public synchronized void installSnapshot(Snapshot snapshot) {
    tail.installSnapshot(snapshot);
  }

  /**
   * Stores a leader's snapshot of records that are committed in the tail. The delivery then skips
   * those that it has not reached. Thread-safe, and never waits for a poll.
   */
  public void adoptSnapshot(Snapshot snapshot) {
    snapshotWriter.submitSnapshot(
        snapshot.withFirstStaleSegmentNumber(snapshot.getSegmentNumber()));
  }

  /** Delivers a bounded number of events, and returns how many. */
  public int poll(LogListener listener) {
    pollCount.setOpaque(pollCount.getPlain() + 1);
    return (deliveredPosition < tail.getCommitPosition() && epoch.isCommitted())
            || hasLostLeadership()
        ? deliverEvents(listener)
        : 0;
  }

  private synchronized int deliverEvents(LogListener listener) {
    // Read first, so that the end of a leadership is seen before any commit of a later term.
    long commitPosition = tail.getCommitPosition();
    Snapshot snapshot = tail.getSnapshot();
    int eventCount = 0;
    if (hasLostLeadership()) {
      announcedTerm = 0;
      listener.onLeadershipLost();
      eventCount++;
    }
    if (deliveredPosition < snapshot.getEndPosition()) {
      listener.restoreSnapshot(snapshot.getState());
      deliveredSegmentNumber = snapshot.getSegmentNumber();
      deliveredTerm = snapshot.getLastRecord().term();
      deliveredConfiguration = snapshot.getLastRecord().configuration();
      deliveredPosition = snapshot.getEndPosition();
      eventCount++;
    }
    while (deliveredPosition < commitPosition
        && eventCount < MAX_EVENTS_PER_POLL
        && tryDeliverNextRecord(listener)) {
      eventCount++;
    }
    return eventCount;
  }

  /** Returns false if an adopted snapshot covers the record, which may then have left the tail. */
  private boolean tryDeliverNextRecord(LogListener listener) {
    Snapshot snapshot = tail.pinSnapshot();
    try {
      if (deliveredPosition < snapshot.getEndPosition()) {
        return false;
      }
      long snapshotPosition = snapshot.getSegmentNumber() * tail.getSegmentLength();
      deliverRecord(
          listener, tail.moveToRecordAfter(Math.max(deliveredPosition, snapshotPosition), view));
      return true;
    } finally {
      tail.unpinSnapshot();
    }
  }

  private void deliverRecord(LogListener listener, RecordView record) {
    long position = record.getPosition();
    long term = record.getTerm();
    long endPosition = record.getEndPosition();
    long segmentNumber = position / tail.getSegmentLength();
    if (segmentNumber > deliveredSegmentNumber) {
      deliveredSegmentNumber = segmentNumber;
      var lastRecord =
          new Snapshot.LastRecord(
              record.getLogId(),
              deliveredTerm,
              record.getPreviousPosition(),
              deliveredPosition,
              record.getPreviousChecksum(),
              deliveredConfiguration);
      snapshotWriter.submitSnapshot(
          new Snapshot(segmentNumber, segmentNumber, lastRecord, listener.createSnapshot()));
    }
    if (record.isEntry()) {
      listener.onCommit(
          position, term, record.getBuffer(), record.getPayloadOffset(), record.getPayloadLength());
    } else if (term != announcedTerm && term == tail.getWritableTerm()) {
      announcedTerm = term;
      listener.onLeadershipGained(term);
    }
    deliveredTerm = term;
    if (record.isConfiguration()) {
      deliveredConfiguration = record.readConfiguration();
    }
    deliveredPosition = endPosition;
  }

  private boolean hasLostLeadership() {
    return announcedTerm != 0 && announcedTerm != tail.getWritableTerm();
  }
}
