package org.bilbrook.server.ingress;

/** What {@link SlotCloser} knows about one gateway. All times are market times. */
final class GatewayWindow {
  final Logon logon;
  final SlotCloser.FirmCredit firmCredit;

  /** The gateway has promised that no later order has a time below this. */
  long watermarkNs;

  /** The gateway is late once this time has passed without a newer watermark. */
  long dueNs;

  /**
   * Zero for a trading gateway, which is awaited by its watermark. An idle gateway sends an order
   * at once and few frames otherwise, so a slot waits this long for it.
   */
  long idleAllowanceNs;

  /** False after the wait for this gateway has run out, until its next watermark. */
  boolean isAwaited;

  /** The part of the current stall that was charged to this gateway. */
  long stallChargeNs;

  GatewayWindow(Logon logon, SlotCloser.FirmCredit firmCredit) {
    this.logon = logon;
    this.firmCredit = firmCredit;
  }

  /** Records a watermark frame; {@code allowanceNs} is the age at which its watermark is late. */
  void advanceWatermark(long newWatermarkNs, long allowanceNs, long newIdleAllowanceNs) {
    watermarkNs = Math.max(watermarkNs, newWatermarkNs);
    dueNs = watermarkNs + allowanceNs;
    idleAllowanceNs = newIdleAllowanceNs;
    isAwaited = true;
    stallChargeNs = 0;
  }
}
