package org.bilbrook.server.simulation;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogListener;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;

/**
 * Sits between a replica's log and its sequencer. It reports every real commit to an observer, and
 * plants the bugs that falsify what the sequencer learns from the log.
 */
final class ObservedLog implements ReplicatedLog, LogListener {
  private static final long NOT_LEADING = 0;

  private final ReplicatedLog log;
  private final Consumer<BatchView> batchObserver;
  private final PlantedBug bug;
  private final boolean haltsAfterRestore;
  private final Queue<byte[]> uncommittedEntries = new ArrayDeque<>();
  private LogListener sequencer;
  private long leaderTerm = NOT_LEADING;
  private long commitIndex;

  ObservedLog(
      ReplicatedLog log,
      Consumer<BatchView> batchObserver,
      PlantedBug bug,
      boolean haltsAfterRestore) {
    this.log = log;
    this.batchObserver = batchObserver;
    this.bug = bug;
    this.haltsAfterRestore = haltsAfterRestore;
  }

  @Override
  public boolean isFirstEpoch() {
    return !haltsAfterRestore || log.isFirstEpoch();
  }

  @Override
  public boolean append(long term, DirectBuffer buffer, int offset, int length) {
    boolean isAccepted = log.append(term, buffer, offset, length);
    if (isAccepted && bug == PlantedBug.ACKNOWLEDGE_BEFORE_COMMIT) {
      byte[] entry = new byte[length];
      buffer.getBytes(offset, entry);
      uncommittedEntries.add(entry);
    }
    return isAccepted;
  }

  @Override
  public int poll(LogListener listener) {
    sequencer = listener;
    while (!uncommittedEntries.isEmpty()) {
      byte[] entry = uncommittedEntries.remove();
      sequencer.onCommit(commitIndex, leaderTerm, new UnsafeBuffer(entry), 0, entry.length);
    }
    return log.poll(this);
  }

  @Override
  public long getEndPosition(long term) {
    return log.getEndPosition(term);
  }

  @Override
  public long getDeliveredPosition() {
    return log.getDeliveredPosition();
  }

  @Override
  public long getEpoch() {
    return log.getEpoch();
  }

  @Override
  public boolean isEpochDerived() {
    return log.isEpochDerived();
  }

  @Override
  public boolean isSpaceExhausted() {
    return log.isSpaceExhausted();
  }

  @Override
  public void reportObservedCommit(long index) {
    log.reportObservedCommit(index);
  }

  @Override
  public void reportLostCommit(long epoch) {
    log.reportLostCommit(epoch);
  }

  @Override
  public boolean isCommitLost() {
    return log.isCommitLost();
  }

  @Override
  public LogStatus getStatus() {
    return log.getStatus();
  }

  @Override
  public LogReader openReader() {
    return log.openReader();
  }

  @Override
  public void onCommit(long index, long term, DirectBuffer buffer, int offset, int length) {
    commitIndex = index;
    EntryView entry = new EntryView().wrap(buffer, offset, length);
    if (entry.hasBatch()) {
      batchObserver.accept(entry.getBatch());
    }
    if (bug == PlantedBug.NO_DEDUPLICATION && isTakingOver()) {
      deliverWithoutOutcomes(index, term, entry, offset);
    } else if (bug != PlantedBug.ACKNOWLEDGE_BEFORE_COMMIT || term != leaderTerm) {
      sequencer.onCommit(index, term, buffer, offset, length);
    }
  }

  @Override
  public void onLeadershipGained(long term) {
    leaderTerm = term;
    sequencer.onLeadershipGained(term);
  }

  @Override
  public void onLeadershipLost() {
    leaderTerm = NOT_LEADING;
    sequencer.onLeadershipLost();
  }

  @Override
  public byte[] createSnapshot() {
    return sequencer.createSnapshot();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {
    sequencer.restoreSnapshot(snapshot);
  }

  private boolean isTakingOver() {
    return leaderTerm == NOT_LEADING && log.getStatus().role() == LogStatus.Role.LEADER;
  }

  private void deliverWithoutOutcomes(long index, long term, EntryView entry, int offset) {
    var copy = new ExpandableArrayBuffer();
    int controlOffset = entry.getOutcomesOffset() - offset;
    copy.putBytes(0, entry.getBuffer(), offset, controlOffset);
    copy.putBytes(
        controlOffset, entry.getBuffer(), entry.getControlOffset(), entry.getControlLength());
    EntryView.writeHeader(
        copy,
        entry.getBatchNumber(),
        entry.getFirstSequence(),
        entry.getHorizonNs(),
        entry.hasBatch() ? entry.getBatch().getLength() : 0,
        0,
        entry.getControlLength());
    sequencer.onCommit(index, term, copy, 0, controlOffset + entry.getControlLength());
  }
}
