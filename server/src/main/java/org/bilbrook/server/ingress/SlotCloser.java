package org.bilbrook.server.ingress;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.collections.ArrayListUtil;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.server.node.limits.TokenBucket;

/**
 * Closes a slot when the watermark of every awaited gateway has passed it.
 *
 * <p>Waiting for a late gateway delays the whole market, so it is charged: to the gateway, which is
 * dropped after {@code max_window}, and to its firm's credit, which lets one firm stall the market
 * for only a small share of the time. When n firms are late together the cause is probably the
 * exchange's network or a shared host, and each is charged 1/n² of the wait. See
 * journal/window-closing.md.
 *
 * <p>If every gateway is late, disconnected or missing the replies, the worker may be cut off from
 * them. It then waits until they can have left, and the leader hands them over. See
 * journal/bugs/ingress-cut-off-from-gateways.md.
 */
final class SlotCloser {
  /** Credit earned by a firm in each second. */
  private static final long CREDIT_NS_PER_SECOND = 5_000_000;

  private static final int CREDIT_CAPACITY_IN_WINDOWS = 4;

  /** A shorter stall of this worker fills no gateway's socket buffer. */
  private static final int MIN_BLOCKING_STALL_IN_WINDOWS = 4;

  /** A client that gave up a connection in a stall logs on again within this time of its end. */
  private static final long MAX_RECONNECT_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  /** Fewer firms cannot lengthen the frame interval of the others by being late. */
  private static final int MIN_CONGESTED_FIRM_COUNT = 4;

  /** Firms that have a worker to themselves can feign its isolation, but only this often. */
  private static final long MIN_CUT_OFF_INTERVAL_NS = TimeUnit.SECONDS.toNanos(60);

  /** A firm's remaining entitlement to be waited for. */
  static final class FirmCredit {
    private final TokenBucket creditNs;
    private long countedInScan;

    private FirmCredit(TokenBucket creditNs) {
      this.creditNs = creditNs;
    }
  }

  private final IngressSettings settings;
  private final long maxWindowNs;
  private final IngressMonitor monitor;
  private final Int2ObjectHashMap<FirmCredit> creditsByFirmId = new Int2ObjectHashMap<>();
  private final ArrayList<GatewayWindow> windows = new ArrayList<>();
  private final List<GatewayWindow> lateWindows = new ArrayList<>();
  private long closedThroughNs;
  private long cutOffThroughNs;
  private long scanNumber;
  private long previousDrainTimeNs;
  private long stallStartNs;
  private long stallEndNs;
  private long graceEndNs;
  private long cutOffEndNs;
  private long nextCutOffNs;
  private boolean isCutOff;
  private boolean isLosingGateways;
  private long peakFirmCount;
  private long peakEndNs;
  private long sharedLatenessNs;
  private int lastGatewayId = FragmentWriter.NO_GATEWAY_ID;
  private long previousScanTimeNs;
  private long maxScanGapNs;
  private int holdingGatewayId = FragmentWriter.NO_GATEWAY_ID;

  SlotCloser(IngressSettings settings, long maxWindowNs, IngressMonitor monitor) {
    this.monitor = monitor;
    this.settings = settings;
    this.maxWindowNs = maxWindowNs;
  }

  /** Returns the end of the last closed slot. */
  long getClosedThroughNs() {
    return closedThroughNs;
  }

  /**
   * Returns the time below which orders are refused. Slots that stay open for a handover admit no
   * older order on this worker's own sessions.
   */
  long getRefusedThroughNs() {
    return Math.max(closedThroughNs, cutOffThroughNs);
  }

  /**
   * Returns the gateway for which the last closure waited, or {@link FragmentWriter#NO_GATEWAY_ID}
   * if one stall of this thread took most of the time for which its first slot was open.
   */
  int getLastGatewayId() {
    return lastGatewayId;
  }

  /** Returns whether the worker holds its slots because it has lost all its gateways. */
  boolean isCutOff() {
    return isCutOff;
  }

