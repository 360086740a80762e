package org.bilbrook.checker;

/**
 * Records what the gateways of one load thread send and receive. Called by that thread only, once
 * per order, so an implementation must not allocate or block. A gateway's identifier equals its
 * rank.
 */
public interface GatewayRecorder {
  /** The {@code raceId} of a base-load order. */
  int NO_RACE = -1;

  /**
   * Records an order that the client library accepted. Called in {@code gatewaySequence} order.
   *
   * @param orderIndex with {@code gatewayId}, determines the payload; see {@link
   *     org.bilbrook.checker.OrderPayloads}
   * @param meanErrorNs the clock's true error apart from jitter and backdating
   * @param raceId dense from 0 in true-time order, or {@link #NO_RACE}
   */
  void onSubmitted(
      int gatewayId,
      long gatewaySequence,
      long orderIndex,
      int payloadLength,
      long trueTimeNs,
      long stampNs,
      long meanErrorNs,
      long reportedBoundNs,
      int raceId);

  /** Records a scheduled order that was not submitted; it lowers the offered share. */
  void onNotSubmitted(int gatewayId, long trueTimeNs);

  /** Records an acknowledgement at the time that the application received it. */
  void onAcknowledged(
      int gatewayId, long gatewaySequence, long sequence, long declaredBoundNs, long nowNs);

  /** Records a refusal; {@code reason} is the name of the refusal reason's enum constant. */
  void onRefused(int gatewayId, long gatewaySequence, String reason, long nowNs);

  /** Records a notice in which the service sets or clears the gateway's degraded flag. */
  void onFlagChanged(int gatewayId, boolean flagged, long nowNs);

  /**
   * Records that a fault stops the gateway or cuts it off ({@code false}), or that the fault ends
   * ({@code true}). A gateway is available from the start of the run. The loss of its ingress does
   * not change its availability, so that time counts as an outage.
   */
  void onAvailabilityChanged(int gatewayId, boolean available, long nowNs);

  /**
   * Records the first logon of a gateway that was killed and restarted without memory. Its earlier
   * orders from {@code nextGatewaySequence} on were fenced: they get no outcome, must never appear
   * in the feed, and their gateway sequence numbers are used again. Outcomes of orders below {@code
   * nextGatewaySequence} follow, and can repeat outcomes that were recorded before the kill.
   */
  void onRestarted(int gatewayId, long nextGatewaySequence, long nowNs);

  /** Records a logon at another ingress or process; {@code ingressId} is equal for equal nodes. */
  void onIngressChanged(int gatewayId, int ingressId, long nowNs);

  /** Publishes the events recorded so far. Called at the end of each duty cycle that had any. */
  void flush();
}
