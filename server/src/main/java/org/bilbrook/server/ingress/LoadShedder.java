package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;

/**
 * Decides how many bytes each gateway may add in one period while the backlog is too large. The
 * limit is max-min fair, so the heaviest senders are refused first.
 *
 * <p>The admitted share falls with the backlog's memory, and with its delay while the leader makes
 * progress. The delay is the backlog's age, or the time that it will take to resolve if that is
 * longer. It does not count during an outage, and counts only from 2 s on in the catch-up after it,
 * so a failover refuses nothing. See journal/overload.md.
 */
final class LoadShedder {
  private static final long MIN_SHEDDING_AGE_NS = MILLISECONDS.toNanos(250);

  /** A longer gap in progress may be the start of an outage, so it does not lower the share. */
  private static final long MIN_STALL_NS = MILLISECONDS.toNanos(30);

  /** A leader so overloaded that it looks like a series of outages must still get relief. */
  private static final long CATCH_UP_AGE_NS = MILLISECONDS.toNanos(2000);

  /**
   * Below this, a backlog may be a burst in a quiet market, whose rate is not the leader's limit.
   */
  private static final long MIN_ESTIMATED_BACKLOG_LENGTH = 2 << 20;

  /** A younger backlog is orders in flight, however large it is. */
  private static final long MIN_ESTIMATED_AGE_NS = MILLISECONDS.toNanos(30);

  private static final long RATE_TIME_CONSTANT_NS = MILLISECONDS.toNanos(250);

  private final FragmentQueue fragments;
  private final CatchUpTracker catchUp;
  private final long maxRetainedBytes;
  private final long sheddingAgeNs;
  private long byteLimit = Long.MAX_VALUE;
  private double delayShare = 1;
  private double resolvedBytesPerNs;
  private long rateResolvedLength;
  private long rateTimeNs;

  /**
   * {@code maxWaitNs} is how long a slot can wait for one gateway, which is no sign of overload.
   */
  LoadShedder(
      FragmentQueue fragments,
      CatchUpTracker catchUp,
      long maxRetainedBytes,
      long maxWaitNs,
      long nowNs) {
    sheddingAgeNs = Math.max(MIN_SHEDDING_AGE_NS, 2 * maxWaitNs);
    this.fragments = fragments;
    this.catchUp = catchUp;
    this.maxRetainedBytes = maxRetainedBytes;
    rateTimeNs = nowNs;
  }

  /** Returns whether nothing more may be retained, not even refusals. */
  boolean isFull() {
    return fragments.getRetainedBytes() >= maxRetainedBytes;
  }

  /** Counts {@code length} bytes that {@code session} offers, and returns whether they fit. */
  boolean admitBytes(GatewaySession session, int length) {
    // A frame can hold a whole period's orders, so its excess is charged to the following periods.
    boolean isAdmitted = session.chargedBytes < byteLimit;
    session.chargedBytes += isAdmitted ? length : 0;
    session.offeredBytes += length;
    return isAdmitted;
  }

  /** Starts a period, whose limit follows from what the sessions offered in the last one. */
  void startPeriod(List<GatewaySession> sessions, long nowNs) {
    updateResolutionRate(nowNs);
    double admittedShare = computeAdmittedShare(nowNs);
    long previousLimit = byteLimit;
    byteLimit =
        admittedShare >= 1
            ? Long.MAX_VALUE
            : computeFairLimit(
                sessions.stream().mapToLong(session -> session.offeredBytes).toArray(),
                admittedShare);
    for (int index = 0; index < sessions.size(); index++) {
      GatewaySession session = sessions.get(index);
      session.offeredBytes = 0;
      session.chargedBytes = Math.max(0, session.chargedBytes - previousLimit);
    }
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

  /** Periods without progress are left out, so that the rate outlasts a stall. */
  private void updateResolutionRate(long nowNs) {
    long length = fragments.getResolvedLength() - rateResolvedLength;
    long elapsedNs = nowNs - rateTimeNs;
    if (length > 0) {
      resolvedBytesPerNs =
          (resolvedBytesPerNs * RATE_TIME_CONSTANT_NS + length)
              / (RATE_TIME_CONSTANT_NS + elapsedNs);
    }
    rateResolvedLength += length;
    rateTimeNs = nowNs;
  }

  /** Returns the time that the backlog will take to resolve, or 0 if there is no estimate. */
  private double estimateDelayNs(long ageNs) {
    long excessLength = fragments.getBacklogLength() - MIN_ESTIMATED_BACKLOG_LENGTH;
    return ageNs < MIN_ESTIMATED_AGE_NS || resolvedBytesPerNs == 0
        ? 0
        : excessLength / resolvedBytesPerNs;
  }

  private double computeAdmittedShare(long nowNs) {
    long ageNs = fragments.getBacklogAgeNs(nowNs);
    long stallNs = Math.min(ageNs, catchUp.getTimeSinceProgressNs(nowNs));
    if (stallNs < MIN_STALL_NS || catchUp.isCatchingUp(nowNs)) {
      delayShare = computeDelayShare(ageNs, nowNs);
    }
    return Math.min(delayShare, 2 - 2.0 * fragments.getRetainedBytes() / maxRetainedBytes);
  }

  private double computeDelayShare(long ageNs, long nowNs) {
    long permittedAgeNs =
        Math.max(sheddingAgeNs, catchUp.isCatchingUp(nowNs) ? CATCH_UP_AGE_NS : 0);
    double delayNs = estimateDelayNs(ageNs);
    if (Math.max((double) ageNs, delayNs) <= permittedAgeNs
        || catchUp.getTimeSinceProgressNs(nowNs) > CATCH_UP_AGE_NS / 2) {
      return 1;
    }
    // The age responds late and overshoots, so its share falls slowly and light senders pass.
    double ageShare = Math.pow((double) permittedAgeNs / ageNs, 3);
    // The estimate responds at once, before a surge has queued many times the permitted age.
    return Math.min(ageShare, Math.pow(permittedAgeNs / Math.max(1, delayNs), 6));
  }
}
