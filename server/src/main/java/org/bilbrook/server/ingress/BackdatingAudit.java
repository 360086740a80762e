package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.bilbrook.core.clock.BackdatingDetector;

/**
 * Obtains evidence for the {@link BackdatingDetector} of a gateway with few orders.
 *
 * <p>The evidence is a frame between an order's stamp and its submission, which is rare if frames
 * are far apart. An audit shortens the frame interval for a few orders. It is due after a second
 * such frame. With sparse orders it is due after the first, or after orders that were old although
 * they were sent at once. See journal/bugs/quiet-backdater.md.
 */
final class BackdatingAudit {
  /** The frame interval during an audit. */
  private static final long FRAME_INTERVAL_NS = MICROSECONDS.toNanos(150);

  /** From this frame interval, too few stamps predate a frame to start an audit soon. */
  private static final long MIN_IMMEDIATE_INTERVAL_NS = MILLISECONDS.toNanos(1);

  private static final long MAX_DURATION_NS = SECONDS.toNanos(2);

  /** A gateway with more frequent orders is audited only after a suspect interval. */
  private static final long MIN_SPARSE_GAP_NS = MILLISECONDS.toNanos(20);

  /** An audit would see no order that is less frequent. */
  private static final long MAX_SPARSE_GAP_NS = MAX_DURATION_NS / 2;

  private static final int SMOOTHING_FRAME_COUNT = 8;

  /** This many frames with orders make an audit due, or pass it. */
  private static final int DECISIVE_FRAME_COUNT = 3;

  private boolean hasOrders;
  private long lastOrderTimeNs;
  private long meanGapNs;
  private boolean isSparse;

  /** The age that the gateway's own delay explained in the last audit that it passed. */
  private double explainedAgeNs;

  private double suspectAgeNs;
  private int oldFrameCount;

  /** Continues after an audit that has expired, so that rare orders can pass one too. */
  private double cleanFrameCount;

  private long endTimeNs;
  private boolean isActive;

  /**
   * Records a frame with orders, after {@code detector} has, and returns whether an audit is due.
   */
  boolean recordFrame(
      BackdatingDetector detector, boolean wasSentAtOnce, long announcedIntervalNs, long nowNs) {
    long gapNs = hasOrders ? Math.min(nowNs - lastOrderTimeNs, MAX_SPARSE_GAP_NS) : 0;
    hasOrders = true;
    lastOrderTimeNs = nowNs;
    // The limit keeps one pause of a busy gateway from making it sparse.
    meanGapNs += (Math.min(gapNs, 4 * MIN_SPARSE_GAP_NS) - meanGapNs) / SMOOTHING_FRAME_COUNT;
    isSparse = meanGapNs >= (isSparse ? MIN_SPARSE_GAP_NS / 2 : MIN_SPARSE_GAP_NS);

    boolean wasActive = isActive;
    double ageNs = detector.getLastAgeNs();
    if (isActive) {
      // A late frame shortens or hides a backdater's overlap, so an old order without one counts
      // half.
      if (detector.getLastOverlapNs() > BackdatingDetector.TOLERANCE_NS) {
        cleanFrameCount = 0;
      } else if (detector.getLastOverlapNs() <= 0 && announcedIntervalNs <= FRAME_INTERVAL_NS) {
        cleanFrameCount += ageNs > 2 * BackdatingDetector.TOLERANCE_NS ? 0.5 : 1;
      }
      if (cleanFrameCount >= DECISIVE_FRAME_COUNT || detector.getExcessNs() > 0) {
        isActive = false;
        cleanFrameCount = 0;
        explainedAgeNs = detector.getExcessNs() > 0 ? 0 : suspectAgeNs;
      }
    } else if (wasSentAtOnce) {
      boolean isOld = ageNs > explainedAgeNs + 2 * BackdatingDetector.TOLERANCE_NS;
      suspectAgeNs = oldFrameCount == 0 ? ageNs : Math.min(suspectAgeNs, ageNs);
      oldFrameCount = isOld ? Math.min(oldFrameCount + 1, DECISIVE_FRAME_COUNT) : 0;
      // A delay that has ended explains nothing.
      explainedAgeNs -= Math.max(0, explainedAgeNs - Math.max(0, ageNs)) / SMOOTHING_FRAME_COUNT;
    }
    return (isSparse || (detector.hasSuspectInterval() && detector.getLastOverlapNs() > 0))
        && !wasActive
        && gapNs < MAX_SPARSE_GAP_NS
        && detector.getExcessNs() == 0
        && (oldFrameCount == DECISIVE_FRAME_COUNT || detector.getLastOverlapNs() > 0);
  }

  /** Returns whether each order is to be sent at once, given the market's {@code intervalNs}. */
  boolean needsImmediateFrames(long intervalNs) {
    return isSparse && intervalNs >= MIN_IMMEDIATE_INTERVAL_NS;
  }

  /** Returns the frame interval to announce instead of {@code intervalNs}. */
  long adjustIntervalNs(long intervalNs) {
    return isActive ? Math.min(intervalNs, FRAME_INTERVAL_NS) : intervalNs;
  }

  boolean isActive() {
    return isActive;
  }

  void startAudit(long nowNs) {
    isActive = true;
    endTimeNs = nowNs + MAX_DURATION_NS;
    oldFrameCount = 0;
  }

  /** Ends an audit that has reached its maximum duration, without a result. */
  void expireAudit(long nowNs) {
    isActive &= nowNs - endTimeNs < 0;
  }
}
