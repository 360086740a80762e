package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.GatewayClockEstimator;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.core.clock.WorkerClocks;
import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.Network;

/**
 * Applies a frame to its session: updates the clock estimator, admits the orders, advances the
 * watermark and replies. Replies follow frames, which spreads them evenly over time.
 */
final class FrameProcessor {
  static final long SUMMARY_INTERVAL_NS = MILLISECONDS.toNanos(250);

  /** Covers the change of the learned correction between two frames. */
  static final long WATERMARK_MARGIN_NS = MICROSECONDS.toNanos(25);

  /** A client that cannot send all its orders fills its frames; a shorter one had room for more. */
  private static final int MIN_BACKLOG_RECORDS_LENGTH = 8 * 1024;

  private final IngressSettings settings;
  private final long maxWindowNs;
  private final MarketClock marketClock;
  private final Network network;
  private final OrderAdmission admission;
  private final FrameIntervalController controller;
  private final FramePacer pacer;
  private final ReplyWriter replies;
  private final FragmentQueue fragments;
  private final IngressMonitor monitor;
  private final WorkerClocks clocks;
  private final StampRepair stampRepair = new StampRepair();
  private final DeferredReplies deferredReplies = new DeferredReplies();
  private long drainTimeNs;

  FrameProcessor(
      IngressConfig config,
      Network network,
      WorkerClocks clocks,
      OrderAdmission admission,
      FrameIntervalController controller,
      FramePacer pacer,
      ReplyWriter replies,
      FragmentQueue fragments,
      IngressMonitor monitor) {
    this.settings = config.settings();
    this.maxWindowNs = config.clockSettings().maxWindowNs();
    this.marketClock = config.marketClock();
    this.network = network;
    this.clocks = clocks;
    this.admission = admission;
    this.controller = controller;
    this.pacer = pacer;
    this.replies = replies;
    this.fragments = fragments;
    this.monitor = monitor;
  }

  /** Throws {@link FormatException}, before any effect, if the frame is out of sequence. */
  void processFrame(GatewaySession session, Frame frame, long receiveTimeNs) {
    if (!removeKnownOrders(session, frame)) {
      return;
    }
    checkSequences(session, frame);
    session.confirmedGatewaySequence =
        Math.max(session.confirmedGatewaySequence, frame.confirmedGatewaySequence);
    session.lastFrameTimeNs = receiveTimeNs;
    monitor.recordFrame();
    controller.recordMessage(receiveTimeNs);
    boolean hasStatusChanged = false;
    if (!session.isPublisher()) {
      processGatewayFrame(session, frame, receiveTimeNs);
      hasStatusChanged = reportClock(session, receiveTimeNs);
    } else if (frame.orderCount > 0) {
      admission.admitResults(session, frame, receiveTimeNs);
    }

    deferredReplies.recordFrame(receiveTimeNs);
    if (hasStatusChanged || isReplyDue(session, receiveTimeNs)) {
      if (hasStatusChanged || !pacer.canDeferReply(session.pace)) {
        sendReply(session, receiveTimeNs);
      } else {
        deferredReplies.addSession(session, receiveTimeNs);
      }
    }
  }

  /** Records that every frame that arrived before {@code timeNs} has been processed. */
  void setDrainTimeNs(long timeNs) {
    drainTimeNs = timeNs;
  }

  /** Sends the deferred replies that are due, and returns their count. */
  int sendDeferredReplies(SessionTable sessions, long nowNs) {
    int replyCount = 0;
    GatewaySession session = deferredReplies.pollSession(pacer.getIntervalNs(), true, nowNs);
    while (session != null) {
      if (session.equals(sessions.findEstablished(session.gatewayId))) {
        controller.recordMessage(nowNs);
        sendReply(session, nowNs);
        replyCount++;
      }
      session = deferredReplies.pollSession(pacer.getIntervalNs(), false, nowNs);
    }
    return replyCount;
  }

  private void sendReply(GatewaySession session, long nowNs) {
    replies.sendReply(session, nowNs);
    monitor.recordReply();
  }

  private boolean isReplyDue(GatewaySession session, long nowNs) {
    boolean hasOutcomes = session.unsentOutcomesLength > 0;
    long timeSinceReplyNs = nowNs - session.lastReplyTimeNs;
    // The frames of one read share a receive time, and one reply serves such a backlog.
    boolean isAnswered = timeSinceReplyNs == 0 && nowNs - drainTimeNs > pacer.getIntervalNs();
    boolean isDue =
        pacer.countFrame(session.pace, hasOutcomes, timeSinceReplyNs)
            || (!session.isPublisher() && pacer.isAnnouncementUrgent(session.pace));
    return isDue && !isAnswered;
  }

