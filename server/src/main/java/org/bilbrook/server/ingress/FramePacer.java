package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.bilbrook.core.clock.BackdatingDetector;
import org.bilbrook.server.node.limits.TokenBucket;

/**
 * Derives each session's frames and replies from the market's frame interval.
 *
 * <p>A gateway sends a frame within its linger time of an order, and otherwise a heartbeat. Both
 * equal the interval, and a slot waits for the gateway's watermark. Once the interval exceeds a
 * safe margin, the heartbeats of light gateways become rarer, and a slot waits only for their
 * linger time plus that margin. See journal/frame-interval.md.
 */
final class FramePacer {
  static final long PUBLISHER_LINGER_NS = MICROSECONDS.toNanos(100);

  /** Not 0, for which a Java client takes every frame for late, and lowers its send limit. */
  private static final long BACKDATER_LINGER_NS = 1;

  /** Keeps the clock model of a gateway without orders current. */
  static final long MAX_HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(20);

  /** Time after its logon for which a gateway counts as busy, so that its clock is learned. */
  static final long LEARNING_PERIOD_NS = MILLISECONDS.toNanos(1000);

  /** A shared stall is noticed after one slack, and the second covers the time until then. */
  private static final int MARGIN_IN_SLACKS = 2;

  /** A steeper rise of the heartbeat interval would make the controller oscillate. */
  private static final int HEARTBEAT_EXPONENT = 4;

  // A light gateway has at most one order in this many intervals, after a burst.
  private static final int INTERVALS_PER_LIGHT_ARRIVAL = 3;
  private static final int LIGHT_BURST_COUNT = 4;

  /** After a stall, one of this many light gateways sends periodically. */
  private static final int LIGHT_GATEWAYS_PER_PERIODIC = 8;

  /** Timers of common runtimes are no finer, so a frame is never late by a shorter interval. */
  private static final long MIN_ENFORCED_INTERVAL_NS = MILLISECONDS.toNanos(1);

  /** The time between the replies to a gateway at {@code max_frames_per_second}. */
  private static final long FULL_LOAD_REPLY_INTERVAL_NS = MILLISECONDS.toNanos(10);

  /** Below the 30 ms after which a worker replies without a frame. */
  private static final long MAX_REPLY_INTERVAL_NS = MILLISECONDS.toNanos(20);

  /** The cost of a frame as a datagram, relative to one on the stream. */
  private static final double DATAGRAM_WEIGHT = 0.7;

  /** An aligned frame whose watermark misses the slot boundary delays it by a whole interval. */
  private static final long ALIGNMENT_MARGIN_NS = MICROSECONDS.toNanos(20);

  /** Beyond this multiple of {@code frame_interval} a worker is overloaded, and avoids bursts. */
  private static final int MAX_ALIGNED_STRETCH = 4;

  private static final int MIN_FRAMES_PER_TIMESTAMP = 2;
  private static final double IMMEDIATE_REPLY_SHARE = 0.02;
  private static final int IMMEDIATE_REPLY_BURST_COUNT = 8;

  private final IngressSettings settings;
  private final long marginNs;
  private final TokenBucket immediateReplies;
  private long intervalNs;

  /** The interval of periodic frames. While they are aligned, it is a multiple of the slot. */
  private long periodNs;

  private boolean isAligned;
  private long lightHeartbeatIntervalNs;
  private long replyIntervalNs;
  private long framesPerReply;
  private BackdatingAudit latestAudit = new BackdatingAudit();

  FramePacer(IngressSettings settings, long nowNs) {
    this.settings = settings;
    marginNs = MARGIN_IN_SLACKS * settings.slackNs();
    immediateReplies =
        new TokenBucket(
            IMMEDIATE_REPLY_SHARE * settings.maxFramesPerSecond(),
            IMMEDIATE_REPLY_BURST_COUNT,
            nowNs);
    setIntervalNs(settings.frameIntervalNs());
  }

  long getIntervalNs() {
    return intervalNs;
  }

  void setIntervalNs(long intervalNs) {
    this.intervalNs = intervalNs;
    long roundedNs = Math.ceilDiv(intervalNs, settings.slotNs()) * settings.slotNs();
    isAligned =
        settings.alignedFrames()
            && intervalNs > settings.frameIntervalNs()
            && roundedNs
                <= Math.min(
                    MAX_HEARTBEAT_INTERVAL_NS, MAX_ALIGNED_STRETCH * settings.frameIntervalNs());
    periodNs = isAligned ? roundedNs : intervalNs;
    double ratio =
        Math.max(1, (double) intervalNs / Math.max(marginNs, settings.frameIntervalNs()));
    lightHeartbeatIntervalNs = (long) (intervalNs * Math.pow(ratio, HEARTBEAT_EXPONENT));
  }

