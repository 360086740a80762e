package org.bilbrook.server.node.release;

import org.agrona.DirectBuffer;

/** Releases each batch at its commit and sends it nowhere, for a sequencer without relays. */
public final class ImmediateDistributor implements BatchDistributor {
  private long committedBatchNumber;

  @Override
  public void onLeadershipGained(long term, long lastCommittedBatchNumber) {
    committedBatchNumber = lastCommittedBatchNumber;
  }

  @Override
  public void onLeadershipLost() {}

  @Override
  public void onProposed(
      long batchNumber, DirectBuffer buffer, int offset, int length, DirectBuffer privateResults) {}

  @Override
  public void onCommitted(long batchNumber, long logIndex) {
    committedBatchNumber = batchNumber;
  }

  @Override
  public long getReleasedBatchNumber() {
    return committedBatchNumber;
  }

  @Override
  public long getMinBatchIntervalNs() {
    return 0;
  }

  @Override
  public int doWork() {
    return 0;
  }

  @Override
  public String roleName() {
    return "distributor";
  }
}
