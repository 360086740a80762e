package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.bilbrook.server.ingress.FrameIntervalSelector.IDLE_FRAME_INTERVAL_NS;

/**
 * Derives when one session sends frames and gets replies, from its mode and the interval of a
 * {@link FrameIntervalSelector}. See journal/frame-interval.md.
 */
final class FramePacer {
  static final long PUBLISHER_LINGER_NS = MICROSECONDS.toNanos(100);

  private static final int MIN_FRAMES_PER_TIMESTAMP = 2;

  // A gateway on demand is periodic again once it has this many more arrivals than expected.
  private static final int BURST_ARRIVAL_COUNT = 4;
  private static final int BURST_FACTOR = 3;

  private final FrameIntervalSelector selector;
  private final long slackNs;

  FramePacer(FrameIntervalSelector selector, IngressSettings settings) {
    this.selector = selector;
    slackNs = settings.slackNs();
  }

  /**
   * Returns the frame interval of a gateway. A slot waits for the largest sum of interval and
   * transit time, so a distant or noisy gateway sends up to twice as often to make up for it.
   */
  long selectFrameIntervalNs(SessionPace pace) {
    long intervalNs = selector.getFrameIntervalNs();
    return pace.isOnDemand
        ? IDLE_FRAME_INTERVAL_NS
        : Math.clamp(computeCompensatedIntervalNs(pace), intervalNs / 2, intervalNs);
  }

  /** Returns the longest time for which an order of a gateway may wait for a frame. */
  long selectLingerNs(SessionPace pace) {
    return pace.isOnDemand
        ? Math.max(
            selector.getMinLingerNs(), computeCompensatedIntervalNs(pace) - selector.getMarginNs())
        : selectFrameIntervalNs(pace);
  }

  /** Returns how long a slot waits for a gateway on demand, or 0 if it waits for the watermark. */
  long computeAllowanceNs(SessionPace pace) {
    if (!pace.isOnDemand) {
      return 0;
    }
    // Until it is told, a gateway still sends periodically. That frame needs no more than a slack.
    long announcedNs =
        pace.announcedLingerNs + (pace.isAnnouncedOnDemand() ? selector.getMarginNs() : slackNs);
    return Math.max(selectLingerNs(pace) + selector.getMarginNs(), announcedNs) + pace.transitNs;
  }

  /** Returns whether a gateway must be told its pace at once, instead of in the next reply. */
  boolean isAnnouncementUrgent(SessionPace pace) {
    return (pace.isOnDemand && !pace.isAnnouncedOnDemand()) || isIntervalMuchShorter(pace);
  }

  /** Returns the longest time from a frame to the next that is not late. */
  long computeMaxFrameGapNs(SessionPace pace) {
    long selectedNs = selectFrameIntervalNs(pace);
    long intervalNs =
        isIntervalMuchShorter(pace) ? selectedNs : Math.max(selectedNs, pace.announcedIntervalNs);
    // A gateway that is late skips a periodic frame, which lengthens one gap by up to a quarter.
    return pace.isOnDemand ? intervalNs : intervalNs + intervalNs / 4;
  }

  /** Counts the distinct stamps of a frame, and applies a pending change of mode. */
  void recordArrivals(SessionPace pace, int arrivalCount) {
    pace.arrivalCount += arrivalCount;
    pace.isNextOnDemand &=
        pace.arrivalCount
            <= BURST_ARRIVAL_COUNT
                + BURST_FACTOR * pace.arrivalsPerSecond * selector.getPeriodSeconds();
    pace.isOnDemand = pace.isNextOnDemand;
  }

  /**
   * Counts a frame and returns whether it is answered. Periodic frames are counted instead of time,
   * or a saturated gateway host, which sends fewer frames, would get a reply to each and fall
   * further behind. The count is never reset, because outcomes arrive for all sessions at once and
   * would align their replies into bursts.
   */
  boolean countFrame(SessionPace pace, boolean hasOutcomes, long timeSinceReplyNs) {
    if (pace.isOnDemand) {
      return timeSinceReplyNs >= IDLE_FRAME_INTERVAL_NS / 2;
    }
    long frameCount =
        Math.max(selector.getFramesPerReply(), hasOutcomes ? 1 : MIN_FRAMES_PER_TIMESTAMP);
    return ++pace.frameCount % frameCount == 0;
  }

  private boolean isIntervalMuchShorter(SessionPace pace) {
    return selectFrameIntervalNs(pace) < pace.announcedIntervalNs * 3 / 4;
  }

  private long computeCompensatedIntervalNs(SessionPace pace) {
    return selector.getFrameIntervalNs() + selector.getMeanTransitNs() - pace.transitNs;
  }
}
