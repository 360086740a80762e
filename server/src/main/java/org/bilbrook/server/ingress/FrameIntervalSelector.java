package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;

/**
 * Chooses a worker's frame interval and each gateway's mode, so that slots close as early as a
 * {@link FrameBudget} allows.
 *
 * <p>A <em>periodic</em> gateway sends a frame in each interval, and a slot waits for its
 * watermark. A gateway <em>on demand</em> sends within a linger time of each order and rarely
 * otherwise, and a slot waits that time and a margin. This can refuse an order after a stall, so it
 * is used only where it saves most of a gateway's frames. See journal/frame-interval.md.
 */
final class FrameIntervalSelector {
  /** Interval of the frames that keep the clock model of a gateway without orders current. */
  static final long IDLE_FRAME_INTERVAL_NS = MILLISECONDS.toNanos(20);

  /** Time after its logon for which a gateway is periodic, so that its clock is learned. */
  static final long LEARNING_PERIOD_NS = MILLISECONDS.toNanos(1000);

  /** Odd, because Linux acknowledges every second short segment unless a reply does. */
  private static final int FRAMES_PER_REPLY = 5;

  /** A shared stall is noticed after one slack, and the second covers the time until then. */
  private static final int MARGIN_IN_SLACKS = 2;

  private static final int MIN_LINGERS_PER_INTERVAL = 4;

  /** A frame on demand costs this many periodic ones, because it is more often answered. */
  private static final double ON_DEMAND_COST = 1.4;

  /** The most frames that a gateway's orders may cause on demand, as a share of periodic ones. */
  private static final double MAX_ORDER_FRAME_SHARE = 0.35;

  /** A gateway with this share of the orders is periodic, since its clock matters the most. */
  private static final double BUSY_GATEWAY_SHARE = 1.0 / 150;

  /** In a quiet market a single order has that share, but does not make a gateway busy. */
  private static final double MIN_BUSY_ARRIVALS_PER_SECOND = 8;

  /** Outcomes do not wait for a frame if the replies take at most this share of the budget. */
  private static final double MAX_IMMEDIATE_REPLY_SHARE = 0.05;

  private static final double RATE_SMOOTHING = 0.3;

  private static final int BISECTION_STEP_COUNT = 10;

  private final IngressSettings settings;
  private final long marginNs;
  private final long minLingerNs;

  /** The shortest interval at which a gateway can be on demand. */
  private final long minOnDemandIntervalNs;

  private long frameIntervalNs;
  private long framesPerReply;
  private long meanTransitNs;
  private double busyArrivalsPerSecond;
  private boolean isSparse;
  private long periodStartNs;
  private double periodSeconds;

  FrameIntervalSelector(IngressSettings settings, long nowNs) {
    this.settings = settings;
    marginNs = MARGIN_IN_SLACKS * settings.slackNs();
    minLingerNs = settings.frameIntervalNs() / MIN_LINGERS_PER_INTERVAL;
    minOnDemandIntervalNs = marginNs + minLingerNs;
    frameIntervalNs = settings.frameIntervalNs();
    periodStartNs = nowNs;
  }

  /** Chooses the shortest interval that fits {@code budget}, and the mode of each session. */
  void updateIntervals(List<SessionPace> paces, FrameBudget budget, long nowNs) {
    double arrivalsPerSecond = updateRates(paces, nowNs);
    busyArrivalsPerSecond =
        Math.max(MIN_BUSY_ARRIVALS_PER_SECOND, BUSY_GATEWAY_SHARE * arrivalsPerSecond);
    double framesPerSecond = budget.getFramesPerSecond();
    long periodicIntervalNs = (long) (paces.size() * 1e9 / framesPerSecond);
    long intervalNs = Math.max(settings.frameIntervalNs(), periodicIntervalNs);
    long lowNs = Math.max(settings.frameIntervalNs(), minOnDemandIntervalNs);
    boolean isCrowded = lowNs < intervalNs;
    for (int step = 0; isCrowded && step < BISECTION_STEP_COUNT; step++) {
      long middleNs = (lowNs + intervalNs) / 2;
      if (estimateFramesPerSecond(paces, middleNs, nowNs) <= framesPerSecond) {
        intervalNs = middleNs;
      } else {
        lowNs = middleNs;
      }
    }
    frameIntervalNs = Math.min(IDLE_FRAME_INTERVAL_NS, intervalNs + budget.getCongestionNs());
    framesPerReply =
        Math.min(
            IDLE_FRAME_INTERVAL_NS / frameIntervalNs,
            Math.min(FRAMES_PER_REPLY, FRAMES_PER_REPLY * periodicIntervalNs / intervalNs));
    isSparse = arrivalsPerSecond <= MAX_IMMEDIATE_REPLY_SHARE * framesPerSecond;
    boolean canLinger = frameIntervalNs >= minOnDemandIntervalNs;
    for (int index = 0; index < paces.size(); index++) {
      SessionPace pace = paces.get(index);
      pace.isNextOnDemand = canLinger && isOnDemandAt(pace, frameIntervalNs, nowNs);
    }
  }

