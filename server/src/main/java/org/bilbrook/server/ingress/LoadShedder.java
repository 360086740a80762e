package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;

/**
 * Decides how many bytes each gateway may add in one period while the backlog is too large. The
 * limit is max-min fair, so the heaviest senders are refused first.
 *
 * <p>Load is shed while memory is short, or while the part of the backlog that load has caused
 * exceeds the target delay. That part is what was admitted above the highest rate that the leader
 * has recently resolved. The rest is a fault's, and is a reason to refuse only if it is far more
 * than one fault causes. See journal/overload.md.
 *
 * <p>Results cannot be refused. They have their own, small limit, at which publishers are not read.
 */
final class LoadShedder {
  private static final long MIN_TARGET_DELAY_NS = MILLISECONDS.toNanos(250);

  /** A shorter backlog may be a burst in a quiet market, whose rate is not the leader's limit. */
  private static final long BURST_LENGTH = 2 << 20;

  // The backlog of a full restart is shed, since a market at its peak would carry it for a minute.
  private static final long MAX_DRAIN_TIME_NS = MILLISECONDS.toNanos(3000);
  private static final double MIN_OUTAGE_LENGTH = 16 << 20;

  /** Two time constants of the resolved rate. */
  private static final long CAPACITY_MEASUREMENT_NS = 2 * MIN_TARGET_DELAY_NS;

  /** A shorter gap in progress can be a symptom of overload. */
  private static final long MIN_OUTAGE_NS = MILLISECONDS.toNanos(1000);

  /** A younger backlog is orders in flight, however large it is. */
  private static final long IN_FLIGHT_AGE_NS = MILLISECONDS.toNanos(30);

  /**
   * A lasting loss of capacity counts as overload after about 3 s, when no failover has cured it.
   */
  private static final long PEAK_TIME_CONSTANT_NS = MILLISECONDS.toNanos(20_000);

  private static final long DEMAND_TIME_CONSTANT_NS = MILLISECONDS.toNanos(1000);

  /** Orders and slot closures wait behind at most about this length of results. */
  private static final long MAX_RESULT_LENGTH = 2 << 20;

  /** A publisher may send this much between two pauses, so that a heavy one starves no other. */
  private static final long RESULT_QUANTUM_LENGTH = 32 * 1024;

  private final FragmentQueue fragments;
  private final long maxRetainedBytes;
  private final long targetDelayNs;
  private long byteLimit = Long.MAX_VALUE;

  /**
   * A session with a shorter backlog is no cause of overload, so the limit does not apply to it.
   */
  private long exemptBacklogBytes;

  private double peakOfferedBytes;
  private boolean isOverloaded;
  private double resolvedBytesPerNs;
  private double peakBytesPerNs;
  private double excessLength;
  private long periodStartNs;
  private long progressTimeNs;
  private long outageEndNs;
  private long previousResolvedLength;
  private long previousBacklogLength;

  /**
   * {@code maxWaitNs} is how long a slot can wait for one gateway, which is no sign of overload.
   */
  LoadShedder(FragmentQueue fragments, long maxRetainedBytes, long maxWaitNs, long nowNs) {
    targetDelayNs = Math.max(MIN_TARGET_DELAY_NS, 2 * maxWaitNs);
    this.fragments = fragments;
    this.maxRetainedBytes = maxRetainedBytes;
    periodStartNs = nowNs;
    progressTimeNs = nowNs;
    outageEndNs = nowNs;
  }

  /** Returns whether nothing more may be retained, not even refusals. */
  boolean isFull() {
    return fragments.getRetainedBytes() >= maxRetainedBytes;
  }

  boolean hasResultCapacity() {
    return fragments.getUnresolvedResultLength()
        < Math.min(MAX_RESULT_LENGTH, maxRetainedBytes / 8);
  }

  boolean shouldPausePublisher(GatewaySession session) {
    return isFull()
        || (!hasResultCapacity() && session.resultBytesSincePause >= RESULT_QUANTUM_LENGTH);
  }

  /** Counts {@code length} bytes that {@code session} offers, and returns whether they fit. */
  boolean admitBytes(GatewaySession session, int length) {
    // A frame can hold a whole period's orders, so its excess is charged to the following periods.
    boolean isAdmitted =
        session.chargedBytes < byteLimit || session.backlogBytes + length <= exemptBacklogBytes;
    session.backlogBytes += isAdmitted ? length : 0;
    session.chargedBytes += isAdmitted ? length : 0;
    session.offeredBytes += length;
    return isAdmitted;
  }

