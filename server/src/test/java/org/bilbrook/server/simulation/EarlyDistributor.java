package org.bilbrook.server.simulation;

import org.agrona.DirectBuffer;
import org.bilbrook.server.node.release.BatchDistributor;

/** Plants the bugs that reveal a batch too early. */
final class EarlyDistributor implements BatchDistributor {
  private final BatchDistributor delegate;
  private final boolean sendsKeyEarly;
  private long committedBatchNumber;

  private EarlyDistributor(BatchDistributor delegate, boolean sendsKeyEarly) {
    this.delegate = delegate;
    this.sendsKeyEarly = sendsKeyEarly;
  }

  /** Returns {@code distributor} itself unless {@code bug} concerns it. */
  static BatchDistributor plantBug(BatchDistributor distributor, PlantedBug bug) {
    return switch (bug) {
      case KEY_BEFORE_COMMIT -> new EarlyDistributor(distributor, true);
      case ACKNOWLEDGE_BEFORE_COMMIT, ACKNOWLEDGE_BEFORE_RELEASE ->
          new EarlyDistributor(distributor, false);
      default -> distributor;
    };
  }

  @Override
  public void onLeadershipGained(long term, long lastCommittedBatchNumber) {
    committedBatchNumber = lastCommittedBatchNumber;
    delegate.onLeadershipGained(term, lastCommittedBatchNumber);
  }

  @Override
  public void setEpoch(long epoch) {
    delegate.setEpoch(epoch);
  }

  @Override
  public void onLeadershipLost() {
    delegate.onLeadershipLost();
  }

  @Override
  public void onProposed(long batchNumber, DirectBuffer buffer, int offset, int length) {
    delegate.onProposed(batchNumber, buffer, offset, length);
    if (sendsKeyEarly) {
      delegate.onCommitted(batchNumber, 0);
    }
  }

  @Override
  public void onCommitted(long batchNumber, long logIndex) {
    committedBatchNumber = batchNumber;
    if (!sendsKeyEarly) {
      delegate.onCommitted(batchNumber, logIndex);
    }
  }

  @Override
  public long getReleasedBatchNumber() {
    return sendsKeyEarly ? delegate.getReleasedBatchNumber() : committedBatchNumber;
  }

  @Override
  public long getMinBatchIntervalNs() {
    return delegate.getMinBatchIntervalNs();
  }

  @Override
  public int doWork() {
    return delegate.doWork();
  }

  @Override
  public String roleName() {
    return delegate.roleName();
  }
}
