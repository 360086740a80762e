package org.bilbrook.client.gateway;

import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.RefusalReason;

/**
 * Receives a gateway client's events on the thread that polls its network. A method may submit
 * orders, but must not block: the same thread sends them.
 *
 * <p>A client delivers one outcome for each order, in gateway sequence, across any number of
 * reconnections. It confirms an outcome to the service only after the method has returned. If any
 * method throws, the client becomes {@link GatewayState#CLOSED}, and the gateway's next client
 * receives the unconfirmed outcomes.
 */
public interface GatewayListener {
  /**
   * The order is saved on a majority of replicas.
   *
   * @param sequence the order's permanent position in the total order
   * @param declaredBoundNs largest distance between the order's corrected time and its true time
   */
  void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs);

  /** The order will never be in the total order. */
  void onRefused(long gatewaySequence, RefusalReason reason);

  /**
   * The client's first logon was accepted. The outcomes from {@link GatewaySettings#outcomesFrom}
   * follow, or else those that an earlier process of this gateway has not confirmed; that process
   * may have received some of them.
   *
   * @param nextGatewaySequence the number of the next order. An earlier process's orders from this
   *     number on were discarded
   */
  default void onLoggedOn(long nextGatewaySequence) {}

  /**
   * Retention has deleted the outcomes in {@code [firstGatewaySequence, endGatewaySequence)}. If
   * this method returns, the later outcomes follow.
   *
   * @throws IllegalStateException unless it is overridden, so that the client stops at the gap
   */
  default void onOutcomesExpired(long firstGatewaySequence, long endGatewaySequence) {
    throw new IllegalStateException(
        "the log no longer retains the outcomes of orders %d to %d"
            .formatted(firstGatewaySequence, endGatewaySequence - 1));
  }

  /**
   * Returns whether the client may request further outcomes from the log. A listener that queues
   * outcomes for another thread returns false while its queue is long.
   */
  default boolean isReadyForStoredOutcomes() {
    return true;
  }

  /** The service flagged the gateway's clock, changed the cause, or cleared the flag. */
  default void onClockStatus(ClockStatus status) {}

  /** The session's state changed; {@code reason} names the cause or the ingress. */
  default void onStateChanged(GatewayState state, String reason) {}

  /**
   * Returns the highest gateway sequence number whose outcome the client may confirm. A listener
   * that stores outcomes on another thread returns the last one that is stored. While the firm has
   * too many unconfirmed outcomes, {@code submit} signals backpressure.
   */
  default long getConfirmationLimit() {
    return Long.MAX_VALUE;
  }
}
