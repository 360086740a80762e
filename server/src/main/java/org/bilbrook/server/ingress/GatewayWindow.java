package org.bilbrook.server.ingress;

/** What {@link SlotCloser} knows about one gateway. All times are market times. */
final class GatewayWindow {
  private static final int MEAN_FRAME_COUNT = 16;

  final Logon logon;
  final SlotCloser.FirmCredit firmCredit;

  /** The gateway has promised that no later order has a time below this. */
  long watermarkNs;

  /** The gateway is late once this time has passed without a newer watermark. */
  long dueNs;

  /**
   * Zero for a periodic gateway, which is awaited by its watermark. A gateway on demand sends few
   * frames without orders, so a slot waits this long for it.
   */
  long allowanceNs;

  /** False after the wait for this gateway has run out, until its next watermark. */
  boolean isAwaited;

  /**
   * While the gateway is not awaited, slots still close no sooner than this, which a fresh order
   * needs to arrive. That is no longer than they stay open while it is punctual.
   */
  long minOpenNs;

  /** Before this time the gateway is not awaited once it is late. */
  long creditStartNs;

  /** The part of the current stall that was charged to this gateway. */
  long stallChargeNs;

  /** The mean of the longest time for which this gateway holds a slot open between two frames. */
  long meanWaitNs;

  /**
   * The start of a stall of the worker, until the gateway is punctual again; else {@link
   * Long#MAX_VALUE}. Its orders since then may have waited behind a full socket buffer.
   */
  long workerStallStartNs = Long.MAX_VALUE;

  /**
   * If the gateway was late after a stall of the worker, it catches up without a charge while it is
   * late by less than the time that remains until this. 0 once it is punctual again.
   */
  long catchUpEndNs;

  /** The session whose connection has closed, while slots still wait for this window; else 0. */
  long disconnectedSessionId;

  /** Whether the last frame arrived too long after a Status that it does not echo. */
  boolean isMissingReplies;

  private long lastStatusNs;

  /** A Status that no frame has echoed, at or before the latest such Status; 0 if there is none. */
  private long unechoedStatusNs;

  GatewayWindow(Logon logon, SlotCloser.FirmCredit firmCredit) {
    this.logon = logon;
    this.firmCredit = firmCredit;
  }

  /** Records a watermark frame; {@code maxAgeNs} is the age at which its watermark is late. */
  void advanceWatermark(long newWatermarkNs, long maxAgeNs, long newAllowanceNs, long nowNs) {
    if (isAwaited) {
      long waitNs = Math.min(nowNs - watermarkNs, allowanceNs > 0 ? allowanceNs : Long.MAX_VALUE);
      meanWaitNs += (waitNs - meanWaitNs) / MEAN_FRAME_COUNT;
    }
    watermarkNs = Math.max(watermarkNs, newWatermarkNs);
    dueNs = watermarkNs + maxAgeNs;
    allowanceNs = newAllowanceNs;
    isAwaited = true;
    // A watermark that is late on arrival continues the stall.
    if (dueNs >= nowNs) {
      stallChargeNs = 0;
      workerStallStartNs = Long.MAX_VALUE;
      catchUpEndNs = 0;
    }
  }

  /** Takes the orders of a frame without a watermark as the progress of a catch-up. */
  void advanceBacklog(long orderFloorNs) {
    if (catchUpEndNs != 0 && orderFloorNs > watermarkNs) {
      dueNs += orderFloorNs - watermarkNs;
      watermarkNs = orderFloorNs;
    }
  }

  /**
   * Returns whether a late gateway delivers its backlog at twice the speed of time since a stall of
   * the worker. No slot then stays open longer than the stall itself has kept one.
   */
  boolean isCatchingUp(long drainTimeNs) {
    return drainTimeNs - watermarkNs - getUsualWaitNs() <= catchUpEndNs - drainTimeNs;
  }

  boolean isDisconnected() {
    return disconnectedSessionId != 0;
  }

  void recordStatus(long statusNs) {
    lastStatusNs = statusNs;
    unechoedStatusNs = unechoedStatusNs == 0 ? statusNs : unechoedStatusNs;
  }

  /** Records a frame's echo. The gateway must have had each Status before {@code deadlineNs}. */
  void recordEcho(long echoNs, long deadlineNs) {
    if (echoNs >= unechoedStatusNs) {
      unechoedStatusNs = echoNs >= lastStatusNs ? 0 : lastStatusNs;
    }
    isMissingReplies = unechoedStatusNs != 0 && unechoedStatusNs < deadlineNs;
  }

  /** Returns how long a slot waits for this gateway before it counts as late. */
  long getUsualWaitNs() {
    return allowanceNs > 0 ? allowanceNs : dueNs - watermarkNs;
  }

  /** Makes the allowance of a gateway on demand at least {@code minAllowanceNs}. */
  void extendAllowance(long minAllowanceNs) {
    if (allowanceNs > 0) {
      allowanceNs = Math.max(allowanceNs, minAllowanceNs);
    }
  }
}
