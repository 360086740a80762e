package org.bilbrook.core.clock;

import java.util.Arrays;

/**
 * Detects a gateway that stamps its orders earlier than the clock that its probes show.
 *
 * <p>An interval is suspect if none of its orders was fresh at sending, and some order was stamped
 * before the preceding frame, which should have carried it. A sender that batches or stalls sends
 * old orders, but no frame in between. A reconnect backlog does both, but for fewer consecutive
 * intervals than a flag needs, or with orders too old for any window. See journal/backdating.md.
 */
public final class BackdatingDetector {
  /** The time that an application may take from an order's stamp to its submission. */
  public static final double TOLERANCE_NS = 50_000;

  private static final double INTERVAL_NS = 25e6;
  private static final int FLAG_INTERVAL_COUNT = 5;

  /** A flag ends at this score, to which each interval that is not suspect adds up to 1. */
  private static final int RECOVERY_SCORE = 120;

  /** A fresh order is stronger evidence, but a gateway that batches few orders rarely has one. */
  private static final int FRESH_INTERVAL_SCORE = 3;

  /** One interval adds at most this, so that a flag ends only after several orders. */
  private static final double MAX_INTERVAL_SCORE = 40;

  /** Orders as old as the shift add a score of 1 only in an interval with this many frames. */
  private static final double FULL_SCORE_FRAME_COUNT = 4;

  private final double maxAgeNs;

  /** The age of the youngest order in each recent interval without a fresh one. */
  private final SampleWindow recentAgesNs = new SampleWindow(16);

  /** The overlaps of recent suspect intervals. Each is a lower bound of the shift. */
  private final SampleWindow recentOverlapsNs = new SampleWindow(16);

  private final double[] recentExcessesNs = new double[8];
  private int excessIndex;
  private long intervalStartNs;
  private int intervalFrameCount;
  private double minAgeNs = Double.POSITIVE_INFINITY;
  private double maxOverlapNs;

  /** The least suspect overlap of the interval's refused orders, and those over maxAgeNs old. */
  private double minDoubtfulOverlapNs = Double.POSITIVE_INFINITY;

  /** The largest such overlap on which {@link #suspectCount} depends. */
  private double countedDoubtfulOverlapNs;

  private double jitterTailNs;
  private int suspectCount;
  private double recoveryScore;

  /** The start of the last interval that contradicted the excess, if no suspect one followed. */
  private long contradictionTimeNs = Long.MAX_VALUE;

  private double excessNs;
  private double lastAgeNs;
  private double lastOverlapNs;

  /** An overlap above {@code maxAgeNs} is ignored, since its window has closed. */
  BackdatingDetector(double maxAgeNs) {
    this.maxAgeNs = maxAgeNs;
  }

  /**
   * Adds a frame that has orders.
   *
   * @param ageNs the frame's reading minus its newest stamp
   * @param overlapNs the previous frame's reading minus this frame's oldest stamp, less the
   *     jitter's deviation
   * @param jitterTailNs how far jitter can exceed its deviation
   */
  void addFrame(long nowNs, double ageNs, double overlapNs, double jitterTailNs) {
    recordAge(nowNs, ageNs, overlapNs, jitterTailNs);
    if (!isSuspectOverlap(overlapNs)) {
      return;
    }
    if (ageNs < maxAgeNs) {
      maxOverlapNs = Math.max(maxOverlapNs, overlapNs);
    } else {
      minDoubtfulOverlapNs = Math.min(minDoubtfulOverlapNs, overlapNs);
    }
  }

  /**
   * Adds an order that was refused as late, with the parameters of {@link #addFrame}. The frame
   * that an order predates can have closed its slot, so every order with an overlap can be refused.
   */
  void addRefusedOrder(long nowNs, double ageNs, double overlapNs, double jitterTailNs) {
    if (overlapNs > jitterTailNs && overlapNs < maxAgeNs) {
      recordAge(nowNs, ageNs, overlapNs, jitterTailNs);
      if (isSuspectOverlap(overlapNs)) {
        minDoubtfulOverlapNs = Math.min(minDoubtfulOverlapNs, overlapNs);
      }
    }
  }

  private void recordAge(long nowNs, double ageNs, double overlapNs, double jitterTailNs) {
    closeDueInterval(nowNs);
    if (Double.isInfinite(minAgeNs)) {
      intervalStartNs = nowNs;
    }
    intervalFrameCount++;
    lastAgeNs = ageNs;
    lastOverlapNs = overlapNs - jitterTailNs;
    this.jitterTailNs = jitterTailNs;
    minAgeNs = Math.min(minAgeNs, ageNs);
  }

  private boolean isSuspectOverlap(double overlapNs) {
    return overlapNs < maxAgeNs && overlapNs > jitterTailNs + TOLERANCE_NS;
  }

  /** Starts a frame, and judges the open interval if it has ended, also if no order follows. */
  void closeDueInterval(long nowNs) {
    lastAgeNs = 0;
    lastOverlapNs = 0;
    if (Double.isFinite(minAgeNs) && nowNs - intervalStartNs >= INTERVAL_NS) {
      closeInterval();
    }
  }

