package org.bilbrook.transport;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Applies an {@link IdlePolicy}: decides after each duty cycle whether to poll again or to block.
 *
 * <p>A polling thread yields between empty cycles, so that a runnable thread on the same core goes
 * first. The duration of that yield also shows whether the core is shared; while it is, the thread
 * blocks instead, because the scheduler favours a waking thread over one that has been polling.
 */
final class IdleController {
  static final long LONG_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(1);
  static final long SHORT_TIMEOUT_NS = TimeUnit.MICROSECONDS.toNanos(50);
  static final long POLLING_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(2);
  static final long CONTENDED_YIELD_NS = TimeUnit.MICROSECONDS.toNanos(200);
  static final long CONTENTION_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MIN_POLLING_CORE_COUNT = 8;

  private final IdlePolicy policy;
  private final NanoClock clock;
  private final Runnable yieldAction;
  private final boolean hasSpareCores;
  private long lastWorkTimeNs;
  private long lastContentionTimeNs;

  IdleController(IdlePolicy policy, NanoClock clock) {
    this(policy, clock, Thread::yield, Runtime.getRuntime().availableProcessors());
  }

  IdleController(IdlePolicy policy, NanoClock clock, Runnable yieldAction, int coreCount) {
    this.policy = policy;
    this.clock = clock;
    this.yieldAction = yieldAction;
    this.hasSpareCores = coreCount >= MIN_POLLING_CORE_COUNT;
    this.lastWorkTimeNs = clock.nanoTime();
    this.lastContentionTimeNs = lastWorkTimeNs - CONTENTION_BACKOFF_NS;
  }

  /** Returns how long the next poll may block; 0 means not at all. */
  long selectTimeoutNs(int workCount) {
    if (policy == IdlePolicy.BLOCKING) {
      return workCount > 0 ? 0 : LONG_TIMEOUT_NS;
    }
    long nowNs = clock.nanoTime();
    if (workCount > 0) {
      lastWorkTimeNs = nowNs;
      return 0;
    }
    if (!hasSpareCores || nowNs - lastWorkTimeNs > POLLING_PERIOD_NS) {
      return LONG_TIMEOUT_NS;
    }
    if (nowNs - lastContentionTimeNs < CONTENTION_BACKOFF_NS) {
      return SHORT_TIMEOUT_NS;
    }
    yieldAction.run();
    long resumeTimeNs = clock.nanoTime();
    if (resumeTimeNs - nowNs > CONTENDED_YIELD_NS) {
      lastContentionTimeNs = resumeTimeNs;
    }
    return 0;
  }
}