  /**
   * Returns whether the worker is cut off, or will be if no gateway sends again. The leader then
   * defers the logons of its gateways, which may have seen a reset that this worker has not.
   */
  boolean isLosingGateways() {
    return isLosingGateways;
  }

  /**
   * Returns the start of a stall of this worker that can have caused a reconnection at {@code
   * logonTimeNs}, or {@link Long#MAX_VALUE}.
   */
  long findStallStartNs(long logonTimeNs) {
    return logonTimeNs - stallEndNs < MAX_RECONNECT_DELAY_NS ? stallStartNs : Long.MAX_VALUE;
  }

  /** Returns the time since the last call during which several firms were late together. */
  long takeSharedLatenessNs() {
    long latenessNs = sharedLatenessNs;
    sharedLatenessNs = 0;
    return latenessNs;
  }

  /** Adds a window, which is awaited from its first watermark on. */
  GatewayWindow addWindow(Logon logon, int firmId, long nowNs) {
    long capacityNs = CREDIT_CAPACITY_IN_WINDOWS * maxWindowNs;
    var window =
        new GatewayWindow(
            logon,
            creditsByFirmId.computeIfAbsent(
                firmId,
                _ -> new FirmCredit(new TokenBucket(CREDIT_NS_PER_SECOND, capacityNs, nowNs))));
    windows.add(window);
    return window;
  }

  void removeWindow(GatewayWindow window) {
    ArrayListUtil.fastUnorderedRemove(windows, window);
  }

  /**
   * Treats the window of a closed connection as late for up to {@code max_window}, if the other
   * connections may follow and start a hold.
   *
   * @return a time through which no slot closes while the window is awaited, or 0 if it is removed
   */
  long disconnectWindow(GatewayWindow window, long sessionId) {
    if (!window.isAwaited || !(isCutOff || isHoldAvailable(previousDrainTimeNs))) {
      removeWindow(window);
      return 0;
    }
    window.disconnectedSessionId = sessionId;
    window.dueNs = Math.min(window.dueNs, previousDrainTimeNs);
    window.watermarkNs = Math.max(window.watermarkNs, closedThroughNs);
    window.allowanceNs = 0;
    return window.watermarkNs + 1;
  }

  /** Ends the wait for a disconnected session, which the leader has closed or handed over. */
  void removeDisconnectedWindow(long sessionId) {
    windows.removeIf(window -> window.disconnectedSessionId == sessionId);
  }

