package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.limits.TokenBucket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and logs a worker's events. Log lines are rate-limited, because they are written on the
 * worker's thread and a firm can cause them.
 */
final class IngressMonitor {
  static final Logger LOG = LoggerFactory.getLogger(IngressWorker.class);

  private static final int LOG_LINES_PER_SECOND = 20;
  private static final int LOG_BURST_COUNT = 50;
  private static final long MAX_RECORDED_WINDOW_NS = SECONDS.toNanos(10);
  private static final long PERCENTILE_PERIOD_NS = SECONDS.toNanos(1);

  private final int sourceId;
  private final NanoClock clock;
  private final TokenBucket logLines;
  private final TokenBucket expiredWaitLines;
  private final Histogram windowsNs = new Histogram(1000, MAX_RECORDED_WINDOW_NS, 2);
  private final long[] refusedCounts = new long[RefusalReason.values().length];
  private final Map<String, Integer> unloggedMoveCountsByCause = new TreeMap<>();
  private long suppressedLineCount;
  private long frameCount;
  private long datagramCount;
  private long streamRequestCount;
  private long replyCount;
  private long acceptedCount;
  private long flooredRunCount;
  private long expiredWaitCount;
  private long disconnectCount;
  private long moveCount;
  private long percentileDueNs;
  private long windowP50Ns;
  private long windowP99Ns;

  IngressMonitor(int sourceId, NanoClock clock) {
    long nowNs = clock.nanoTime();
    this.clock = clock;
    this.sourceId = sourceId;
    logLines = new TokenBucket(LOG_LINES_PER_SECOND, LOG_BURST_COUNT, nowNs);
    expiredWaitLines = new TokenBucket(2, 2, nowNs);
    percentileDueNs = nowNs;
  }

  void recordFrame() {
    frameCount++;
  }

  void recordDatagram() {
    datagramCount++;
  }

  void recordStreamRequest() {
    streamRequestCount++;
  }

  void recordReply() {
    replyCount++;
  }

  /**
   * Counts the acknowledgements of {@code block}, or those of its refusals that the leader made.
   */
  @SuppressWarnings("EnumOrdinal") // Only this class uses the index.
  void recordOutcomes(GatewaySession session, OutcomeBlock block, long nowNs) {
    if (block.getFirstGatewaySequence() < session.logonGatewaySequence) {
      return;
    }
    if (!block.isRefusal()) {
      acceptedCount += block.getCount();
      return;
    }
    RefusalReason reason = block.getRefusalReason();
    long leaderCount = block.getCount() - session.pendingRefusalCounts[reason.ordinal()];
    if (leaderCount > 0) {
      recordRefused(session, (int) leaderCount, reason, nowNs);
    }
    session.pendingRefusalCounts[reason.ordinal()] -= block.getCount();
  }

  void recordFlooredRun() {
    flooredRunCount++;
  }

  /** Records that the slots from an age of {@code windowNs} on were closed together. */
  void recordWindow(long windowNs, long slotCount, long slotNs) {
    for (long index = 0; index < Math.min(slotCount, 1000); index++) {
      windowsNs.recordValue(Math.clamp(windowNs - index * slotNs, 0, MAX_RECORDED_WINDOW_NS));
    }
  }

  @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
  void recordRefused(GatewaySession session, int count, RefusalReason reason, long nowNs) {
    refusedCounts[reason.ordinal()] += count;
    session.pendingRefusalCounts[reason.ordinal()] += count;
    if (session.limits.refusalLogLines.tryTakeToken(nowNs) && tryLog(nowNs)) {
      LOG.info("Refusing {} orders of {}: {}", count, session, reason);
    }
  }

  void recordExpiredWait(Logon logon, long latenessNs, long lateFirmCount) {
    expiredWaitCount++;
    long nowNs = clock.nanoTime();
    // A shared stall ends many waits at once, and one line describes them all.
    if (expiredWaitLines.tryTakeToken(nowNs) && tryLog(nowNs)) {
      LOG.info(
          "Closing slots without {}: its frame is {} us late; {} firms are late",
          logon,
          latenessNs / 1000,
          lateFirmCount);
    }
  }

