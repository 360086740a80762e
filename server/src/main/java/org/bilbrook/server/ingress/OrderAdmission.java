package org.bilbrook.server.ingress;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.time.MarketClock;
import org.jspecify.annotations.Nullable;

/**
 * Accepts or refuses each order of a frame, and appends the decisions to the open fragment as runs.
 * A frame whose orders are all in their window, which is the normal case, is copied as one run.
 */
final class OrderAdmission {

  private final UnsafeBuffer flooredRecords =
      new UnsafeBuffer(new byte[GatewayMessages.MAX_FRAME_LENGTH]);
  private final RunSplitter runs = new RunSplitter(this::findRefusalReason);
  private final FragmentQueue fragments;
  private final SlotCloser closer;
  private final LoadShedder shedder;
  private final IngressMonitor monitor;
  private final MarketClock marketClock;
  private final long maxWindowNs;

  // The frame in progress.
  private long nowNs;
  private long baseTimeNs;
  private long earliestTimeNs;
  private long latestTimeNs;
  private long repairFloorNs;

  /** An earlier order is in time only because its slot has waited longer than usual. */
  private long punctualTimeNs;

  private long backlogStartNs;
  private long handoverBoundNs;
  private long frameFloorNs;
  private boolean isLimitedToCancels;

  /** In an overload, a heavy sender's frames can be late because this worker read them slowly. */
  private boolean isHeavySender;

  OrderAdmission(
      FragmentQueue fragments,
      SlotCloser closer,
      LoadShedder shedder,
      IngressMonitor monitor,
      MarketClock marketClock,
      long maxWindowNs) {
    this.fragments = fragments;
    this.closer = closer;
    this.shedder = shedder;
    this.monitor = monitor;
    this.marketClock = marketClock;
    this.maxWindowNs = maxWindowNs;
  }

  /** Appends a publisher's results, which are never refused. */
  void admitResults(GatewaySession session, Frame frame, long receiveTimeNs) {
    nowNs = receiveTimeNs;
    startRun(session, frame.orderCount)
        .addResults(frame.orderCount, frame.buffer, frame.recordsOffset, frame.recordsLength);
    int length = frame.recordsLength + FragmentWriter.RUN_HEADER_LENGTH;
    fragments.markResults(length);
    session.resultBytesSincePause += length;
  }

  /**
   * Decides the orders of {@code frame}, whose probe the session's estimator already has.
   *
   * @param readDelayNs how long the frame is known to have waited for this worker
   */
  void admitOrders(
      GatewaySession session,
      Frame frame,
      long receiveTimeNs,
      long marketTimeNs,
      long readDelayNs) {
    nowNs = receiveTimeNs;
    // Each run costs the leader work and memory, so a flood's consecutive refusals share one. They
    // add nothing to the backlog, and so are no demand.
    isLimitedToCancels = session.firm.isSuspended();
    if (shedder.isFull()) {
      deferRefusals(session, frame.orderCount, RefusalReason.OVERLOADED);
      return;
    }
    if (isLimitedToCancels && (frame.flags == 0 || !session.firm.access().allowsCancels())) {
      deferRefusals(session, frame.orderCount, RefusalReason.SUSPENDED);
      return;
    }
    if (session.rangeCheck.isPending(marketClock)) {
      // If this node's clock has jumped, the session ends first and the gateway resends the orders.
      deferRefusals(session, frame.orderCount, RefusalReason.CLOCK_OUT_OF_RANGE);
      return;
    }
    if (session.estimator.getStatus().isBeyondWindow()) {
      if (admitBytes(session, frame, FragmentWriter.RUN_HEADER_LENGTH)) {
        refuseOrders(session, frame.orderCount, RefusalReason.CLOCK_OUT_OF_RANGE);
      }
      return;
    }

    baseTimeNs = frame.baseStampNs - session.estimator.getCorrectionNs();
    earliestTimeNs = Math.max(closer.getRefusedThroughNs(), session.closedThroughNs);
    frameFloorNs = 0;
    isHeavySender = shedder.isAboveFairRate(session);
    if (session.handover.isResending()) {
      // The age and the clock's bound, which a delayed first probe widens, share one limit.
      long maxAgeNs = BoundLimits.MAX_INGRESS_BOUND_NS - session.estimator.getBoundNs();
      long oldestTimeNs = marketTimeNs - Math.clamp(maxAgeNs, 0, BoundLimits.MAX_RESENT_AGE_NS);
      long openTimeNs = Math.max(session.closedThroughNs, session.backlogStartNs);
      earliestTimeNs = Math.min(earliestTimeNs, Math.max(openTimeNs, oldestTimeNs));
    }
    // The clock was not observed when resent orders were stamped, so only their age limits the
    // error.
    handoverBoundNs =
        session.handover.isResending() ? Math.max(0, marketTimeNs - earliestTimeNs) : 0;
    if (session.hasWatermark && session.window.watermarkNs >= earliestTimeNs) {
      // A correction that has grown since the watermark does not make the orders after it late.
      // They are raised to the watermark, which is still open. See journal/window-closing.md.
      long promisedNs = session.watermarkStampNs - session.estimator.getCorrectionNs();
      earliestTimeNs = Math.clamp(promisedNs, earliestTimeNs - maxWindowNs, earliestTimeNs);
      // A backlog keeps old slots open, which must not admit an order to be raised without limit.
      long maxRaiseNs = maxWindowNs + session.estimator.getJitterExtentNs();
      earliestTimeNs =
          Math.max(earliestTimeNs, Math.min(promisedNs, session.window.watermarkNs) - maxRaiseNs);
    }
    latestTimeNs = marketTimeNs + maxWindowNs;
    repairFloorNs = session.repairFloorNs;
    punctualTimeNs =
        marketTimeNs - readDelayNs - Math.max(maxWindowNs, session.window.getUsualWaitNs());
    backlogStartNs = Math.min(session.backlogStartNs, session.window.workerStallStartNs);
    long tokenCount = session.limits.getOrderTokenCount(nowNs);
    boolean isSingleRun =
        tokenCount >= frame.orderCount
            && !isLimitedToCancels
            && findRefusalReason(frame.minTimeOffsetNs) == null
            && findRefusalReason(frame.maxTimeOffsetNs) == null;
    int length =
        isSingleRun
            ? frame.recordsLength + FragmentWriter.RUN_HEADER_LENGTH
            : runs.measureRuns(frame, tokenCount);
    if (length > 0 && !admitBytes(session, frame, length)) {
      return;
    }
    if (isSingleRun) {
      acceptOrders(
          session,
          frame,
          frame.orderCount,
          frame.recordsOffset,
          frame.recordsLength,
          frame.minTimeOffsetNs,
          frame.maxTimeOffsetNs);
      session.limits.chargeFrame(frame.orderCount, frame.orderCount, nowNs);
    } else {
      appendRuns(session, frame, tokenCount);
    }
  }