  /**
   * Closes the slots that no gateway holds open, and returns whether there were any.
   *
   * @param deadlineNs lateness is judged at this time, or at an earlier call's if that is later.
   *     Every frame that arrived before it must have been processed, so that a stall of this thread
   *     is not charged to a gateway
   */
  boolean closeSlots(long deadlineNs, long nowNs) {
    long drainTimeNs = Math.max(previousDrainTimeNs, deadlineNs);
    long closableThroughNs = nowNs;
    int reachableCount = 0;
    int missingReplyCount = 0;
    long firstDueNs = Long.MAX_VALUE;
    long lastReachableWatermarkNs = 0;
    int previousHoldingGatewayId = holdingGatewayId;
    holdingGatewayId = FragmentWriter.NO_GATEWAY_ID;
    maxScanGapNs = Math.max(maxScanGapNs, nowNs - previousScanTimeNs);
    if (nowNs - previousScanTimeNs > MIN_BLOCKING_STALL_IN_WINDOWS * maxWindowNs) {
      // The orders of the last window before the stall may not have been sent or read yet.
      recordWorkerStall(previousScanTimeNs - maxWindowNs, nowNs);
    }
    previousScanTimeNs = nowNs;
    // The rest of a longer step is this worker's own delay, which can hide a shared stall.
    long elapsedNs = Math.min(drainTimeNs - previousDrainTimeNs, maxWindowNs / 2);
    long ownDelayNs = drainTimeNs - previousDrainTimeNs - elapsedNs;
    boolean isInGrace = drainTimeNs < graceEndNs;
    for (int index = 0; index < windows.size(); index++) {
      GatewayWindow window = windows.get(index);
      if (!window.isAwaited && window.isDisconnected()) {
        ArrayListUtil.fastUnorderedRemove(windows, index--);
        continue;
      }
      if (!window.isAwaited) {
        closableThroughNs = limitClosure(closableThroughNs, window, nowNs - window.minOpenNs);
        continue;
      }
      if (drainTimeNs > window.dueNs) {
        if (ownDelayNs > 0) {
          window.catchUpEndNs = Math.max(window.catchUpEndNs, drainTimeNs + ownDelayNs);
        }
        if (window.isCatchingUp(drainTimeNs) && !window.isDisconnected()) {
          // Its frames wait in a socket buffer, or behind one that the stall has filled.
          reachableCount++;
          closableThroughNs = limitClosure(closableThroughNs, window, window.watermarkNs);
          continue;
        }
        window.isAwaited = drainTimeNs >= window.creditStartNs;
        if (window.isAwaited) {
          lateWindows.add(window);
          firstDueNs = Math.min(firstDueNs, window.dueNs);
        }
        continue;
      }
      if (window.isMissingReplies) {
        missingReplyCount++;
      } else if (!window.isDisconnected()) {
        reachableCount++;
        lastReachableWatermarkNs = Math.max(lastReachableWatermarkNs, window.watermarkNs);
      }
      if (window.allowanceNs == 0 || isInGrace) {
        closableThroughNs = limitClosure(closableThroughNs, window, window.watermarkNs);
      } else {
        long expiredThroughNs = drainTimeNs - window.allowanceNs;
        closableThroughNs =
            limitClosure(closableThroughNs, window, Math.max(window.watermarkNs, expiredThroughNs));
      }
    }
    isCutOff &= lateWindows.size() + missingReplyCount > 0 && nowNs < cutOffEndNs;
    isLosingGateways = isCutOff;
    if (!lateWindows.isEmpty()) {
      // A gateway on demand is late only after a whole heartbeat interval.
      isLosingGateways |= lastReachableWatermarkNs < firstDueNs && isHoldAvailable(drainTimeNs);
      closableThroughNs =
          chargeLateWindows(closableThroughNs, drainTimeNs, elapsedNs, reachableCount == 0);
      lateWindows.clear();
    }
    if (isCutOff) {
      cutOffThroughNs = drainTimeNs - maxWindowNs;
    }
    previousDrainTimeNs = drainTimeNs;
    if (closableThroughNs < closedThroughNs + settings.slotNs()) {
      return false;
    }
    long previousThroughNs = closedThroughNs;
    closedThroughNs = closableThroughNs - closableThroughNs % settings.slotNs();
    boolean hasStalled = maxScanGapNs > (nowNs - previousThroughNs) / 2;
    lastGatewayId = hasStalled ? FragmentWriter.NO_GATEWAY_ID : previousHoldingGatewayId;
    maxScanGapNs = 0;
    return true;
  }

  /** {@code startNs} is negative in the first scan, which follows no stall. */
  private void recordWorkerStall(long startNs, long endNs) {
    if (startNs < 0) {
      return;
    }
    stallStartNs = Math.min(startNs, findStallStartNs(startNs));
    stallEndNs = endNs;
    for (int index = 0; index < windows.size(); index++) {
      GatewayWindow window = windows.get(index);
      window.workerStallStartNs = Math.min(window.workerStallStartNs, startNs);
    }
  }

  /** Returns the lower of the two times, and notes {@code window} if that is {@code limitNs}. */
  private long limitClosure(long closableThroughNs, GatewayWindow window, long limitNs) {
    if (limitNs >= closableThroughNs) {
      return closableThroughNs;
    }
    holdingGatewayId = window.logon.gatewayId();
    return limitNs;
  }

