package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.bilbrook.server.ingress.LeaderRates.computeAverage;

import java.util.Arrays;
import java.util.List;

/**
 * Decides how many bytes each gateway may add in one period while memory is short, or while {@link
 * OverloadDetector} finds an overload. The limit is max-min fair, so the heaviest senders are
 * refused first.
 */
final class LoadShedder {
  private static final double PEAK_DEMAND_TIME_CONSTANT_NS = (double) MILLISECONDS.toNanos(1000);

  /** Much longer than a stall, and short enough to follow a lasting loss of capacity. */
  private static final double PEAK_RESOLVED_TIME_CONSTANT_NS = (double) MILLISECONDS.toNanos(5000);

  /**
   * A session is light below this part of an equal share of the worker's recent throughput. The
   * rest of that throughput drains the backlog.
   */
  private static final double LIGHT_SESSION_SHARE = 0.5;

  /** A session below this part of an equal share is idle, and does not lower the others' share. */
  private static final double IDLE_SESSION_SHARE = 0.05;

  /** While memory is short, the sessions have equal shares of this backlog outside the limit. */
  private static final long MAX_RESERVED_LENGTH = 1 << 20;

  /** Below 1, so that the exempt backlogs together are shorter than the present one. */
  private static final double EXEMPT_MEAN_BACKLOG_SHARE = 0.75;

  private final FragmentQueue fragments;
  private final OverloadDetector detector;
  private final long maxRetainedBytes;
  private long byteLimit = Long.MAX_VALUE;

  /**
   * A session with a shorter backlog is no cause of overload, so the limit does not apply to it.
   */
  private long exemptBacklogBytes;

  /** Replaces that length for a session whose mean demand is below {@link #lightBytesPerNs}. */
  private long lightExemptBacklogBytes;

  private double lightBytesPerNs;
  private double peakResolvedBytesPerNs;
  private double fairBytesPerNs = Double.POSITIVE_INFINITY;
  private double peakDemandBytesPerNs;
  private long periodStartNs;

  LoadShedder(
      FragmentQueue fragments, OverloadDetector detector, long maxRetainedBytes, long nowNs) {
    this.fragments = fragments;
    this.maxRetainedBytes = maxRetainedBytes;
    this.detector = detector;
    periodStartNs = nowNs;
  }

  /** Returns whether nothing more may be retained, not even refusals. */
  boolean isFull() {
    return fragments.getRetainedBytes() >= maxRetainedBytes;
  }

  /** Counts {@code length} bytes that would enter the backlog, and returns whether they may. */
  boolean admitBytes(GatewaySession session, int length) {
    if (!session.handover.isResending()) {
      session.load.recordDemand(length);
    }
    return session.load.admitBytes(
        length, byteLimit, isLight(session) ? lightExemptBacklogBytes : exemptBacklogBytes);
  }

  /** Returns whether {@code session} offers more than an overload leaves it. */
  boolean isAboveFairRate(GatewaySession session) {
    return session.load.getDemandBytesPerNs() > fairBytesPerNs && !isLight(session);
  }