  /**
   * Returns a gateway's weighted frames a second, without the minimum that no interval can lower.
   */
  double computeFrameRate(SessionPace pace) {
    return (pace.isUsingDatagrams ? DATAGRAM_WEIGHT : 1)
        * 1e9
        / (pace.isOnDemand ? lightHeartbeatIntervalNs : intervalNs);
  }

  /**
   * Spaces the replies in proportion to the frame rate that {@code frame_interval} would give. The
   * present rate would not do: a longer interval would then cause more replies, and their cost a
   * still longer interval.
   */
  void setFrameRate(double framesPerSecond) {
    double stretch = (double) intervalNs / settings.frameIntervalNs();
    double load = stretch * framesPerSecond / settings.maxFramesPerSecond();
    // Above full load, the reply rate may double before the interval grows again.
    double factor = Math.clamp(1, load / 2, load);
    replyIntervalNs =
        Math.min(MAX_REPLY_INTERVAL_NS, (long) (factor * FULL_LOAD_REPLY_INTERVAL_NS));
    framesPerReply = Math.round((double) replyIntervalNs / periodNs);
  }

  /** Returns the longest time between two frames of a gateway. */
  long selectHeartbeatIntervalNs(SessionPace pace) {
    return pace.audit.adjustIntervalNs(selectRequiredIntervalNs(pace));
  }

  /** Leaves out an audit, so that a gateway that cannot follow its interval is not late. */
  private long selectRequiredIntervalNs(SessionPace pace) {
    return pace.isOnDemand
        ? Math.min(MAX_HEARTBEAT_INTERVAL_NS, lightHeartbeatIntervalNs)
        : pace.stampPosition.adjustIntervalNs(periodNs);
  }

  /**
   * Returns a time on the gateway's monotonic clock at which a frame's watermark just passes a
   * multiple of the period, or 0 if the gateway is to keep a random phase.
   */
  long selectPhaseNs(SessionPace pace) {
    return isAligned(pace)
        ? pace.watermarkMonotonicNs - pace.watermarkNs % periodNs + ALIGNMENT_MARGIN_NS
        : 0;
  }

  /** Returns whether a reply may wait for the end of the burst of frames. */
  boolean canDeferReply(SessionPace pace) {
    return isAligned(pace) && !isAnnouncementUrgent(pace);
  }

  private boolean isAligned(SessionPace pace) {
    return isAligned
        && pace.watermarkNs > 0
        && !pace.isOnDemand
        && selectHeartbeatIntervalNs(pace) == periodNs;
  }

  /** Returns the longest time for which an order of a gateway may wait for a frame. */
  long selectLingerNs(SessionPace pace) {
    return pace.isOnDemand ? Math.max(0, intervalNs - marginNs) : periodNs;
  }

  /**
   * Returns the linger time to announce. An order that has waited for a frame resembles a backdated
   * one, so a gateway with few orders sends each at once if it is flagged or frames are rare.
   */
  long selectAnnouncedLingerNs(SessionPace pace) {
    return pace.isLightBackdater || pace.audit.needsImmediateFrames(intervalNs)
        ? BACKDATER_LINGER_NS
        : selectLingerNs(pace);
  }

  /** Returns how long a slot waits for a gateway on demand, or 0 if it waits for the watermark. */
  long computeAllowanceNs(SessionPace pace) {
    if (!pace.isOnDemand) {
      return 0;
    }
    // Until it is told, a gateway still sends periodically. That frame needs no more than a slack.
    long announcedNs =
        pace.announcedLingerNs + (pace.isAnnouncedOnDemand() ? marginNs : settings.slackNs());
    return Math.max(selectLingerNs(pace) + marginNs, announcedNs) + pace.transitNs;
  }

  /** Returns whether a gateway must be told its pace at once, instead of in the next reply. */
  boolean isAnnouncementUrgent(SessionPace pace) {
    return (pace.isOnDemand && !pace.isAnnouncedOnDemand()) || isIntervalMuchShorter(pace);
  }

