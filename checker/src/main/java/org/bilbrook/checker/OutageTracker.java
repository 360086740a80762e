package org.bilbrook.checker;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Measures how long connected gateways with outstanding orders go without an outcome. */
final class OutageTracker {
  static final long NO_DATA = -1;

  private final List<RunDescription.Fault> faults;
  private final long measurementStartNs;
  private final long[] waitStartNs;
  private final long[] lastOutcomeNs;
  private final long[] availableSinceNs;
  private final long[] maxOutageByFaultNs;
  private final BitSet unrecoveredFaults = new BitSet();
  private long maxOutageNs = NO_DATA;
  private long maxFullRestartNs = NO_DATA;

  OutageTracker(RunDescription run) {
    faults = run.faults();
    measurementStartNs = run.measurementStartNs();
    waitStartNs = new long[run.gateways().size()];
    lastOutcomeNs = new long[waitStartNs.length];
    availableSinceNs = new long[waitStartNs.length];
    maxOutageByFaultNs = new long[faults.size()];
    Arrays.fill(waitStartNs, RunDescription.NEVER);
    Arrays.fill(maxOutageByFaultNs, NO_DATA);
  }

  long getMaxOutageNs() {
    return maxOutageNs;
  }

  long getMaxFullRestartNs() {
    return unrecoveredFaults.isEmpty() ? maxFullRestartNs : NO_DATA;
  }

  long getMaxOutageNs(int faultIndex) {
    return unrecoveredFaults.get(faultIndex) ? NO_DATA : maxOutageByFaultNs[faultIndex];
  }

  /** Takes over the state of {@code gatewayIds}, which only {@code other} has recorded. */
  void mergeTracker(OutageTracker other, int[] gatewayIds) {
    for (int gatewayId : gatewayIds) {
      waitStartNs[gatewayId] = other.waitStartNs[gatewayId];
      lastOutcomeNs[gatewayId] = other.lastOutcomeNs[gatewayId];
      availableSinceNs[gatewayId] = other.availableSinceNs[gatewayId];
    }
    Arrays.setAll(
        maxOutageByFaultNs, i -> Math.max(maxOutageByFaultNs[i], other.maxOutageByFaultNs[i]));
    maxOutageNs = Math.max(maxOutageNs, other.maxOutageNs);
    maxFullRestartNs = Math.max(maxFullRestartNs, other.maxFullRestartNs);
  }

  /** Called when a gateway with no outstanding order submits one. */
  void startWait(int gatewayId, long nowNs) {
    waitStartNs[gatewayId] = Math.max(nowNs, lastOutcomeNs[gatewayId]);
  }

  void recordOutcome(int gatewayId, long nowNs, boolean hasOutstandingOrders) {
    recordWait(gatewayId, nowNs);
    lastOutcomeNs[gatewayId] = nowNs;
    waitStartNs[gatewayId] = hasOutstandingOrders ? nowNs : RunDescription.NEVER;
  }

  void setAvailable(int gatewayId, boolean isAvailable, long nowNs) {
    recordWait(gatewayId, nowNs);
    availableSinceNs[gatewayId] = isAvailable ? nowNs : RunDescription.NEVER;
  }

  /**
   * Records the wait at the end of the run, after every {@link #mergeTracker}. If the gateway is
   * waiting and has had no outcome since a full restart, the duration of that outage is unknown.
   */
  void recordFinalWait(int gatewayId, long nowNs) {
    recordWait(gatewayId, nowNs);
    for (int i = 0; i < faults.size(); i++) {
      RunDescription.Fault fault = faults.get(i);
      if (fault.isFullRestart()
          && getWaitStartNs(gatewayId) < Math.max(fault.endNs(), fault.windowEndNs())
          && lastOutcomeNs[gatewayId] < fault.endNs()) {
        unrecoveredFaults.set(i);
      }
    }
  }

  /**
   * Returns {@link RunDescription#NEVER} if the gateway is unavailable or has no outstanding order.
   */
  private long getWaitStartNs(int gatewayId) {
    return Math.max(
        measurementStartNs, Math.max(waitStartNs[gatewayId], availableSinceNs[gatewayId]));
  }

  /** Records the wait so far without ending it. */
  private void recordWait(int gatewayId, long nowNs) {
    long startNs = getWaitStartNs(gatewayId);
    if (nowNs <= startNs) {
      return;
    }
    long outageNs = nowNs - startNs;
    for (int i = 0; i < faults.size(); i++) {
      RunDescription.Fault fault = faults.get(i);
      if (nowNs < fault.startNs() || startNs >= Math.max(fault.endNs(), fault.windowEndNs())) {
        continue;
      }
      if (fault.isFullRestart() && lastOutcomeNs[gatewayId] < fault.endNs()) {
        long sinceRestartNs = nowNs - Math.max(startNs, fault.endNs());
        maxFullRestartNs = Math.max(maxFullRestartNs, sinceRestartNs);
        maxOutageByFaultNs[i] = Math.max(maxOutageByFaultNs[i], sinceRestartNs);
        maxOutageNs = Math.max(maxOutageNs, Math.min(nowNs, fault.startNs()) - startNs);
        return;
      }
      maxOutageByFaultNs[i] = Math.max(maxOutageByFaultNs[i], outageNs);
    }
    maxOutageNs = Math.max(maxOutageNs, outageNs);
  }
}
