package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Chooses how often gateways send frames and get replies. A message costs a system call at each
 * end, so the intervals grow with the number of gateways, and are stretched further while the
 * worker is nearly saturated. See journal/frame-interval.md.
 */
final class FramePacer {
  /** Interval of an idle gateway's frames, which keep its clock model current. */
  static final long IDLE_FRAME_INTERVAL_NS = MILLISECONDS.toNanos(20);

  /** Time after its last order for which a gateway counts as trading. */
  static final long TRADING_PERIOD_NS = MILLISECONDS.toNanos(250);

  /** Time after its logon for which a gateway sends as if trading, so that its clock is learned. */
  static final long LEARNING_PERIOD_NS = MILLISECONDS.toNanos(1000);

  static final long PUBLISHER_LINGER_NS = MICROSECONDS.toNanos(100);

  private static final int MIN_FRAMES_PER_TIMESTAMP = 2;
  private static final long TYPICAL_TRANSIT_NS = MICROSECONDS.toNanos(150);
  private static final int FRAMES_PER_REPLY = 4;

  /** Above this, frames queue behind each other for longer than a shorter interval saves. */
  private static final double TARGET_UTILIZATION = 0.7;

  /** Work for each order does not shrink with the frame rate, so the stretch is limited. */
  private static final double MAX_STRETCH = 2.5;

  private static final double STRETCH_GAIN = 0.3;

  /** Behind such a backlog a short interval gains nothing, and fewer runs speed up the leader. */
  private static final long MAX_BACKLOG_AGE_NS = MILLISECONDS.toNanos(50);

  private static final double BACKLOG_STRETCH = 5;

  private final IngressSettings settings;
  private long frameIntervalNs;
  private long framesPerReply;
  private boolean isIdleModeEnabled;
  private double stretch = 1;
  private boolean isBusy;
  private long busyStartNs;
  private long busyNs;
  private long periodStartNs;

  FramePacer(IngressSettings settings, long nowNs) {
    this.settings = settings;
    frameIntervalNs = settings.frameIntervalNs();
    periodStartNs = nowNs;
  }

  /** Counts the rest of the duty cycle, from the arrival of its first frame, as busy. */
  void recordFrame(long receiveTimeNs) {
    if (!isBusy) {
      isBusy = true;
      busyStartNs = receiveTimeNs;
    }
  }

  void recordCycleEnd(long nowNs) {
    busyNs += isBusy ? nowNs - busyStartNs : 0;
    isBusy = false;
  }

  /** Recomputes the intervals from the utilization since the last call. */
  void updateIntervals(int gatewayCount, int tradingCount, long backlogAgeNs, long nowNs) {
    double utilization = Math.min(1, (double) busyNs / Math.max(1, nowNs - periodStartNs));
    busyNs = 0;
    periodStartNs = nowNs;
    stretch =
        Math.clamp(
            stretch * (1 + STRETCH_GAIN * (utilization / TARGET_UTILIZATION - 1)), 1, MAX_STRETCH);
    double factor = backlogAgeNs > MAX_BACKLOG_AGE_NS ? BACKLOG_STRETCH : stretch;
    long budgetIntervalNs = (long) (factor * gatewayCount * 1e9 / settings.maxFramesPerSecond());
    frameIntervalNs =
        Math.clamp(budgetIntervalNs, settings.frameIntervalNs(), IDLE_FRAME_INTERVAL_NS);
    framesPerReply =
        Math.min(FRAMES_PER_REPLY * budgetIntervalNs, IDLE_FRAME_INTERVAL_NS) / frameIntervalNs;
    isIdleModeEnabled =
        budgetIntervalNs > settings.frameIntervalNs()
            && tradingCount < gatewayCount / (isIdleModeEnabled ? 2 : 3);
  }

  /** Returns the time between the frames of a trading gateway. */
  long getFrameIntervalNs() {
    return frameIntervalNs;
  }

  /**
   * Returns the frame interval of {@code session}. A slot waits for the largest sum of interval and
   * transit time, so a distant or noisy gateway sends up to twice as often to make up for it.
   */
  long selectFrameIntervalNs(GatewaySession session, long nowNs) {
    if (isIdle(session, nowNs) || session.isPublisher()) {
      return IDLE_FRAME_INTERVAL_NS;
    }
    return Math.clamp(
        frameIntervalNs + TYPICAL_TRANSIT_NS - session.transitNs,
        frameIntervalNs / 2,
        frameIntervalNs);
  }

  /**
   * Returns whether {@code session} sends each order at once and few frames otherwise. A slot then
   * waits a fixed allowance, which is longer than the wait for a watermark and can refuse an order
   * after a stall, so this is used only while it saves most of the worker's frames.
   */
  boolean isIdle(GatewaySession session, long nowNs) {
    return isIdleModeEnabled && !session.isTrading(nowNs);
  }

  /** Returns whether there are so few gateways that outcomes need not wait for a frame. */
  boolean isForwardingImmediately() {
    return framesPerReply == 0;
  }

  /**
   * Counts a frame and returns whether it is answered. Frames are counted instead of time, or a
   * saturated gateway host, which sends fewer frames, would get a reply to each and fall further
   * behind.
   */
  boolean countFrame(GatewaySession session, long nowNs) {
    session.framesSinceReply++;
    session.framesSinceOutcomes++;
    return isIdle(session, nowNs)
        || (session.unsentOutcomesLength > 0 && session.framesSinceOutcomes >= framesPerReply)
        || session.framesSinceReply >= Math.max(framesPerReply, MIN_FRAMES_PER_TIMESTAMP);
  }
}