  void recordExpiredHandover(GatewaySession session, long nowNs) {
    if (tryLog(nowNs)) {
      LOG.warn("Ending the handover of {}: it did not resend its orders in time", session);
    }
  }

  void recordCutOff(int lateCount, long latenessNs) {
    LOG.warn(
        "Holding the slots until the gateways can have moved: {} are {} us late or disconnected,"
            + " and no other receives replies",
        lateCount,
        latenessNs / 1000);
  }

  /** Records a Move message. The next {@link #createStatus} logs one line for each cause. */
  void recordMove(String cause) {
    moveCount++;
    unloggedMoveCountsByCause.merge(cause, 1, Integer::sum);
  }

  /** Records a connection that the worker closes; {@code peer} is a session or an address. */
  void recordDisconnect(Object peer, DisconnectCode code, String reason, long nowNs) {
    disconnectCount++;
    if (tryLog(nowNs)) {
      LOG.warn("Disconnecting {}: {}: {}", peer, code, reason);
    }
  }

  /** Records a connection that the gateway or the transport closed. */
  void recordClosed(Object peer, String reason, long nowNs) {
    if (tryLog(nowNs)) {
      LOG.info("Lost the connection of {}: {}", peer, reason);
    }
  }

  /** Call it before the session's {@code clockStatus} is updated. */
  void recordClockStatus(GatewaySession session, ClockStatus status, long nowNs) {
    if (status.isFlagged() && tryLog(nowNs)) {
      LOG.warn(
          "Flagged the clock of {}: {} ({})",
          session,
          status.getReason(),
          session.estimator.describeOffsets());
    } else if (!status.isFlagged() && session.clockStatus.isFlagged() && tryLog(nowNs)) {
      LOG.info("The clock of {} has recovered", session);
    }
  }

  IngressStatus createStatus(
      boolean isReady,
      boolean isEvacuating,
      List<GatewaySession> sessions,
      long frameIntervalNs,
      long retainedBytes,
      long nowNs) {
    if (nowNs - percentileDueNs >= 0) {
      percentileDueNs = nowNs + PERCENTILE_PERIOD_NS;
      windowP50Ns = windowsNs.getValueAtPercentile(50);
      windowP99Ns = windowsNs.getValueAtPercentile(99);
      windowsNs.reset();
    }
    unloggedMoveCountsByCause.forEach(
        (cause, count) -> LOG.info("Asked {} gateways to move {}", count, cause));
    unloggedMoveCountsByCause.clear();
    int gatewayCount = 0;
    GatewaySession slowest = null;
    List<GatewayClockReport> gateways = GatewayClockReport.createReports(sessions);
    for (GatewaySession session : sessions) {
      gatewayCount += session.isEstablished ? 1 : 0;
      if (session.window.isAwaited
          && (slowest == null || session.window.meanWaitNs > slowest.window.meanWaitNs)) {
        slowest = session;
      }
    }
    Map<RefusalReason, Long> refusals = new EnumMap<>(RefusalReason.class);
    RefusalReason[] reasons = RefusalReason.values();
    for (int index = 0; index < reasons.length; index++) {
      refusals.put(reasons[index], refusedCounts[index]);
    }
    return new IngressStatus(
        sourceId,
        isReady,
        isEvacuating,
        gatewayCount,
        frameIntervalNs,
        retainedBytes,
        frameCount,
        datagramCount,
        streamRequestCount,
        replyCount,
        acceptedCount,
        refusals,
        flooredRunCount,
        expiredWaitCount,
        disconnectCount,
        moveCount,
        windowP50Ns,
        windowP99Ns,
        slowest == null
            ? null
            : new IngressStatus.SlowestGateway(
                slowest.gatewayId,
                slowest.firm.name(),
                slowest.pace.transitNs,
                slowest.window.meanWaitNs),
        gateways,
        gateways.stream().filter(gateway -> gateway.status().isFlagged()).toList());
  }

  private boolean tryLog(long nowNs) {
    if (!logLines.tryTakeToken(nowNs)) {
      suppressedLineCount++;
      return false;
    }
    if (suppressedLineCount > 0) {
      LOG.warn("Suppressed {} log lines", suppressedLineCount);
      suppressedLineCount = 0;
    }
    return true;
  }
}