  /** Returns whether runs of {@code length} bytes may follow. Otherwise refuses {@code frame}. */
  private boolean admitBytes(GatewaySession session, Frame frame, int length) {
    if (!shedder.admitBytes(session, length)) {
      deferRefusals(session, frame.orderCount, RefusalReason.OVERLOADED);
      return false;
    }
    appendDeferredRefusals(session);
    return true;
  }

  /**
   * Ends any backlog and handover of {@code session} once its watermark has reached this worker's
   * open slots.
   */
  void tryEndHandover(GatewaySession session, long watermarkNs, long timeNs) {
    if (watermarkNs >= closer.getClosedThroughNs() || !session.window.isAwaited) {
      session.backlogStartNs = Long.MAX_VALUE;
      if (session.handover.isResending()) {
        session.handover.markSettled();
        releaseHorizon(session.gatewayId, session.sessionId, timeNs);
      }
    }
  }

  /** Tells the leader that the handover of a session, which may be closed, has ended. */
  void releaseHorizon(int gatewayId, long sessionId, long timeNs) {
    fragments.prepareWriter(timeNs).startRun(gatewayId, sessionId, 0, 0).addHandoverEnd();
  }

  /** Tells the leader that the orders below the session's next one went to the previous session. */
  void reportSwitch(GatewaySession session, long timeNs) {
    nowNs = timeNs;
    startRun(session, 0).addSwitch(marketClock.toMarketTimeNs(timeNs));
  }

  /**
   * Appends an empty run at the session's first order. The orders below it were only queued at the
   * logon. A leader that lacks them finds the gap and closes the session, so the gateway resends.
   */
  void reportLogonSequence(GatewaySession session, long timeNs) {
    fragments
        .prepareWriter(timeNs)
        .startRun(session.gatewayId, session.sessionId, session.logonGatewaySequence, 0)
        .addRefusals(0, RefusalReason.OVERLOADED);
  }

  /**
   * Tells the leader that a session, which the log may have, has no connection any more.
   *
   * @param heldTimeNs see {@link FragmentWriter#addDisconnect}
   */
  void reportDisconnect(int gatewayId, long sessionId, long heldTimeNs, long timeNs) {
    fragments.prepareWriter(timeNs).startRun(gatewayId, sessionId, 0, 0).addDisconnect(heldTimeNs);
    if (heldTimeNs != 0) {
      // No slot closes now, and the gateway's next logon must not overtake this run.
      fragments.sealIfNotEmpty(closer.getClosedThroughNs(), timeNs);
    }
  }

