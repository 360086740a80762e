package org.bilbrook.checker;

/** The latencies of the orders of one {@link JoinShard}. */
final class LatencyStatistics {
  final DurationSeries toLastParticipant;
  final DurationSeries toCoreParticipant;
  final DurationSeries toAcknowledgement;

  // The same, for the orders of threaded gateways.
  final DurationSeries threadedToLastParticipant;
  final DurationSeries threadedToAcknowledgement;

  private final boolean[] isThreaded;

  LatencyStatistics(RunDescription run) {
    var periods = new RunPeriods(run);
    toLastParticipant = new DurationSeries(periods, true);
    toCoreParticipant = new DurationSeries(periods, false);
    toAcknowledgement = new DurationSeries(periods, false);
    threadedToLastParticipant = new DurationSeries(periods, false);
    threadedToAcknowledgement = new DurationSeries(periods, false);
    isThreaded = new boolean[run.gateways().size()];
    for (int gatewayId = 0; gatewayId < isThreaded.length; gatewayId++) {
      isThreaded[gatewayId] = run.gateways().get(gatewayId).threaded();
    }
  }

  /** A delivery time is {@link RunDescription#NEVER} if that delivery is missing. */
  void recordDelivery(int gatewayId, long trueTimeNs, long coreDeliveryNs, long lastDeliveryNs) {
    toLastParticipant.recordDuration(trueTimeNs, lastDeliveryNs);
    toCoreParticipant.recordDuration(trueTimeNs, coreDeliveryNs);
    if (isThreaded[gatewayId]) {
      threadedToLastParticipant.recordDuration(trueTimeNs, lastDeliveryNs);
    }
  }

  /** Records a refused, backpressured or unresolved order as infinitely slow. */
  void recordUndelivered(int gatewayId, long trueTimeNs) {
    recordDelivery(gatewayId, trueTimeNs, RunDescription.NEVER, RunDescription.NEVER);
  }

  void recordAcknowledgement(int gatewayId, long trueTimeNs, long nowNs) {
    toAcknowledgement.recordDuration(trueTimeNs, nowNs);
    if (isThreaded[gatewayId]) {
      threadedToAcknowledgement.recordDuration(trueTimeNs, nowNs);
    }
  }

  void addStatistics(LatencyStatistics other) {
    toLastParticipant.addSeries(other.toLastParticipant);
    toCoreParticipant.addSeries(other.toCoreParticipant);
    toAcknowledgement.addSeries(other.toAcknowledgement);
    threadedToLastParticipant.addSeries(other.threadedToLastParticipant);
    threadedToAcknowledgement.addSeries(other.threadedToAcknowledgement);
  }
}
