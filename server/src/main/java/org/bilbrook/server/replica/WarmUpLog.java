package org.bilbrook.server.replica;

import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.log.LogListener;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.ReplicatedLog;
import org.bilbrook.server.node.release.ImmediateDistributor;
import org.bilbrook.server.node.time.MarketClock;

/** The log of a warm-up: leads one term, commits at the next poll and stores nothing. */
public final class WarmUpLog implements ReplicatedLog {
  static final long TERM = 1;
  static final long EPOCH = 1;

  private final ExpandableArrayBuffer entry = new ExpandableArrayBuffer();
  private int entryLength;
  private long commitIndex;
  private boolean isLeading;

  /** Returns a sequencer on such a log, which releases each batch at once and builds no model. */
  public static Sequencer createSequencer(
      MarketClock marketClock, NanoClock monotonicClock, RandomGenerator random) {
    return new Sequencer(
        new Sequencer.Services(
            SequencerSettings.DEFAULTS,
            new WarmUpLog(),
            new ImmediateDistributor(),
            marketClock,
            monotonicClock,
            _ -> {},
            random));
  }

  @Override
  public boolean append(long term, DirectBuffer buffer, int offset, int length) {
    if (entryLength > 0) {
      return false;
    }
    entry.putBytes(0, buffer, offset, length);
    entryLength = length;
    return true;
  }

  @Override
  public int poll(LogListener listener) {
    if (!isLeading) {
      isLeading = true;
      listener.onLeadershipGained(TERM);
    }
    if (entryLength == 0) {
      return 0;
    }
    listener.onCommit(++commitIndex, TERM, entry, 0, entryLength);
    entryLength = 0;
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
