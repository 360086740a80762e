package org.bilbrook.server.node.affinity;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.affinity.LinuxThreads.SchedulerTimes;
import org.jspecify.annotations.Nullable;

/** Decides from one thread's scheduler times whether it should have a CPU of its own. */
final class PinningPolicy {
  /** Below a full CPU, because a polling thread that is preempted starts to sleep. */
  private static final double MIN_BUSY_SHARE = 0.3;

  private static final double MAX_IDLE_SHARE = 0.15;

  /** A pinned thread that waits this much shares its CPU with a program that ignores claims. */
  private static final double MAX_WAIT_SHARE = 0.2;

  /** A pinned thread keeps its CPU through a failover, and through a burst of another program. */
  static final long RELEASE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(600);

  static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

  private @Nullable SchedulerTimes previousTimes;
  private long previousTimeNs;
  private long retryTimeNs;
  private long lastBusyTimeNs;
  private long lastUncontendedTimeNs;

  /** Ends a period, and returns whether the thread should be pinned in the next. */
  boolean shouldPin(boolean isPinned, SchedulerTimes times, long nowNs) {
    if (previousTimes == null) {
      previousTimes = times;
      retryTimeNs = nowNs;
    }
    double periodNs = (double) Math.max(1, nowNs - previousTimeNs);
    double waitShare = (times.waitNs() - previousTimes.waitNs()) / periodNs;
    double busyShare = (times.runNs() - previousTimes.runNs()) / periodNs + waitShare;
    previousTimes = times;
    previousTimeNs = nowNs;
    if (!isPinned || waitShare <= MAX_WAIT_SHARE) {
      lastUncontendedTimeNs = nowNs;
    } else if (nowNs - lastUncontendedTimeNs >= RELEASE_DELAY_NS) {
      retryTimeNs = nowNs + RETRY_DELAY_NS;
    }
    boolean isBusy = busyShare > (isPinned ? MAX_IDLE_SHARE : MIN_BUSY_SHARE);
    if (isBusy) {
      lastBusyTimeNs = nowNs;
    }
    return nowNs - retryTimeNs >= 0
        && (isBusy || (isPinned && nowNs - lastBusyTimeNs < RELEASE_DELAY_NS));
  }
}
