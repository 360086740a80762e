package org.bilbrook.tools.log;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogListener;
import org.bilbrook.log.ReplicatedLog;

/**
 * The open-loop load of {@link CommitBenchmark}. Latency runs from an entry's scheduled time to its
 * delivery on the leader. The measurement restarts, with a new warm-up, if the leader changes.
 */
final class CommitLoad implements LogListener {
  private static final long WARMUP_NS = TimeUnit.SECONDS.toNanos(4);

  private final Thread thread = Thread.currentThread();
  private final Histogram latenciesUs = new Histogram(3);
  private final UnsafeBuffer entry;
  private final long intervalNs;
  private final int durationSeconds;
  private long term;
  private long nextAppendNs;
  private long measurementStartNs;
  private long lastCommitNs;
  private long startAllocatedBytes;
  private long startCpuNs;

  CommitLoad(int entriesPerSecond, int entryLength, int durationSeconds) {
    byte[] content = new byte[entryLength];
    new Random(1).nextBytes(content);
    entry = new UnsafeBuffer(content);
    intervalNs = TimeUnit.SECONDS.toNanos(1) / entriesPerSecond;
    this.durationSeconds = durationSeconds;
  }

  void wakeUp() {
    LockSupport.unpark(thread);
  }

  /** Returns the result on the leader, and never returns on a follower. */
  String runUntilMeasured(ReplicatedLog log) {
    long durationNs = TimeUnit.SECONDS.toNanos(durationSeconds);
    while (term == 0 || System.nanoTime() - measurementStartNs < durationNs) {
      int eventCount = log.poll(this);
      if (term == 0 && eventCount == 0) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      } else if (term != 0 && System.nanoTime() >= nextAppendNs) {
        entry.putLong(0, nextAppendNs);
        if (log.append(term, entry, 0, entry.capacity())) {
          nextAppendNs += intervalNs;
        }
      }
    }
    double seconds = (lastCommitNs - measurementStartNs) / 1e9;
    return "term %d: %.0f MB/s, p50 %d p90 %d p99 %d p99.9 %d max %d us; leader: %.1f MB/s of garbage, %.2f cores besides the load"
        .formatted(
            term,
            latenciesUs.getTotalCount() * entry.capacity() / seconds / 1e6,
            latenciesUs.getValueAtPercentile(50),
            latenciesUs.getValueAtPercentile(90),
            latenciesUs.getValueAtPercentile(99),
            latenciesUs.getValueAtPercentile(99.9),
            latenciesUs.getMaxValue(),
            (getAllocatedBytes() - startAllocatedBytes) / seconds / 1e6,
            (getOtherThreadsCpuNs() - startCpuNs) / seconds / 1e9);
  }

  @Override
  public void onCommit(long index, long entryTerm, DirectBuffer buffer, int offset, int length) {
    long nowNs = System.nanoTime();
    if (entryTerm == term && nowNs >= measurementStartNs) {
      if (latenciesUs.getTotalCount() == 0) {
        startAllocatedBytes = getAllocatedBytes();
        startCpuNs = getOtherThreadsCpuNs();
      }
      latenciesUs.recordValue((nowNs - buffer.getLong(offset)) / 1000);
      lastCommitNs = nowNs;
    }
  }

  @Override
  public void onLeadershipGained(long newTerm) {
    // Loads the management classes before the measurement needs them.
    startAllocatedBytes = getAllocatedBytes();
    startCpuNs = getOtherThreadsCpuNs();
    term = newTerm;
    nextAppendNs = System.nanoTime();
    measurementStartNs = nextAppendNs + WARMUP_NS;
    latenciesUs.reset();
  }

  @Override
  public void onLeadershipLost() {
    term = 0;
  }

  @Override
  public byte[] createSnapshot() {
    return new byte[0];
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) {}

  private static long getAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getTotalThreadAllocatedBytes();
  }

  private static long getOtherThreadsCpuNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos()
        - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