  /** Returns the time between the frames of a periodic gateway. */
  long getFrameIntervalNs() {
    return frameIntervalNs;
  }

  /** Returns the number of periodic frames for each reply; 0 if outcomes need not await a frame. */
  long getFramesPerReply() {
    return framesPerReply;
  }

  long getMeanTransitNs() {
    return meanTransitNs;
  }

  /** Returns how long a slot waits for a gateway on demand, beyond its linger and transit times. */
  long getMarginNs() {
    return marginNs;
  }

  long getMinLingerNs() {
    return minLingerNs;
  }

  /** Returns whether there are so few gateways or orders that outcomes need not await a frame. */
  boolean isForwardingImmediately() {
    return framesPerReply == 0 || isSparse;
  }

  /** Returns the time between the last two updates. */
  double getPeriodSeconds() {
    return periodSeconds;
  }

  /** Updates each session's arrival rate and the mean transit time; returns the total rate. */
  private double updateRates(List<SessionPace> paces, long nowNs) {
    periodSeconds = Math.max(1, nowNs - periodStartNs) / 1e9;
    periodStartNs = nowNs;
    double totalRate = 0;
    long totalTransitNs = 0;
    for (int index = 0; index < paces.size(); index++) {
      SessionPace pace = paces.get(index);
      pace.arrivalsPerSecond +=
          RATE_SMOOTHING * (pace.arrivalCount / periodSeconds - pace.arrivalsPerSecond);
      pace.arrivalCount = 0;
      totalRate += pace.arrivalsPerSecond;
      totalTransitNs += pace.transitNs;
    }
    meanTransitNs = totalTransitNs / Math.max(1, paces.size());
    return totalRate;
  }

  private double estimateFramesPerSecond(List<SessionPace> paces, long intervalNs, long nowNs) {
    double totalRate = 0;
    for (int index = 0; index < paces.size(); index++) {
      SessionPace pace = paces.get(index);
      totalRate +=
          isOnDemandAt(pace, intervalNs, nowNs)
              ? estimateOnDemandCost(pace, intervalNs)
              : 1e9 / intervalNs;
    }
    return totalRate;
  }

  private boolean isOnDemandAt(SessionPace pace, long intervalNs, long nowNs) {
    double periodicRate = 1e9 / intervalNs;
    return nowNs - pace.learningEndNs >= 0
        && pace.arrivalsPerSecond <= busyArrivalsPerSecond
        && estimateOrderFrameRate(pace, intervalNs) <= MAX_ORDER_FRAME_SHARE * periodicRate
        && estimateOnDemandCost(pace, intervalNs) < periodicRate;
  }

  /** Returns the cost of a gateway on demand, in periodic frames a second. */
  private double estimateOnDemandCost(SessionPace pace, long intervalNs) {
    // Each frame with orders postpones the next idle frame, so the two rates overlap.
    return ON_DEMAND_COST
        * Math.hypot(estimateOrderFrameRate(pace, intervalNs), 1e9 / IDLE_FRAME_INTERVAL_NS);
  }

  private double estimateOrderFrameRate(SessionPace pace, long intervalNs) {
    double lingerSeconds = (intervalNs - marginNs) / 1e9;
    return pace.arrivalsPerSecond / (1 + pace.arrivalsPerSecond * lingerSeconds);
  }
}