  /** Appends the refusals that were only counted so far, unless their reason is unverified. */
  void flushDeferredRefusals(GatewaySession session, long timeNs) {
    if (!hasUnverifiedRefusals(session)) {
      nowNs = timeNs;
      appendDeferredRefusals(session);
    }
  }

  private boolean hasUnverifiedRefusals(GatewaySession session) {
    return session.deferredRefusalCount > 0
        && session.deferredRefusalReason == RefusalReason.CLOCK_OUT_OF_RANGE
        && session.rangeCheck.isPending(marketClock);
  }

  /** Orders that follow unverified refusals are out of range too, and share their reason. */
  private void deferRefusals(GatewaySession session, int count, RefusalReason reason) {
    if (reason != session.deferredRefusalReason && !hasUnverifiedRefusals(session)) {
      appendDeferredRefusals(session);
      session.deferredRefusalReason = reason;
    }
    session.deferredRefusalCount = Math.addExact(session.deferredRefusalCount, count);
    session.nextGatewaySequence += count;
  }

  private void appendDeferredRefusals(GatewaySession session) {
    int count = session.deferredRefusalCount;
    session.deferredRefusalCount = 0;
    session.nextGatewaySequence -= count;
    RefusalReason reason = session.deferredRefusalReason;
    refuseOrders(
        session,
        count,
        reason == RefusalReason.CLOCK_OUT_OF_RANGE
            ? session.rangeCheck.getRefusalReason()
            : reason);
  }

  private @Nullable RefusalReason findRefusalReason(DirectBuffer records, int offset) {
    return isLimitedToCancels && OrderRecord.getFlags(records, offset) == 0
        ? RefusalReason.SUSPENDED
        : findRefusalReason(OrderRecord.getTimeOffsetNs(records, offset));
  }

  private @Nullable RefusalReason findRefusalReason(int timeOffsetNs) {
    long timeNs = baseTimeNs + timeOffsetNs;
    if (timeNs < earliestTimeNs) {
      boolean isDelayedByService = timeNs >= backlogStartNs || isHeavySender;
      return isDelayedByService ? RefusalReason.OVERLOADED : RefusalReason.WINDOW_CLOSED;
    }
    return timeNs > latestTimeNs || timeNs < repairFloorNs
        ? RefusalReason.CLOCK_OUT_OF_RANGE
        : null;
  }

  /** Decides the orders one by one, with {@code tokenCount} tokens of the rate limit. */
  private void appendRuns(GatewaySession session, Frame frame, long tokenCount) {
    runs.startFrame(frame, tokenCount);
    while (runs.advanceRun(frame)) {
      RefusalReason reason = runs.reason;
      if (reason == null) {
        acceptOrders(
            session,
            frame,
            runs.orderCount,
            runs.offset,
            runs.length,
            runs.minTimeOffsetNs,
            runs.maxTimeOffsetNs);
      } else {
        if (reason == RefusalReason.WINDOW_CLOSED && session.hasWatermark) {
          session.estimator.observeRefusedOrder(frame.baseStampNs + runs.maxTimeOffsetNs);
        }
        refuseOrders(session, runs.orderCount, reason);
      }
    }
    if (runs.remainingCount > 0) {
      deferRefusals(session, runs.remainingCount, RefusalReason.RATE_LIMITED);
    }
    session.limits.chargeFrame(frame.orderCount, runs.takenTokenCount, nowNs);
  }

