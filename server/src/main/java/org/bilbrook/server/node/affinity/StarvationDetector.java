package org.bilbrook.server.node.affinity;

import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.affinity.LinuxThreads.SchedulerTimes;

/**
 * Detects that the shared CPUs are far too few for a process's unpinned threads, as when a whole
 * cluster compiles its code under load. Pinning then costs more than it gains, because the pinned
 * threads stay slow until the compilers have run. See journal/recovery-load.md.
 */
final class StarvationDetector {
  static final long HOLD_TIME_NS = TimeUnit.SECONDS.toNanos(1);

  /** The mean number of threads that wait for a CPU. */
  private static final int MIN_WAITING_THREAD_COUNT = 2;

  /** One starting node stays below this ratio of waiting time to running time. */
  private static final int MIN_WAIT_PER_RUN = 4;

  private Map<Integer, SchedulerTimes> previousTimes = Map.of();
  private long previousTimeNs;
  private long starvedUntilNs;

  StarvationDetector(long nowNs) {
    previousTimeNs = nowNs;
    starvedUntilNs = nowNs;
  }

  /** Ends an interval, given the times of the unpinned threads by thread identifier. */
  void addSample(Map<Integer, SchedulerTimes> timesByThreadId, long nowNs) {
    long runNs = 0;
    long waitNs = 0;
    for (var entry : timesByThreadId.entrySet()) {
      SchedulerTimes previous = previousTimes.getOrDefault(entry.getKey(), entry.getValue());
      runNs += entry.getValue().runNs() - previous.runNs();
      waitNs += entry.getValue().waitNs() - previous.waitNs();
    }
    if (waitNs > MIN_WAITING_THREAD_COUNT * (nowNs - previousTimeNs)
        && waitNs > MIN_WAIT_PER_RUN * runNs) {
      starvedUntilNs = nowNs + HOLD_TIME_NS;
    }
    previousTimes = timesByThreadId;
    previousTimeNs = nowNs;
  }

  boolean isStarved(long nowNs) {
    return nowNs - starvedUntilNs < 0;
  }
}