  /** Limits {@code punctualThroughNs} by the watermarks of the late gateways that stay awaited. */
  private long chargeLateWindows(
      long punctualThroughNs, long drainTimeNs, long elapsedNs, boolean areAllLost) {
    long lateFirmCount = countFirms(lateWindows);
    // Some gateway is the last to recover from a shared stall, which must not end its wait.
    if (lateFirmCount >= peakFirmCount || drainTimeNs > peakEndNs) {
      peakFirmCount = lateFirmCount;
      peakEndNs = drainTimeNs + 2 * maxWindowNs;
    }
    if (lateFirmCount > 1) {
      // Gateways on demand may be in the same stall, and their orders may arrive last.
      graceEndNs = drainTimeNs + settings.slackNs();
    }
    if (lateFirmCount >= MIN_CONGESTED_FIRM_COUNT) {
      sharedLatenessNs += drainTimeNs - previousDrainTimeNs;
    }
    boolean canStartHold = areAllLost && isHoldAvailable(drainTimeNs);
    boolean isSharedStall = canStartHold && isSharedStall(lateFirmCount);
    long closableThroughNs = punctualThroughNs;
    for (int index = 0; index < lateWindows.size(); index++) {
      GatewayWindow window = lateWindows.get(index);
      long latenessNs = drainTimeNs - window.dueNs;
      long waitedNs = Math.min(latenessNs, elapsedNs);
      long chargeNs = Math.ceilDiv(waitedNs, peakFirmCount * peakFirmCount);
      window.stallChargeNs += chargeNs;
      window.isAwaited =
          window.firmCredit.creditNs.takeTokens(chargeNs, drainTimeNs) == chargeNs
              && window.stallChargeNs <= maxWindowNs
              && latenessNs
                  <= Math.max(
                      maxWindowNs, window.isDisconnected() ? 0 : settings.maxSharedStallNs());
      // A logoff in a shared stall must not spend the hold. A connected window starts it on expiry.
      if (!window.isAwaited && canStartHold && !(window.isDisconnected() && isSharedStall)) {
        canStartHold = false;
        isCutOff = true;
        cutOffEndNs = window.dueNs + settings.silenceTimeoutNs() * 5 / 3;
        nextCutOffNs = drainTimeNs + MIN_CUT_OFF_INTERVAL_NS;
        monitor.recordCutOff(lateWindows.size(), latenessNs);
      }
      window.isAwaited |= isCutOff;
      if (window.isAwaited) {
        closableThroughNs = limitClosure(closableThroughNs, window, window.watermarkNs);
      } else if (!window.isDisconnected()) {
        monitor.recordExpiredWait(window.logon, latenessNs, lateFirmCount);
      }
    }
    return closableThroughNs;
  }

  private boolean isHoldAvailable(long drainTimeNs) {
    return drainTimeNs >= nextCutOffNs && countFirms(windows) >= MIN_CONGESTED_FIRM_COUNT;
  }

  /**
   * Returns whether most of {@code lateFirmCount} firms, and at least two, have a late window that
   * is connected and misses no replies.
   */
  private boolean isSharedStall(long lateFirmCount) {
    int stalledFirmCount =
        countFirms(lateWindows, window -> !window.isDisconnected() && !window.isMissingReplies);
    return stalledFirmCount > Math.max(1, lateFirmCount / 2);
  }

  /** Returns the number of firms with an awaited window among {@code candidates}. */
  private int countFirms(List<GatewayWindow> candidates) {
    return countFirms(candidates, _ -> true);
  }

  private int countFirms(List<GatewayWindow> candidates, Predicate<GatewayWindow> filter) {
    scanNumber++;
    int firmCount = 0;
    for (int index = 0; index < candidates.size(); index++) {
      GatewayWindow window = candidates.get(index);
      FirmCredit credit = window.firmCredit;
      if (window.isAwaited && credit.countedInScan != scanNumber && filter.test(window)) {
        credit.countedInScan = scanNumber;
        firmCount++;
      }
    }
    return firmCount;
  }
}