  private void acceptOrders(
      GatewaySession session,
      Frame frame,
      int count,
      int offset,
      int length,
      int minOffsetNs,
      int maxOffsetNs) {
    long floorOffsetNs = session.window.watermarkNs - baseTimeNs;
    // Until the first watermark the floor is at the logon. Only a run that starts before it is a
    // backlog, so frames with isWatermark = 0 do not exempt later orders from the checks.
    boolean isLogonBacklog = !session.hasWatermark && minOffsetNs < floorOffsetNs;
    if (!isLogonBacklog) {
      session.estimator.observeOrders(
          Math.min(count, frame.stampCount),
          frame.baseStampNs + minOffsetNs,
          frame.baseStampNs + maxOffsetNs);
    }
    long sequenceOffsetNs = Math.max(session.orderFloorNs, frameFloorNs) - baseTimeNs;
    floorOffsetNs = isLogonBacklog ? sequenceOffsetNs : Math.max(floorOffsetNs, sequenceOffsetNs);
    long jitterExtentNs = session.estimator.getJitterExtentNs();
    boolean isRaised = minOffsetNs < floorOffsetNs || frame.maxInversionNs > jitterExtentNs;
    long boundNs =
        session.estimator.getBoundNs()
            + session.jumpAllowance.getAllowanceNs()
            + handoverBoundNs
            + frame.maxLoweringNs;
    long baseOffsetNs = 0;
    if (isRaised) {
      // The stamps may be honest and submitted late, so the bound covers the distance moved. An old
      // floor is brought closer, so that the offsets from it fit an int.
      baseOffsetNs = Math.max(floorOffsetNs, minOffsetNs - maxWindowNs - jitterExtentNs);
      boundNs += copyRaisedRecords(frame.buffer, offset, length, baseOffsetNs, jitterExtentNs);
    }
    if (boundNs > BoundLimits.MAX_INGRESS_BOUND_NS) {
      refuseOrders(
          session,
          count,
          session.handover.isResending()
                  || session.rangeCheck.isWithinLimitWithoutReadDelay(boundNs)
              ? RefusalReason.OVERLOADED
              : RefusalReason.CLOCK_OUT_OF_RANGE);
      return;
    }
    session.estimator.getOrderGaps().addRecords(frame.buffer, offset, length, baseTimeNs);
    long minTimeNs = baseTimeNs + (isRaised ? Math.max(minOffsetNs, baseOffsetNs) : minOffsetNs);
    // Such an order can have been created during that wait, and backdated.
    boundNs = Math.clamp(punctualTimeNs - minTimeNs, boundNs, BoundLimits.MAX_INGRESS_BOUND_NS);
    long maxLatenessNs =
        session.handover.isResending()
            ? Math.max(0, session.closedThroughNs - minTimeNs)
            : maxWindowNs;
    startRun(session, count)
        .addOrders(
            count,
            frame.baseStampNs + baseOffsetNs,
            frame.baseStampNs - baseTimeNs,
            (int) boundNs,
            (int) maxLatenessNs,
            isRaised ? flooredRecords : frame.buffer,
            isRaised ? 0 : offset,
            length);
    if (session.handover.isResending()) {
      fragments.markHandoverOrders();
    }
    session.latestOrderTimeNs = Math.max(session.latestOrderTimeNs, baseTimeNs + maxOffsetNs);
    long floorNs = baseTimeNs + maxOffsetNs - jitterExtentNs - FrameProcessor.WATERMARK_MARGIN_NS;
    frameFloorNs = Math.max(frameFloorNs, floorNs);
    if (!frame.isWatermark) {
      session.orderFloorNs = Math.max(session.orderFloorNs, floorNs);
    }
    if (isRaised) {
      monitor.recordFlooredRun();
    }
  }

  /**
   * Copies records with their time offsets relative to the floor. A time below the floor, or
   * further below an earlier order's than jitter explains, is raised to the latest time before it.
   * Raising it less would let the leader hand that early time to the orders before it.
   *
   * @return the largest distance by which a time was raised, or {@link Integer#MAX_VALUE}, which no
   *     bound admits, if an offset does not fit an int
   */
  private long copyRaisedRecords(
      DirectBuffer records, int offset, int length, long floorNs, long jitterExtentNs) {
    flooredRecords.putBytes(0, records, offset, length);
    // The floor is this far below the previous frame's clock reading, unless the jitter has grown.
    long latestNs =
        Math.clamp(
            latestTimeNs - baseTimeNs - floorNs,
            0,
            jitterExtentNs / 2 + FrameProcessor.WATERMARK_MARGIN_NS);
    long minTimeNs = 0;
    long maxDistanceNs = 0;
    for (int position = 0;
        position < length;
        position += OrderRecord.getRecordLength(flooredRecords, position)) {
      long timeNs = OrderRecord.getTimeOffsetNs(flooredRecords, position) - floorNs;
      if (timeNs < minTimeNs) {
        maxDistanceNs = Math.max(maxDistanceNs, latestNs - timeNs);
        timeNs = latestNs;
      } else {
        latestNs = Math.max(latestNs, timeNs);
        minTimeNs = Math.max(minTimeNs, timeNs - jitterExtentNs);
      }
      if (timeNs > Integer.MAX_VALUE) {
        return Integer.MAX_VALUE;
      }
      OrderRecord.putTimeOffsetNs(flooredRecords, position, (int) timeNs);
    }
    return maxDistanceNs;
  }

  private void refuseOrders(GatewaySession session, int count, RefusalReason reason) {
    if (count > 0) {
      FragmentWriter writer = startRun(session, count);
      if (reason == RefusalReason.RATE_LIMITED) {
        writer.addRateLimitRefusals(
            count, session.limits.getMaxOrdersPerSecond(), session.limits.getFirmGatewayCount());
      } else {
        writer.addRefusals(count, reason);
      }
      monitor.recordRefused(session, count, reason, nowNs);
    }
  }

  private FragmentWriter startRun(GatewaySession session, int count) {
    long firstSequence = session.nextGatewaySequence;
    session.nextGatewaySequence += count;
    return fragments
        .prepareWriter(nowNs)
        .startRun(
            session.gatewayId, session.sessionId, firstSequence, session.confirmedGatewaySequence);
  }
}