  /** Starts a period, whose limit follows from what the sessions offered in the last one. */
  void startPeriod(List<GatewaySession> sessions, long nowNs) {
    long elapsedNs = nowNs - periodStartNs;
    periodStartNs = nowNs;
    detectOverload(elapsedNs, nowNs);
    long offeredBytes = 0;
    for (int index = 0; index < sessions.size(); index++) {
      offeredBytes += sessions.get(index).offeredBytes;
    }
    // A share of the last period alone would refuse the light senders whenever a heavy one pauses.
    peakOfferedBytes =
        Math.max(
            (double) offeredBytes,
            peakOfferedBytes * DEMAND_TIME_CONSTANT_NS / (DEMAND_TIME_CONSTANT_NS + elapsedNs));
    double memoryShare = 2 - 2.0 * fragments.getRetainedBytes() / maxRetainedBytes;
    long budgetBytes =
        memoryShare >= 1 ? Long.MAX_VALUE : (long) (Math.max(0, memoryShare) * peakOfferedBytes);
    if (isOverloaded) {
      budgetBytes = Math.min(budgetBytes, (long) (computeAdmittedBytesPerNs() * elapsedNs));
    }
    long previousLimit = byteLimit;
    byteLimit =
        budgetBytes >= offeredBytes
            ? budgetBytes
            : computeFairLimit(
                sessions.stream().mapToLong(session -> session.offeredBytes).toArray(),
                (double) budgetBytes / offeredBytes);
    exemptBacklogBytes =
        Math.min(BURST_LENGTH / 2, maxRetainedBytes / 8) / Math.max(1, sessions.size());
    for (int index = 0; index < sessions.size(); index++) {
      GatewaySession session = sessions.get(index);
      session.offeredBytes = 0;
      session.chargedBytes = Math.max(0, session.chargedBytes - previousLimit);
      updateBacklog(session);
    }
  }

  /** Reduces the session's backlog by the share of its orders that have got an outcome. */
  private static void updateBacklog(GatewaySession session) {
    long previousCount = session.nextGatewaySequence - session.backlogStartSequence;
    long remainingCount = session.nextGatewaySequence - session.nextOutcomeSequence;
    session.backlogBytes *= (double) remainingCount / Math.max(1, previousCount);
    session.backlogStartSequence = session.nextOutcomeSequence;
  }

  /** Returns the limit under which the sum of the limited demands is {@code share} of the total. */
  static long computeFairLimit(long[] demands, double share) {
    Arrays.sort(demands);
    long remaining = (long) (Math.max(0, share) * Arrays.stream(demands).sum());
    for (int index = 0; index < demands.length; index++) {
      long equalShare = remaining / (demands.length - index);
      if (demands[index] >= equalShare) {
        return equalShare;
      }
      remaining -= demands[index];
    }
    return remaining;
  }

  private void detectOverload(long elapsedNs, long nowNs) {
    long backlogLength = fragments.getBacklogLength();
    long resolvedLength = fragments.getResolvedLength() - previousResolvedLength;
    long admittedLength = resolvedLength + backlogLength - previousBacklogLength;
    previousResolvedLength += resolvedLength;
    previousBacklogLength = backlogLength;
    progressTimeNs = resolvedLength > 0 ? nowNs : progressTimeNs;
    if (nowNs - progressTimeNs > MIN_TARGET_DELAY_NS / 2) {
      // No leader is committing, so the rates say nothing about its capacity.
      outageEndNs = nowNs - progressTimeNs > MIN_OUTAGE_NS ? nowNs : outageEndNs;
      return;
    }
    resolvedBytesPerNs =
        (resolvedBytesPerNs * MIN_TARGET_DELAY_NS + resolvedLength)
            / (MIN_TARGET_DELAY_NS + elapsedNs);
    peakBytesPerNs =
        Math.max(
            resolvedBytesPerNs,
            peakBytesPerNs * PEAK_TIME_CONSTANT_NS / (PEAK_TIME_CONSTANT_NS + elapsedNs));
    excessLength =
        Math.clamp(
            excessLength + admittedLength - peakBytesPerNs * elapsedNs, 0, (double) backlogLength);
    // Until the leader has worked on the backlog, the peak rate is only the earlier load.
    boolean isCapacityKnown = nowNs - outageEndNs > CAPACITY_MEASUREMENT_NS;
    boolean isAboveTarget =
        isOverloaded
            ? backlogLength
                > Math.max((double) BURST_LENGTH, resolvedBytesPerNs * targetDelayNs / 2)
            : excessLength > BURST_LENGTH + peakBytesPerNs * targetDelayNs
                || (isCapacityKnown
                    && backlogLength
                        > Math.max(MIN_OUTAGE_LENGTH, peakBytesPerNs * MAX_DRAIN_TIME_NS));
    isOverloaded = isAboveTarget && fragments.getBacklogAgeNs(nowNs) > IN_FLIGHT_AGE_NS;
  }

  /**
   * Returns the rate that brings the backlog to the target delay, and leaves room for light
   * senders.
   */
  private double computeAdmittedBytesPerNs() {
    double targetLength = resolvedBytesPerNs * targetDelayNs;
    return resolvedBytesPerNs * Math.max(0.1, targetLength / fragments.getBacklogLength());
  }
}
