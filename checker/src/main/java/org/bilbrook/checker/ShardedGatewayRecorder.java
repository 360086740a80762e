package org.bilbrook.checker;

import java.util.List;

/** Passes each event of one gateway thread to the {@link JoinShard} of the event's gateway. */
final class ShardedGatewayRecorder implements GatewayRecorder {
  private final GatewayEventQueue[] queues;

  ShardedGatewayRecorder(List<JoinShard> shards) {
    queues = shards.stream().map(JoinShard::createQueue).toArray(GatewayEventQueue[]::new);
  }

  @Override
  public void onSubmitted(
      int gatewayId,
      long gatewaySequence,
      long orderIndex,
      int payloadLength,
      long trueTimeNs,
      long stampNs,
      long meanErrorNs,
      long reportedBoundNs,
      int raceId) {
    getQueue(gatewayId)
        .onSubmitted(
            gatewayId,
            gatewaySequence,
            orderIndex,
            payloadLength,
            trueTimeNs,
            stampNs,
            meanErrorNs,
            reportedBoundNs,
            raceId);
  }

  @Override
  public void onNotSubmitted(int gatewayId, long trueTimeNs) {
    getQueue(gatewayId).onNotSubmitted(gatewayId, trueTimeNs);
  }

  @Override
  public void onAcknowledged(
      int gatewayId, long gatewaySequence, long sequence, long declaredBoundNs, long nowNs) {
    getQueue(gatewayId)
        .onAcknowledged(gatewayId, gatewaySequence, sequence, declaredBoundNs, nowNs);
  }

  @Override
  public void onRefused(int gatewayId, long gatewaySequence, String reason, long nowNs) {
    getQueue(gatewayId).onRefused(gatewayId, gatewaySequence, reason, nowNs);
  }

  @Override
  public void onFlagChanged(int gatewayId, boolean flagged, long nowNs) {
    getQueue(gatewayId).onFlagChanged(gatewayId, flagged, nowNs);
  }

  @Override
  public void onAvailabilityChanged(int gatewayId, boolean available, long nowNs) {
    getQueue(gatewayId).onAvailabilityChanged(gatewayId, available, nowNs);
  }

  @Override
  public void onRestarted(int gatewayId, long nextGatewaySequence, long nowNs) {
    getQueue(gatewayId).onRestarted(gatewayId, nextGatewaySequence, nowNs);
  }

  @Override
  public void onIngressChanged(int gatewayId, int ingressId, long nowNs) {
    getQueue(gatewayId).onIngressChanged(gatewayId, ingressId, nowNs);
  }

  @Override
  public void flush() {
    for (GatewayEventQueue queue : queues) {
      queue.flush();
    }
  }

  private GatewayEventQueue getQueue(int gatewayId) {
    return queues[JoinShard.getShardIndex(gatewayId)];
  }
}
