package org.bilbrook.server.simulation;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.node.release.TopicStarts;

/** Plants the bugs that reveal a batch too early, or give a firm the wrong results. */
final class FaultyDistributor implements BatchDistributor {
  private final BatchDistributor delegate;
  private final PlantedBug bug;
  private final boolean sendsKeyEarly;
  private long committedBatchNumber;

  private FaultyDistributor(BatchDistributor delegate, PlantedBug bug) {
    this.delegate = delegate;
    this.bug = bug;
    sendsKeyEarly = bug == PlantedBug.KEY_BEFORE_COMMIT;
  }

  /** Returns {@code distributor} itself unless {@code bug} concerns it. */
  static BatchDistributor plantBug(BatchDistributor distributor, PlantedBug bug) {
    return switch (bug) {
      case KEY_BEFORE_COMMIT,
          ACKNOWLEDGE_BEFORE_COMMIT,
          ACKNOWLEDGE_BEFORE_RELEASE,
          PRIVATE_RESULT_TO_OTHER_FIRM,
          PRIVATE_RESULT_OMITTED,
          STALE_SNAPSHOT ->
          new FaultyDistributor(distributor, bug);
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
  public void setTopicIndex(TopicStarts.Index index) {
    delegate.setTopicIndex(
        bug == PlantedBug.STALE_SNAPSHOT
            ? (_, _) -> new TopicStarts(1, 1, 0, new UnsafeBuffer(new byte[64]))
            : index);
  }

  @Override
  public void onLeadershipLost() {
    delegate.onLeadershipLost();
  }

  @Override
  public boolean hasCapacity() {
    return delegate.hasCapacity();
  }

  @Override
  public void onProposed(
      long batchNumber, DirectBuffer buffer, int offset, int length, DirectBuffer privateResults) {
    delegate.onProposed(
        batchNumber,
        buffer,
        offset,
        length,
        batchNumber % 8 == 0 ? alterResults(privateResults) : privateResults);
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
    boolean isEarly =
        bug == PlantedBug.ACKNOWLEDGE_BEFORE_COMMIT || bug == PlantedBug.ACKNOWLEDGE_BEFORE_RELEASE;
    return isEarly ? committedBatchNumber : delegate.getReleasedBatchNumber();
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

  private DirectBuffer alterResults(DirectBuffer results) {
    if (bug == PlantedBug.PRIVATE_RESULT_TO_OTHER_FIRM && results.capacity() > 0) {
      var altered = new UnsafeBuffer(new byte[results.capacity()]);
      altered.putBytes(0, results, 0, results.capacity());
      altered.putByte(3 * Long.BYTES, (byte) 1);
      return altered;
    }
    return bug == PlantedBug.PRIVATE_RESULT_OMITTED ? ResultList.NO_RECORDS : results;
  }
}
