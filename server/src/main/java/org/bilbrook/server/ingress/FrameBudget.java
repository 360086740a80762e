package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Finds the frame rate that a worker, and the paths to it, can carry without queueing. See
 * journal/frame-interval.md.
 */
final class FrameBudget {
  /** Above this, frames queue behind each other for longer than a shorter interval saves. */
  static final double TARGET_UTILIZATION = 0.65;

  /** The poll and the read that precede the receive time of a duty cycle's first message. */
  private static final long READ_COST_NS = MICROSECONDS.toNanos(5);

  /** Work for each order does not shrink with the frame rate, so the stretch is limited. */
  private static final double MAX_STRETCH = 2.5;

  private static final double STRETCH_GAIN = 0.3;

  /** Behind such a backlog a short interval gains nothing, and fewer runs speed up the leader. */
  private static final long MAX_BACKLOG_AGE_NS = MILLISECONDS.toNanos(50);

  private static final double BACKLOG_STRETCH = 5;

  // The paths count as congested while many firms are late for this share of the time.
  private static final double CONGESTED_SHARE = 0.15;
  private static final double UNCONGESTED_SHARE = 0.03;

  // The added interval, in units of the configured one.
  private static final double CONGESTION_STEP = 0.5;
  private static final double MAX_CONGESTION = 6;
  private static final double CONGESTION_DECAY = 0.9;

  private final IngressSettings settings;
  private double stretch = 1;
  private double congestion;
  private boolean hasBacklog;
  private boolean isBusy;
  private long busyStartNs;
  private long cycleEndNs;
  private long busyNs;
  private long periodStartNs;

  FrameBudget(IngressSettings settings, long nowNs) {
    this.settings = settings;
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
    isBusy = false;
    cycleEndNs = nowNs;
  }

  /**
   * Adjusts the budget to the period since the last call.
   *
   * @param sharedLatenessNs time in that period during which several firms were late together
   */
  void endPeriod(long backlogAgeNs, long sharedLatenessNs, long nowNs) {
    double periodNs = (double) Math.max(1, nowNs - periodStartNs);
    double utilization = Math.min(1, busyNs / periodNs);
    busyNs = 0;
    periodStartNs = nowNs;
    stretch =
        Math.clamp(
            stretch * (1 + STRETCH_GAIN * (utilization / TARGET_UTILIZATION - 1)), 1, MAX_STRETCH);
    hasBacklog = backlogAgeNs > MAX_BACKLOG_AGE_NS;
    if (sharedLatenessNs > CONGESTED_SHARE * periodNs) {
      congestion = Math.min(MAX_CONGESTION, congestion + CONGESTION_STEP);
    } else if (sharedLatenessNs < UNCONGESTED_SHARE * periodNs) {
      congestion *= CONGESTION_DECAY;
    }
  }

  double getFramesPerSecond() {
    return settings.maxFramesPerSecond() / (hasBacklog ? BACKLOG_STRETCH : stretch);
  }

  /** Returns what to add to the interval because the gateways' hosts or paths are saturated. */
  long getCongestionNs() {
    return (long) (congestion * settings.frameIntervalNs());
  }
}
