package org.bilbrook.client.selection;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.bilbrook.client.Endpoint;
import org.jspecify.annotations.Nullable;

/** A connection or an attempt, and what its server has reported. */
final class Link {
  /** From best to worst. A client switches only to a strictly better server. */
  enum Health {
    HEALTHY,
    DRAINING,
    IMPAIRED,
    BEHIND,
    SILENT,
    CONNECTING
  }

  /** Longer than an election, during which no server advances. */
  private static final long STALL_TIMEOUT_NS = SECONDS.toNanos(1);

  /** A local server that does not advance for this long is judged like any other. */
  private static final long LOCAL_STALL_TIMEOUT_NS = SECONDS.toNanos(3);

  /** A server that does not advance for this long, while another of its term does, is cut off. */
  private static final long CUT_OFF_TIMEOUT_NS = SECONDS.toNanos(3);

  private static final int TRANSIT_SAMPLE_COUNT = 6;

  final Host host;
  final Endpoint endpoint;
  final long dialTimeNs;
  @Nullable ServerProgress progress;
  long statusTimeNs;
  boolean isDraining;
  boolean isSilent;
  boolean isLocal;
  boolean isReturnRequested;

  /** 0 unless the server has stated one. */
  long pathToleranceNs;

  /** The best position of any server at {@link #targetTimeNs}, which this one has yet to reach. */
  private @Nullable ServerProgress target;

  private final long[] transitsNs = new long[TRANSIT_SAMPLE_COUNT];
  private long transitCount;
  private long lastSendTimeNs;
  private long lastArrivalTimeNs;
  private @Nullable ServerProgress previousBest;
  private long targetTimeNs;
  private long advanceTimeNs;

  /** The time for which the server had been advancing without a stall, or -1 until it advances. */
  private long advanceDurationNs = -1;

  private boolean isTargetOverdue;
  private boolean isBehind;

  Link(Host host, long nowNs) {
    this.host = host;
    endpoint = host.getNextWorker();
    dialTimeNs = nowNs;
    statusTimeNs = nowNs;
    advanceTimeNs = nowNs;
  }

  Health getHealth(long nowNs) {
    if (progress == null) {
      return Health.CONNECTING;
    } else if (isSilent) {
      return Health.SILENT;
    } else if (isLocal && statusTimeNs - advanceTimeNs <= LOCAL_STALL_TIMEOUT_NS) {
      return Health.HEALTHY;
    } else if (isBehind) {
      return Health.BEHIND;
    } else if (host.impairedEndNs - nowNs > 0) {
      return Health.IMPAIRED;
    }
    return isDraining ? Health.DRAINING : Health.HEALTHY;
  }

  /** Returns whether the last report repeated the one before it. */
  boolean isStalled() {
    return statusTimeNs != advanceTimeNs;
  }

  /** A server that does not advance may be cut off, but that is no evidence that another is not. */
  boolean isHealthyAndAdvancing(long nowNs) {
    return getHealth(nowNs) == Health.HEALTHY && statusTimeNs - advanceTimeNs <= STALL_TIMEOUT_NS;
  }

  void markBehind() {
    isTargetOverdue = true;
    isBehind = true;
  }

  /** Of messages that arrive together, as after a pause of the client, only the last counts. */
  void recordTransit(long sendTimeNs, long nowNs) {
    if (transitCount == 0 || 2 * (nowNs - lastArrivalTimeNs) > sendTimeNs - lastSendTimeNs) {
      transitCount++;
    }
    transitsNs[(int) (transitCount % TRANSIT_SAMPLE_COUNT)] = nowNs - sendTimeNs;
    lastSendTimeNs = sendTimeNs;
    lastArrivalTimeNs = nowNs;
  }

  /**
   * Every recent sample must be slower, so that neither a queue nor a clock step counts. The other
   * path's jitter adds to the margin, since a client that is short of CPU reads both paths late.
   */
  boolean hasSlowerPathThan(Link other, long maxExtraTransitNs) {
    if (Math.min(transitCount, other.transitCount) < TRANSIT_SAMPLE_COUNT || other.isSilent) {
      return false;
    }
    long otherMaxNs = Long.MIN_VALUE;
    for (long transitNs : other.transitsNs) {
      otherMaxNs = Math.max(otherMaxNs, transitNs);
    }
    long jitterNs = otherMaxNs - other.findMinTransitNs();
    return findMinTransitNs() - otherMaxNs > maxExtraTransitNs + jitterNs;
  }

  /** Returns whether the fastest recent transit exceeds the other's by both paths' tolerances. */
  boolean isFartherThan(Link other) {
    return Math.min(transitCount, other.transitCount) >= TRANSIT_SAMPLE_COUNT
        && Math.min(pathToleranceNs, other.pathToleranceNs) > 0
        && findMinTransitNs() - other.findMinTransitNs() > pathToleranceNs + other.pathToleranceNs;
  }

  /** Like {@link #isFartherThan}, but for every recent transit and beyond the jitter. */
  boolean isAlwaysFartherThan(Link other) {
    return isFartherThan(other)
        && hasSlowerPathThan(other, pathToleranceNs + other.pathToleranceNs);
  }

  private long findMinTransitNs() {
    long minNs = Long.MAX_VALUE;
    for (long transitNs : transitsNs) {
      minNs = Math.min(minNs, transitNs);
    }
    return minNs;
  }

  /**
   * Only a report that misses an earlier target by {@code maxLagNs} counts against the server, so
   * neither a pause of the client nor different reporting intervals do. A server that has long been
   * cut off gets no such delay.
   *
   * @param best the latest position of any server, including {@code reported}
   * @param bestLink the link of that server
   */
  void recordProgress(
      ServerProgress reported, ServerProgress best, Link bestLink, long maxLagNs, long nowNs) {
    if (progress == null) {
      isTargetOverdue = best.positionNs() - reported.positionNs() > maxLagNs;
    }
    if (!reported.equals(progress)) {
      if (progress != null) {
        long intervalNs = nowNs - advanceTimeNs;
        advanceDurationNs =
            advanceDurationNs < 0 || intervalNs > STALL_TIMEOUT_NS
                ? 0
                : advanceDurationNs + intervalNs;
      }
      advanceTimeNs = nowNs;
    }
    progress = reported;
    statusTimeNs = nowNs;
    isSilent = false;
    // In an outage all servers stop, at slightly different positions.
    boolean isOutage =
        best.equals(previousBest)
            && reported.term() == best.term()
            && best.positionNs() - reported.positionNs() <= maxLagNs / 2;
    previousBest = best;
    boolean isBest = isOutage || !reported.isBefore(best);
    if (isBest || target == null || !reported.isBefore(target)) {
      isBehind = isTargetOverdue && !isBest;
      isTargetOverdue = false;
      target = isBest ? null : best;
      targetTimeNs = nowNs;
    } else if (nowNs - targetTimeNs > maxLagNs) {
      markBehind();
    }
    // After a pause of all replicas, the first server to resume is far ahead of the others.
    if (nowNs - advanceTimeNs > CUT_OFF_TIMEOUT_NS
        && bestLink.advanceDurationNs > maxLagNs
        && reported.epoch() == best.epoch()
        && reported.term() == best.term()
        && best.positionNs() - reported.positionNs() > maxLagNs) {
      markBehind();
    }
  }
}
