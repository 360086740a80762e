package org.bilbrook.server.node.release;

/** Limits and records what is replayed to one firm, over all its connections. */
public interface ReplayAccount {
  /** The account of a relay, which is neither limited nor recorded. */
  ReplayAccount UNLIMITED = new ReplayAccount() {};

  default boolean hasAllowance(long nowNs) {
    return true;
  }

  default void chargeBytes(int byteCount, long nowNs) {}

  default void recordBatch(long batchNumber) {}

  /** Returns the highest {@code batchNumber} passed to {@link #recordBatch}, or 0. */
  default long getHighestBatchNumber() {
    return 0;
  }

  /** Records a finished reply, which may have no batch. */
  default void recordReply(long firstBatchNumber, long batchCount) {}
}
