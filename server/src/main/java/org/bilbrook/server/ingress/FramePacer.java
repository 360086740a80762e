package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Chooses how often gateways send frames and get replies. A message costs a system call at each
 * end, so the intervals grow with the number of trading gateways and the worker's message rate
 * stays bounded. See journal/frame-interval.md.
 */
final class FramePacer {
  /** Interval of an idle gateway's frames, which keep its clock model current. */
  static final long IDLE_FRAME_INTERVAL_NS = MILLISECONDS.toNanos(20);

  /** Time after its last order for which a gateway counts as trading. */
  static final long TRADING_PERIOD_NS = MILLISECONDS.toNanos(250);

  /** Time after its logon for which a gateway sends as if trading, so that its clock is learned. */
  static final long LEARNING_PERIOD_NS = MILLISECONDS.toNanos(1000);

  static final long PUBLISHER_LINGER_NS = MICROSECONDS.toNanos(100);

  /** A trading gateway gets a fresh timestamp this often, even without an outcome. */
  private static final long MIN_TIMESTAMP_INTERVAL_NS = MILLISECONDS.toNanos(2);

  private static final long TYPICAL_TRANSIT_NS = MICROSECONDS.toNanos(150);
  private static final int FRAMES_PER_REPLY = 4;
  private static final long INTERVAL_STEP_NS = MICROSECONDS.toNanos(250);

  private final IngressSettings settings;
  private long frameIntervalNs;
  private long replyIntervalNs;

  FramePacer(IngressSettings settings) {
    this.settings = settings;
    updateIntervals(0);
  }

  void updateIntervals(int tradingCount) {
    long budgetIntervalNs = tradingCount * 1_000_000_000L / settings.maxFramesPerSecond();
    long roundedNs = Math.round((double) budgetIntervalNs / INTERVAL_STEP_NS) * INTERVAL_STEP_NS;
    frameIntervalNs = Math.clamp(roundedNs, settings.frameIntervalNs(), IDLE_FRAME_INTERVAL_NS);
    replyIntervalNs = Math.min(FRAMES_PER_REPLY * budgetIntervalNs, IDLE_FRAME_INTERVAL_NS);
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
    if (!session.isTrading(nowNs) || session.isPublisher()) {
      return IDLE_FRAME_INTERVAL_NS;
    }
    long intervalNs =
        Math.clamp(
            frameIntervalNs + TYPICAL_TRANSIT_NS - session.transitNs,
            frameIntervalNs / 2,
            frameIntervalNs);
    // Each change costs a reply, so small ones are ignored.
    boolean isSmallChange =
        Math.abs(intervalNs - session.announcedFrameIntervalNs) < frameIntervalNs / 16;
    return isSmallChange ? session.announcedFrameIntervalNs : intervalNs;
  }

  /** Returns whether so few gateways trade that outcomes need not wait for a frame. */
  boolean isForwardingImmediately() {
    return replyIntervalNs <= frameIntervalNs / 2;
  }

  /** Returns whether a frame that arrives {@code elapsedNs} after the last reply is answered. */
  boolean isReplyDue(long elapsedNs, boolean hasOutcomes) {
    long intervalNs =
        hasOutcomes ? replyIntervalNs : Math.max(replyIntervalNs, MIN_TIMESTAMP_INTERVAL_NS);
    return elapsedNs >= intervalNs - frameIntervalNs / 2;
  }
}
