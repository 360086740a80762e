package org.bilbrook.checker;

/**
 * Records the deliveries to the participants of one load thread. Called by that thread only,
 * between the deliveries to different participants, so it must be fast and must not block.
 */
public interface DeliveryRecorder {
  /** Records a delivery; {@code event} is valid only during the call. */
  void onDelivered(DeliveryEvent event);

  /** Publishes the events recorded so far. Called at the end of each duty cycle that had any. */
  void flush();
}
