package org.bilbrook.checker;

import org.bilbrook.protocol.BatchView;

/** One decrypted batch at one participant's application. Each thread reuses one instance. */
public final class DeliveryEvent {
  /** The value of {@link #firstPairProbabilityPpb} if the client has computed none. */
  public static final int NO_PROBABILITY = -1;

  /** The {@link #recordCount} of a key that a probe received; only its time is checked. */
  public static final int KEY_ONLY = -1;

  public int participantIndex;
  public long batchNumber;
  public long firstSequence;
  public int recordCount;

  /** See {@link BatchDigest}. */
  public long digest;

  /** The service's late mark. */
  public boolean isLate;

  /** The batch's release time in market time, or 0 if the delivery has none. */
  public long releaseTimeNs;

  public int pathCompensationNs;
  public int relayClockBoundNs;

  /** The client library's probability that order 0 preceded order 1, in parts per billion. */
  public int firstPairProbabilityPpb = NO_PROBABILITY;

  /** The true time of the delivery. */
  public long timeNs;

  /** Sets the fields that identify {@code batch}. */
  public void setBatch(BatchView batch, BatchDigest algorithm) {
    batchNumber = batch.getBatchNumber();
    firstSequence = batch.getFirstSequence();
    recordCount = batch.getRecordCount();
    digest = algorithm.computeDigest(batch);
  }

  /** Returns whether {@code batch} starts with orders of two different gateways. */
  public static boolean hasFirstPair(BatchView batch) {
    return batch.getOrderCount() > 1 && batch.getGatewayId(0) != batch.getGatewayId(1);
  }

  public static int convertToPpb(double probability) {
    return (int) Math.round(probability * 1e9);
  }
}