  /** Removes what has arrived on the other channel; returns false if the frame has nothing new. */
  private static boolean removeKnownOrders(GatewaySession session, Frame frame) {
    long knownCount = session.nextGatewaySequence - frame.firstGatewaySequence;
    if (session.datagrams == null || session.datagrams.lastNumber == 0 || knownCount < 0) {
      return true;
    }
    boolean isOvertaken = frame.probe.getMonotonicNs() - session.lastProbeMonotonicNs < 0;
    if (knownCount > frame.orderCount || (knownCount == frame.orderCount && isOvertaken)) {
      return false;
    }
    frame.skipOrders((int) knownCount);
    return true;
  }

  private static void checkSequences(GatewaySession session, Frame frame) {
    if (frame.firstGatewaySequence != session.nextGatewaySequence) {
      throw new FormatException(
          "firstGatewaySequence is %d, expected %d"
              .formatted(frame.firstGatewaySequence, session.nextGatewaySequence));
    }
    if (session.deferredRefusalCount > Integer.MAX_VALUE - frame.orderCount) {
      throw new FormatException("more than " + Integer.MAX_VALUE + " orders await their refusal");
    }
    if (frame.confirmedGatewaySequence
        >= Math.max(session.nextOutcomeSequence, session.logonGatewaySequence)) {
      throw new FormatException(
          "confirmedGatewaySequence %d has no outcome yet"
              .formatted(frame.confirmedGatewaySequence));
    }
  }

  private void processGatewayFrame(GatewaySession session, Frame frame, long receiveTimeNs) {
    // A step of market time precedes the narrowing of its bound, so the bound is read first.
    // A suspected jump may be a peer's. A larger one of this clock shows in the gateway's probes.
    long marketBoundNs =
        Math.min(marketClock.getBoundNs(), marketClock.getTrackedBoundNs() + maxWindowNs);
    long marketTimeNs = marketClock.toMarketTimeNs(receiveTimeNs);
    long queueDelayNs = receiveTimeNs - network.getArrivalTimeNs(receiveTimeNs);
    Probe probe = frame.probe;
    // The frames of one write repeat one probe.
    if (probe.getMonotonicNs() != session.lastProbeMonotonicNs
        || probe.getReadingNs() != session.lastProbeReadingNs) {
      session.lastProbeMonotonicNs = probe.getMonotonicNs();
      session.lastProbeReadingNs = probe.getReadingNs();
      clocks.discardStaleFit(marketTimeNs, marketBoundNs, marketClock.getUtcOffsetNs());
      clocks.setVerifiedTimeNs(marketClock.getBoundVerifiedTimeNs());
      clocks.advanceTo(marketTimeNs, marketBoundNs);
      clocks.setPendingCorrectionNs(marketClock.getPendingCorrectionNs());
      session.estimator.setMaxUplinkDelay(session.firm.limits().maxUplinkDelayNs());
      long arrivalTimeNs = probe.computeArrivalTimeNs(marketTimeNs, queueDelayNs);
      session.estimator.addProbe(probe, arrivalTimeNs, marketBoundNs);
      if (session.estimator.getRepairStepNs() > 0) {
        session.repairFloorNs = Math.max(session.latestOrderTimeNs, session.pace.watermarkNs);
      }
      // A jump of more than three windows puts every gateway's clock out of range.
      session.jumpAllowance.recordProbe(probe, arrivalTimeNs, marketClock, 4 * maxWindowNs);
      long maxRoundTripNs = 2 * session.pace.transitNs + settings.slackNs();
      session.window.recordEcho(probe.getEchoNs(), marketTimeNs - queueDelayNs - maxRoundTripNs);
      long leadNs = probe.getReadingNs() - session.estimator.getCorrectionNs() - marketTimeNs;
      boolean isOutOfRange =
          session.estimator.getStatus() == ClockStatus.OFFSET_BEYOND_WINDOW
              || leadNs > maxWindowNs
              || (session.estimator.getBoundNs() >= BoundLimits.MAX_INGRESS_BOUND_NS
                  && !session.handover.isResending());
      session.rangeCheck.recordReadDelay(receiveTimeNs - drainTimeNs);
      boolean isDueToReadDelay =
          !session.estimator.getStatus().isBeyondWindow()
              && leadNs <= maxWindowNs
              && session.rangeCheck.isWithinLimitWithoutReadDelay(session.estimator.getBoundNs());
      session.rangeCheck.recordProbe(isOutOfRange, isDueToReadDelay, marketTimeNs, marketClock);
    }
    if (frame.orderCount > 0) {
      if (session.estimator.getRepairStepNs() > 0) {
        stampRepair.lowerStamps(
            frame,
            session.estimator.getRepairStepNs(),
            session.repairFloorNs + session.estimator.getCorrectionNs());
      }
      admission.admitOrders(session, frame, receiveTimeNs, marketTimeNs, queueDelayNs);
      session.pace.stampPosition.recordFrame(session.estimator.getStampPosition());
      pacer.recordStamps(session.pace, session.estimator.getBackdatingDetector(), receiveTimeNs);
    }
    session.estimator.setBacklogged(
        !frame.isWatermark && frame.recordsLength >= MIN_BACKLOG_RECORDS_LENGTH);
    // A frame that only this worker has read late must not add frames to its load.
    long earliestArrivalNs = marketTimeNs - (receiveTimeNs - drainTimeNs);
    if (session.pace.isOnDemand && earliestArrivalNs > session.window.dueNs) {
      pacer.recordLateFrame(session.pace, receiveTimeNs);
    }
    pacer.recordArrivals(session.pace, frame.stampCount, receiveTimeNs);
    pacer.recordBackdating(
        session.pace, session.estimator.getStatus() == ClockStatus.BACKDATING, receiveTimeNs);
    if (session.estimator.getStatus().isBeyondWindow()) {
      session.window.isAwaited = false;
      session.window.minOpenNs = 0;
    } else if (frame.isWatermark) {
      advanceWatermark(session, marketTimeNs);
    } else {
      session.window.advanceBacklog(Math.min(session.orderFloorNs, marketTimeNs - maxWindowNs));
    }
    if (frame.isWatermark) {
      admission.tryEndHandover(session, session.estimator.getWatermarkNs(), receiveTimeNs);
    }
  }