  /**
   * Starts a period, whose limit follows from the sessions' recent demands.
   *
   * @see OverloadDetector#endPeriod
   */
  void startPeriod(List<GatewaySession> sessions, long slotLagNs, long commitDelayNs, long nowNs) {
    long elapsedNs = nowNs - periodStartNs;
    periodStartNs = nowNs;
    double demandBytesPerNs = 0;
    for (int index = 0; index < sessions.size(); index++) {
      GatewaySession session = sessions.get(index);
      session.load.endPeriod(elapsedNs, byteLimit);
      session.load.updateBacklog(session.nextGatewaySequence, session.nextOutcomeSequence);
      demandBytesPerNs += session.load.getDemandBytesPerNs();
    }
    detector.endPeriod(demandBytesPerNs, slotLagNs, commitDelayNs, nowNs);
    // A share of the current demand would refuse the light senders whenever a heavy one pauses.
    peakDemandBytesPerNs =
        Math.max(
            demandBytesPerNs,
            computeAverage(peakDemandBytesPerNs, 0, PEAK_DEMAND_TIME_CONSTANT_NS, elapsedNs));
    peakResolvedBytesPerNs =
        Math.max(
            detector.getResolvedBytesPerNs(),
            computeAverage(peakResolvedBytesPerNs, 0, PEAK_RESOLVED_TIME_CONSTANT_NS, elapsedNs));
    lightBytesPerNs = 0;
    fairBytesPerNs = Double.POSITIVE_INFINITY;
    byteLimit = Long.MAX_VALUE;
    exemptBacklogBytes = Long.MAX_VALUE;
    double memoryShare = 2 - 2.0 * fragments.getRetainedBytes() / maxRetainedBytes;
    if (memoryShare < 1) {
      double budgetBytesPerNs = Math.max(0, memoryShare) * peakDemandBytesPerNs;
      byteLimit =
          (long) (computeFairRate(sessions, budgetBytesPerNs, demandBytesPerNs) * elapsedNs);
      exemptBacklogBytes =
          Math.min(MAX_RESERVED_LENGTH, maxRetainedBytes / 8) / Math.max(1, sessions.size());
    }
    if (detector.isOverloaded()) {
      fairBytesPerNs =
          computeFairRate(sessions, detector.computeAdmittedBytesPerNs(), demandBytesPerNs);
      byteLimit = Math.min(byteLimit, (long) (fairBytesPerNs * elapsedNs));
      double throughputBytesPerNs = Math.min(peakDemandBytesPerNs, peakResolvedBytesPerNs);
      int senderCount = countSenders(sessions, throughputBytesPerNs);
      // At the start of a surge the rate is too low, and the mean backlog shows who caused it.
      double fairBacklogBytes =
          Math.max(
              fairBytesPerNs * detector.getTargetDelayNs(),
              EXEMPT_MEAN_BACKLOG_SHARE * fragments.getBacklogLength() / senderCount);
      // A stall lowers the fair rate, and raises a light session's backlog to the mean, since the
      // heavy ones are limited. So a light session may queue its rate for the backlog's whole age.
      lightBytesPerNs = LIGHT_SESSION_SHARE * throughputBytesPerNs / senderCount;
      double lightBacklogBytes =
          lightBytesPerNs * (fragments.getBacklogAgeNs(nowNs) + detector.getTargetDelayNs());
      lightExemptBacklogBytes =
          Math.min(exemptBacklogBytes, (long) Math.max(fairBacklogBytes, lightBacklogBytes));
      exemptBacklogBytes = Math.min(exemptBacklogBytes, (long) fairBacklogBytes);
    }
  }

  /** Returns the number of sessions that are not idle, and at least 1. */
  private static int countSenders(List<GatewaySession> sessions, double throughputBytesPerNs) {
    double minBytesPerNs = IDLE_SESSION_SHARE * throughputBytesPerNs / Math.max(1, sessions.size());
    int senderCount = 0;
    for (int index = 0; index < sessions.size(); index++) {
      senderCount += sessions.get(index).load.getMeanDemandBytesPerNs() >= minBytesPerNs ? 1 : 0;
    }
    return Math.max(1, senderCount);
  }

  private boolean isLight(GatewaySession session) {
    return session.load.getMeanDemandBytesPerNs() < lightBytesPerNs;
  }

  private static double computeFairRate(
      List<GatewaySession> sessions, double budgetBytesPerNs, double demandBytesPerNs) {
    return budgetBytesPerNs >= demandBytesPerNs
        ? budgetBytesPerNs
        : computeFairLimit(
            sessions.stream().mapToDouble(session -> session.load.getDemandBytesPerNs()).toArray(),
            budgetBytesPerNs / demandBytesPerNs);
  }

  /** Returns the limit under which the sum of the limited demands is {@code share} of the total. */
  static double computeFairLimit(double[] demands, double share) {
    Arrays.sort(demands);
    double remaining = Math.max(0, share) * Arrays.stream(demands).sum();
    for (int index = 0; index < demands.length; index++) {
      double equalShare = remaining / (demands.length - index);
      if (demands[index] >= equalShare) {
        return equalShare;
      }
      remaining -= demands[index];
    }
    return remaining;
  }
}