  /** Returns the longest time from a frame to the next that is not late. */
  long computeMaxFrameGapNs(SessionPace pace) {
    long gapNs = Math.max(MIN_ENFORCED_INTERVAL_NS, selectRequiredIntervalNs(pace));
    gapNs = isIntervalMuchShorter(pace) ? gapNs : Math.max(gapNs, pace.announcedIntervalNs);
    // A gateway that is late skips a periodic frame, which lengthens one gap by up to a quarter.
    return pace.isOnDemand ? gapNs : gapNs + gapNs / 4;
  }

  /** Returns the time without a frame after which a datagram may have been lost. */
  long computeDatagramTimeoutNs(SessionPace pace) {
    // Only periodic frames are datagrams, also just after a change of mode.
    long gapNs = Math.max(MIN_ENFORCED_INTERVAL_NS, Math.max(periodNs, pace.announcedLingerNs));
    return gapNs + gapNs / 4;
  }

  /** Counts the distinct stamps of a frame, and decides whether the gateway sends on demand. */
  void recordArrivals(SessionPace pace, int arrivalCount, long nowNs) {
    long costNs = INTERVALS_PER_LIGHT_ARRIVAL * intervalNs;
    long busyNs = Math.max(0, pace.busyEndNs - nowNs);
    busyNs += Math.clamp(LEARNING_PERIOD_NS / 2 - busyNs, 0, arrivalCount * costNs);
    pace.busyEndNs = nowNs + busyNs;
    pace.isOnDemand =
        lightHeartbeatIntervalNs > intervalNs
            && !pace.stampPosition.isLow()
            && isLight(pace, pace.isOnDemand, nowNs);
  }

  /**
   * Records a late frame of a gateway on demand. After a shared stall, the heartbeats of all its
   * gateways are due together, and none would show a second stall before then. Some of them
   * therefore send periodically for a while. See journal/bugs/light-gateways-in-repeated-stalls.md.
   */
  void recordLateFrame(SessionPace pace, long nowNs) {
    if (pace.gatewayHash % LIGHT_GATEWAYS_PER_PERIODIC == 0) {
      pace.busyEndNs = Math.max(pace.busyEndNs, nowNs + LEARNING_PERIOD_NS / 2);
    }
  }

  /** Records whether the gateway is flagged as a backdater, after the arrivals of its frame. */
  void recordBackdating(SessionPace pace, boolean isBackdating, long nowNs) {
    pace.isLightBackdater = isBackdating && isLight(pace, pace.isLightBackdater, nowNs);
    pace.audit.expireAudit(nowNs);
  }

  /** Records a frame with orders. A worker audits one gateway at a time, to limit the cost. */
  void recordStamps(SessionPace pace, BackdatingDetector detector, long nowNs) {
    boolean wasSentAtOnce = pace.announcedLingerNs <= BACKDATER_LINGER_NS;
    if (pace.audit.recordFrame(detector, wasSentAtOnce, pace.announcedIntervalNs, nowNs)) {
      latestAudit.expireAudit(nowNs);
      if (!latestAudit.isActive()) {
        latestAudit = pace.audit;
        latestAudit.startAudit(nowNs);
      }
    }
  }

  /** Returns whether outcomes may be sent now, instead of after their gateway's next frame. */
  boolean tryReplyImmediately(long nowNs) {
    return replyIntervalNs <= settings.frameIntervalNs() || immediateReplies.tryTakeToken(nowNs);
  }

  /**
   * Counts a frame and returns whether it is answered. Periodic frames are counted instead of time,
   * or a saturated gateway host, which sends fewer frames, would get a reply to each and fall
   * further behind. The count is never reset, because outcomes arrive for all sessions at once and
   * would align their replies into bursts.
   */
  boolean countFrame(SessionPace pace, boolean hasOutcomes, long timeSinceReplyNs) {
    if (pace.isOnDemand) {
      return timeSinceReplyNs >= FULL_LOAD_REPLY_INTERVAL_NS;
    }
    return ++pace.frameCount % Math.max(framesPerReply, hasOutcomes ? 1 : MIN_FRAMES_PER_TIMESTAMP)
        == 0;
  }

  private boolean isLight(SessionPace pace, boolean wasLight, long nowNs) {
    return pace.busyEndNs - nowNs
        <= intervalNs * INTERVALS_PER_LIGHT_ARRIVAL * (wasLight ? LIGHT_BURST_COUNT : 1);
  }

  private boolean isIntervalMuchShorter(SessionPace pace) {
    return selectRequiredIntervalNs(pace) < pace.announcedIntervalNs * 3 / 4;
  }
}
