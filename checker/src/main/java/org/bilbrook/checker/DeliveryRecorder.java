package org.bilbrook.checker;

/**
 * Records the deliveries to the participants of one load thread. Called by that thread only,
 * between the deliveries to different participants, so it must be fast and must not block.
 */
public interface DeliveryRecorder {
  /**
   * Records that a participant's application has a decrypted batch.
   *
   * @param digest checksum and length of the complete plaintext; equal for identical batches
   * @param late the service's late mark
   * @param releaseTimeNs the batch's release time in market time, or 0 if the delivery has none
   * @param earlyAllowanceNs this participant's path compensation plus the relay's clock bound
   * @param nowNs true time of the delivery
   */
  void onDelivered(
      int participantIndex,
      long batchNumber,
      long firstSequence,
      int recordCount,
      long digest,
      boolean late,
      long releaseTimeNs,
      long earlyAllowanceNs,
      long nowNs);

  /** Publishes the events recorded so far. Called at the end of each duty cycle that had any. */
  void flush();
}
