package org.bilbrook.server.replica;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogListener;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.ReplicatedLog;

/** The log of a warm-up: leads one term, commits at the next poll and stores nothing. */
public final class WarmUpLog implements ReplicatedLog {
  static final long TERM = 1;
  static final long EPOCH = 1;

  private final ArrayDeque<byte[]> entries = new ArrayDeque<>();
  private long commitIndex;
  private boolean isLeading;

  @Override
  public boolean append(long term, DirectBuffer buffer, int offset, int length) {
    byte[] entry = new byte[length];
    buffer.getBytes(offset, entry);
    return entries.add(entry);
  }

  @Override
  public int poll(LogListener listener) {
    if (!isLeading) {
      isLeading = true;
      listener.onLeadershipGained(TERM);
    }
    byte[] entry = entries.poll();
    if (entry == null) {
      return 0;
    }
    listener.onCommit(++commitIndex, TERM, new UnsafeBuffer(entry), 0, entry.length);
    return 1;
  }

  @Override
  public long getEpoch() {
    return EPOCH;
  }

  @Override
  public boolean isSpaceExhausted() {
    return false;
  }

  @Override
  public void reportObservedCommit(long index) {}

  @Override
  public LogStatus getStatus() {
    throw new UnsupportedOperationException("the warm-up log has no status");
  }

  @Override
  public LogReader openReader() {
    throw new UnsupportedOperationException("the warm-up log stores no entry");
  }
}
