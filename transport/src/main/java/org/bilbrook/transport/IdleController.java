package org.bilbrook.transport;

import java.util.concurrent.TimeUnit;

/**
 * Applies an {@link IdlePolicy}: decides after each duty cycle whether to poll again or to block.
 * The alternatives that were measured are in journal/transport.md.
 *
 * <p>A long gap between two empty cycles means that the thread was preempted. A thread that loses
 * much time that way shares its core, so it sleeps briefly between polls for a while: that leaves
 * the core to others, and the scheduler runs a waking thread sooner than one that used up its
 * slice.
 */
final class IdleController {
  static final long LONG_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1);
  static final long SHORT_TIMEOUT_NS = TimeUnit.MICROSECONDS.toNanos(50);
  static final long MAX_BLOCKING_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long SHARED_HOST_BLOCKING_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Divided by the core count, the timeout of a {@code LOW_LATENCY} loop on a shared host. */
  private static final long SHARED_HOST_TIMEOUT_PER_CORE_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int IDLE_TIME_PER_TIMEOUT = 8;

  /** Polling continues for this long after the last work. */
  static final long POLLING_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(10);

  static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_BACKOFF_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long MIN_PREEMPTION_NS = TimeUnit.MICROSECONDS.toNanos(500);

  // The core counts as shared after this many preemptions within one period.
  static final int MAX_PREEMPTION_COUNT = 4;
  private static final long PREEMPTION_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With fewer cores, even the short sleeps of a local cluster's threads would use them up. */
  private static final int MIN_POLLING_CORE_COUNT = 6;

  private final boolean hasSpareCores;
  private final boolean isHostShared;
  private final long longTimeoutNs;
  private long lastWorkTimeNs;
  private long lastCycleTimeNs;
  private boolean wasPolling;
  private long periodStartNs;
  private int preemptionCount;
  private long backoffNs;
  private long backoffEndNs;

  /**
   * {@code isHostShared} trades timer accuracy for fewer wake-ups; see
   * journal/small-host-restart.md.
   */
  IdleController(int coreCount, boolean isHostShared, long nowNs) {
    this.isHostShared = isHostShared;
    longTimeoutNs =
        isHostShared
            ? Math.max(LONG_TIMEOUT_NS, SHARED_HOST_TIMEOUT_PER_CORE_NS / coreCount)
            : LONG_TIMEOUT_NS;
    hasSpareCores = coreCount >= MIN_POLLING_CORE_COUNT;
    lastWorkTimeNs = nowNs;
    periodStartNs = nowNs;
    backoffEndNs = nowNs;
  }

  /**
   * Returns the next timeout under {@link IdlePolicy#BLOCKING}. Each expiry costs tens of
   * microseconds in a virtual machine, so the timeout grows while the thread has no work.
   */
  long selectBlockingTimeoutNs(int workCount, long nowNs) {
    wasPolling = false;
    if (workCount > 0) {
      lastWorkTimeNs = nowNs;
      return 0;
    }
    if (isHostShared) {
      return SHARED_HOST_BLOCKING_TIMEOUT_NS;
    }
    long minTimeoutNs = hasSpareCores ? LONG_TIMEOUT_NS : MAX_BLOCKING_TIMEOUT_NS / 2;
    long timeoutNs = (nowNs - lastWorkTimeNs) / IDLE_TIME_PER_TIMEOUT;
    return Math.max(minTimeoutNs, Math.min(MAX_BLOCKING_TIMEOUT_NS, timeoutNs));
  }

  /** Returns the next timeout under {@link IdlePolicy#LOW_LATENCY}; 0 means polling. */
  long selectTimeoutNs(int workCount, long nowNs) {
    if (workCount > 0) {
      lastWorkTimeNs = nowNs;
    } else if (wasPolling && nowNs - lastCycleTimeNs > MIN_PREEMPTION_NS) {
      recordPreemption(nowNs);
    }
    long timeoutNs = 0;
    if (workCount == 0 && (!hasSpareCores || nowNs - lastWorkTimeNs > POLLING_PERIOD_NS)) {
      timeoutNs = longTimeoutNs;
    } else if (workCount == 0 && nowNs - backoffEndNs < 0) {
      timeoutNs = SHORT_TIMEOUT_NS;
    }
    wasPolling = timeoutNs == 0;
    lastCycleTimeNs = nowNs;
    return timeoutNs;
  }

  /** Like {@link #selectTimeoutNs}, for a thread whose next timer is due in {@code delayNs}. */
  long selectScheduledTimeoutNs(int workCount, long delayNs, long nowNs) {
    if (selectTimeoutNs(workCount, nowNs) == 0) {
      return 0;
    }
    // A timeout below a millisecond does not end on input, so it is short while a reply is likely.
    boolean isReplyLikely = nowNs - lastWorkTimeNs < LONG_TIMEOUT_NS;
    long maxTimeoutNs =
        delayNs < LONG_TIMEOUT_NS && isReplyLikely ? SHORT_TIMEOUT_NS : longTimeoutNs;
    return Math.max(0, Math.min(delayNs, maxTimeoutNs));
  }

  long getLongTimeoutNs() {
    return longTimeoutNs;
  }

  private void recordPreemption(long nowNs) {
    if (nowNs - periodStartNs > PREEMPTION_PERIOD_NS) {
      periodStartNs = nowNs;
      preemptionCount = 0;
    }
    if (++preemptionCount == MAX_PREEMPTION_COUNT) {
      boolean isRepeated = nowNs - backoffEndNs < MAX_BACKOFF_NS;
      backoffNs =
          Math.max(MIN_BACKOFF_NS, isRepeated ? Math.min(MAX_BACKOFF_NS, 2 * backoffNs) : 0);
      backoffEndNs = nowNs + backoffNs;
      preemptionCount = 0;
    }
  }
}
