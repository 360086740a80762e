package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A worker's part of the market's frame interval controller. It scales the interval in force by the
 * worker's load, and the leader makes the largest result the next interval. See
 * journal/frame-interval.md.
 */
final class FrameIntervalController {
  /** Above this, frames queue behind each other for longer than a shorter interval saves. */
  static final double TARGET_UTILIZATION = 0.8;

  /** The share of the time for which several firms may be late together. */
  private static final double TARGET_LATENESS_SHARE = 0.05;

  /** Lateness that remains at this multiple of {@code frame_interval} is not caused by frames. */
  private static final int MAX_LATENESS_STRETCH = 4;

  /** Behind such a backlog a short interval gains nothing, and fewer runs speed up the leader. */
  private static final long TARGET_BACKLOG_AGE_NS = MILLISECONDS.toNanos(100);

  /** Frames that wait in the sockets for this many intervals are more than the worker can use. */
  private static final double TARGET_READ_DELAY_IN_INTERVALS = 2;

  /** Below this share of {@code max_frames_per_second}, frames are not the cause of any load. */
  private static final double MIN_FRAME_RATE_SHARE = 0.25;

  /** The largest of several noisy loads is biased upward, so each is first averaged this long. */
  private static final double SMOOTHING_PERIOD_COUNT = 16;

  private static final double MAX_LOAD = 3;
  private static final double GAIN = 0.06;

  /** The poll and the read that precede the receive time of a duty cycle's first message. */
  private static final long READ_COST_NS = MICROSECONDS.toNanos(5);

  /**
   * A worker that reads nothing for this many frame gaps, and at least {@link #MIN_STALL_NS}, is
   * presumed to wait for a CPU. That is no spare capacity. See journal/overload-feedback.md.
   */
  private static final double MIN_STALL_IN_FRAME_GAPS = 4;

  private static final long MIN_STALL_NS = MILLISECONDS.toNanos(2);

  /** A short lull must not look like spare capacity. */
  private static final double CAPACITY_PERIOD_COUNT = 64;

  private final IngressSettings settings;
  private long requiredIntervalNs;
  private double utilization;
  private double latenessShare;
  private double readLoad;
  private double minUtilization;
  private boolean isBusy;
  private long busyStartNs;
  private long cycleEndNs;
  private long busyNs;
  private long stalledNs;
  private long maxIdleNs = Long.MAX_VALUE;
  private long periodStartNs;

  FrameIntervalController(IngressSettings settings, long nowNs) {
    this.settings = settings;
    requiredIntervalNs = settings.frameIntervalNs();
    cycleEndNs = nowNs;
    periodStartNs = nowNs;
  }

  /** Counts the rest of the duty cycle, from the read of its first message, as busy. */
  void recordMessage(long receiveTimeNs) {
    if (!isBusy) {
      isBusy = true;
      busyStartNs = receiveTimeNs - Math.clamp(receiveTimeNs - cycleEndNs, 0, READ_COST_NS);
    }
  }

  void recordCycleEnd(long nowNs) {
    busyNs += isBusy ? nowNs - busyStartNs : 0;
    stalledNs += Math.max(0, Math.max(0, (isBusy ? busyStartNs : nowNs) - cycleEndNs) - maxIdleNs);
    isBusy = false;
    cycleEndNs = nowNs;
  }

  /** Records, once in each period, for how long a frame may have waited in its socket. */
  void recordReadDelay(long delayNs, long intervalNs) {
    double load = Math.min(2 * MAX_LOAD, delayNs / (TARGET_READ_DELAY_IN_INTERVALS * intervalNs));
    readLoad += (load - readLoad) / SMOOTHING_PERIOD_COUNT;
  }

  long getRequiredIntervalNs() {
    return requiredIntervalNs;
  }

  /** Returns the share of time that is not spare, even at the longest frame interval. */
  double getMinUtilization() {
    return minUtilization;
  }

  /**
   * Derives the required interval from the period since the last call.
   *
   * @param framesPerSecond what the worker's gateways are asked for at {@code intervalNs}
   * @param sharedLatenessNs time in the period during which several firms were late together
   */
  void endPeriod(
      long intervalNs,
      double framesPerSecond,
      long backlogAgeNs,
      long sharedLatenessNs,
      long nowNs) {
    double periodNs = (double) Math.max(1, nowNs - periodStartNs);
    utilization += (busyNs / periodNs - utilization) / SMOOTHING_PERIOD_COUNT;
    latenessShare +=
        (Math.min(1, sharedLatenessNs / periodNs) - latenessShare) / SMOOTHING_PERIOD_COUNT;
    double load = framesPerSecond / settings.maxFramesPerSecond();
    double maxStretch =
        Math.min(
            load / MIN_FRAME_RATE_SHARE,
            (double) FramePacer.MAX_HEARTBEAT_INTERVAL_NS / intervalNs);
    double usedShare = (busyNs / Math.max(1, maxStretch) + stalledNs) / periodNs;
    minUtilization += (usedShare - minUtilization) / CAPACITY_PERIOD_COUNT;
    maxIdleNs = Math.max(MIN_STALL_NS, (long) (MIN_STALL_IN_FRAME_GAPS * 1e9 / framesPerSecond));
    stalledNs = 0;
    if (load > MIN_FRAME_RATE_SHARE) {
      load = Math.max(load, utilization / TARGET_UTILIZATION);
      if (intervalNs < MAX_LATENESS_STRETCH * settings.frameIntervalNs()) {
        load = Math.max(load, latenessShare / TARGET_LATENESS_SHARE);
      }
      load = Math.max(load, (double) backlogAgeNs / TARGET_BACKLOG_AGE_NS);
    }
    load = Math.max(load, readLoad);
    requiredIntervalNs =
        Math.clamp(
            (long) (intervalNs * (1 + GAIN * (Math.min(load, MAX_LOAD) - 1))),
            settings.frameIntervalNs(),
            FramePacer.MAX_HEARTBEAT_INTERVAL_NS);
    busyNs = 0;
    periodStartNs = nowNs;
  }
}