  /** Returns how much earlier a flagged gateway stamps its orders, or 0 if it is not flagged. */
  public double getExcessNs() {
    return excessNs;
  }

  /** Returns whether a suspect interval counts towards a flag. */
  public boolean hasSuspectInterval() {
    return suspectCount > 0;
  }

  /** Returns the age at sending of the last frame's newest recorded order, or 0. */
  public double getLastAgeNs() {
    return lastAgeNs;
  }

  /** Returns how far that frame's oldest stamp predates the preceding frame, beyond its jitter. */
  public double getLastOverlapNs() {
    return lastOverlapNs;
  }

  /** Returns a lower bound of a flagged gateway's shift, or 0. The excess is an upper bound. */
  double getMinShiftNs() {
    return excessNs > 0 ? recentOverlapsNs.getMedian() : 0;
  }

  /** Resumes from another session's {@link #getExcessNs()} and {@link #getMinShiftNs()}. */
  void restoreState(double restoredExcessNs, double minShiftNs) {
    excessNs = restoredExcessNs;
    Arrays.fill(recentExcessesNs, restoredExcessNs);
    recentOverlapsNs.clear();
    recentOverlapsNs.addValue(minShiftNs);
  }

  /**
   * An application that stalls between a stamp and its submission also has refused or old orders
   * with an overlap. Unlike a backdater, it has other orders that are younger than that overlap.
   */
  private void applyDoubtfulOverlap() {
    if (excessNs == 0 && minAgeNs + 2 * jitterTailNs + TOLERANCE_NS < countedDoubtfulOverlapNs) {
      suspectCount = 0;
    }
    double maxShiftNs = minAgeNs;
    if (suspectCount == 0) {
      countedDoubtfulOverlapNs = 0;
    } else {
      maxShiftNs = Math.min(maxShiftNs, recentAgesNs.getQuantile(0));
    }
    if (maxOverlapNs == 0 && minDoubtfulOverlapNs <= maxShiftNs + jitterTailNs) {
      maxOverlapNs = minDoubtfulOverlapNs;
      countedDoubtfulOverlapNs = Math.max(countedDoubtfulOverlapNs, maxOverlapNs);
    }
    minDoubtfulOverlapNs = Double.POSITIVE_INFINITY;
  }

  private void closeInterval() {
    applyDoubtfulOverlap();
    if (minAgeNs < TOLERANCE_NS) {
      suspectCount = 0;
      addRecoveryScore(FRESH_INTERVAL_SCORE);
    } else if (maxOverlapNs == 0) {
      recentAgesNs.addValue(minAgeNs);
      // A single backdated order rarely has an overlap, so its absence is weak evidence.
      boolean isAgeConsistentWithShift = excessNs > 0 && minAgeNs >= recentOverlapsNs.getMedian();
      addRecoveryScore(
          isAgeConsistentWithShift ? Math.min(1, intervalFrameCount / FULL_SCORE_FRAME_COUNT) : 1);
    } else {
      if (suspectCount == 0 && excessNs == 0) {
        recentAgesNs.clear();
        recentOverlapsNs.clear();
      }
      recentOverlapsNs.addValue(maxOverlapNs);
      recentAgesNs.addValue(minAgeNs);
      recoveryScore = 0;
      contradictionTimeNs = Long.MAX_VALUE;
      // The youngest order's age is the shift plus any wait; the overlap is the shift less a gap.
      recentExcessesNs[excessIndex++ & 7] =
          Math.min(minAgeNs, maxOverlapNs + TOLERANCE_NS) + TOLERANCE_NS / 2;
      if (++suspectCount >= FLAG_INTERVAL_COUNT || excessNs > 0) {
        // With few orders every gap can be long, and only the ages limit the shift from above.
        // The least age is that of the stamp with the latest jitter.
        excessNs = recentAgesNs.getQuantile(0) + jitterTailNs + TOLERANCE_NS / 2;
        for (int age = 1; age <= FLAG_INTERVAL_COUNT; age++) {
          excessNs = Math.max(excessNs, recentExcessesNs[(excessIndex - age) & 7]);
        }
      }
    }
    minAgeNs = Double.POSITIVE_INFINITY;
    maxOverlapNs = 0;
    intervalFrameCount = 0;
  }

  private void addRecoveryScore(double score) {
    // An order that is younger than the shift also speaks for the time since the last such order.
    double weight = 1;
    if (excessNs > 0
        && minAgeNs
            < Math.max(TOLERANCE_NS, recentOverlapsNs.getMedian() - jitterTailNs - TOLERANCE_NS)) {
      double elapsedNs = (double) intervalStartNs - (double) contradictionTimeNs;
      weight = Math.max(1, elapsedNs / INTERVAL_NS);
      contradictionTimeNs = intervalStartNs;
    }
    recoveryScore += Math.min(weight * score, MAX_INTERVAL_SCORE);
    if (recoveryScore >= RECOVERY_SCORE) {
      recoveryScore = 0;
      suspectCount = 0;
      restoreState(0, 0);
    }
  }
}
