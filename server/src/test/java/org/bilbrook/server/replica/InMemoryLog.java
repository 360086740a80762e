package org.bilbrook.server.replica;

import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogListener;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.ReplicatedLog;

/** A log whose commits and leaderships the test controls. Entry i has the sparse index 10(i+1). */
final class InMemoryLog implements ReplicatedLog {
  private static final int INDEX_STEP = 10;

  final List<byte[]> committed = new ArrayList<>();
  final List<byte[]> uncommitted = new ArrayList<>();
  boolean isCommitting = true;
  boolean isSpaceExhausted;
  long epoch = 1;
  int firstRetainedEntry;
  boolean isBackfilling;

  /** The last entries, which are applied but not yet on the local disk. A marker precedes them. */
  int unreadableCount;

  boolean hasLostCommit;
  long observedIndex;
  long deliveredPosition;

  /** By term minus 1, the number of entries before it. */
  private final List<Integer> termStartCounts = new ArrayList<>();

  private int deliveredCount;
  private long term;
  private boolean isRestored;
  private boolean isLeadershipDue;

  /** Loses the uncommitted entries, and replays from {@code firstEntry} to the next listener. */
  long startTerm(int firstEntry) {
    uncommitted.clear();
    deliveredCount = firstEntry;
    isLeadershipDue = true;
    termStartCounts.add(committed.size());
    return ++term;
  }

  int getDeliveredCount() {
    return deliveredCount;
  }

  @Override
  public boolean append(long term, DirectBuffer buffer, int offset, int length) {
    byte[] entry = new byte[length];
    buffer.getBytes(offset, entry);
    return uncommitted.add(entry);
  }

  @Override
  public int poll(LogListener listener) {
    if (isCommitting && !uncommitted.isEmpty()) {
      committed.add(uncommitted.removeFirst());
    }
    int eventCount = committed.size() - deliveredCount;
    while (deliveredCount < committed.size()) {
      byte[] entry = committed.get(deliveredCount++);
      listener.onCommit(
          (long) deliveredCount * INDEX_STEP, term, new UnsafeBuffer(entry), 0, entry.length);
    }
    if (isLeadershipDue) {
      isLeadershipDue = false;
      listener.onLeadershipGained(term);
    }
    return eventCount;
  }

  @Override
  public long getEndPosition(long term) {
    return (committed.size() + uncommitted.size() + 1L) * INDEX_STEP;
  }

  @Override
  public long getDeliveredPosition() {
    return deliveredPosition;
  }

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public boolean isFirstEpoch() {
    return !isRestored;
  }

  /** Keeps only the first {@code entryCount} entries, in a new epoch. */
  void restoreEntries(int entryCount) {
    committed.subList(entryCount, committed.size()).clear();
    isRestored = true;
    epoch++;
  }

  @Override
  public boolean isSpaceExhausted() {
    return isSpaceExhausted;
  }

  @Override
  public void reportObservedCommit(long index) {
    observedIndex = Math.max(observedIndex, index);
  }

  @Override
  public void reportLostCommit(long epoch) {
    hasLostCommit = true;
  }

  @Override
  public LogStatus getStatus() {
    throw new UnsupportedOperationException("the sequencer does not read the status");
  }

  @Override
  public LogReader openReader() {
    return new LogReader() {
      private int entryNumber;

      @Override
      public long getFirstIndex() {
        return (firstRetainedEntry + 1L) * INDEX_STEP;
      }

      @Override
      public long getLastIndex() {
        return (long) (committed.size() - unreadableCount) * INDEX_STEP
            + (unreadableCount > 0 ? INDEX_STEP - 1 : 0);
      }

      @Override
      public boolean isBackfilling() {
        return isBackfilling;
      }

      @Override
      public boolean readEntry(long index) {
        entryNumber = (int) Math.ceilDiv(Math.max(index, getFirstIndex()), INDEX_STEP) - 1;
        return entryNumber < committed.size() - unreadableCount;
      }

      @Override
      public long getEntryIndex() {
        return (entryNumber + 1L) * INDEX_STEP;
      }

      @Override
      public long getEntryTerm() {
        int entryTerm = termStartCounts.size();
        while (entryTerm > 0 && termStartCounts.get(entryTerm - 1) > entryNumber) {
          entryTerm--;
        }
        return entryTerm;
      }

      @Override
      public DirectBuffer getEntry() {
        return new UnsafeBuffer(committed.get(entryNumber));
      }

      @Override
      public void close() {}
    };
  }
}