  private void advanceWatermark(GatewaySession session, long marketTimeNs) {
    GatewayClockEstimator estimator = session.estimator;
    long delayNs = Math.clamp(estimator.getOneWayDelayNs(), 0, maxWindowNs);
    long uncertaintyNs =
        Math.clamp(estimator.getJitterExtentNs() / 2, 0, maxWindowNs) + WATERMARK_MARGIN_NS;
    long watermarkNs = Math.clamp(estimator.getWatermarkNs(), 0, marketTimeNs - delayNs);
    SessionPace pace = session.pace;
    long steadyAgeNs = pace.watermarkAgeNs.addValue(marketTimeNs - watermarkNs);
    pace.transitNs = Math.min(maxWindowNs, Math.max(steadyAgeNs, delayNs + uncertaintyNs));
    if (!session.hasWatermark) {
      pace.firstWatermarkArrivalNs = marketTimeNs;
    }
    if (marketTimeNs < session.window.creditStartNs
        && marketTimeNs - pace.firstWatermarkArrivalNs < pace.transitNs) {
      // A looping gateway's first watermarks may have waited behind its backlog. That delay is a
      // path's only once it has lasted for as long. See journal/misbehaving-firms.md.
      pace.transitNs = 0;
    }
    pace.watermarkNs = watermarkNs - WATERMARK_MARGIN_NS;
    pace.watermarkMonotonicNs = session.lastProbeMonotonicNs;
    session.window.advanceWatermark(
        pace.watermarkNs,
        pacer.computeMaxFrameGapNs(pace) + pace.transitNs + settings.slackNs(),
        pacer.computeAllowanceNs(pace),
        marketTimeNs);
    session.window.minOpenNs =
        pace.transitNs + Math.min(settings.slackNs(), settings.frameIntervalNs());
    session.watermarkStampNs = estimator.getWatermarkNs() + estimator.getCorrectionNs();
    session.hasWatermark = true;
  }

  /** Sends the leader a clock summary if one is due; returns whether the status has changed. */
  private boolean reportClock(GatewaySession session, long nowNs) {
    if (session.rangeCheck.isPending(marketClock)) {
      return false;
    }
    ClockStatus status = session.estimator.getStatus();
    boolean hasChanged = status != session.clockStatus;
    if (hasChanged) {
      monitor.recordClockStatus(session, status, nowNs);
      session.clockStatus = status;
    }
    if (nowNs - session.summaryDueTimeNs >= 0
        || (hasChanged && session.limits.statusReports.tryTakeToken(nowNs))) {
      session.summaryDueTimeNs = nowNs + SUMMARY_INTERVAL_NS;
      fragments.addClockSummary(session.estimator.createSummary());
    }
    return hasChanged;
  }
}
