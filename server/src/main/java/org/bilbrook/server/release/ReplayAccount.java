package org.bilbrook.server.release;

/** Limits and records what is replayed to one firm, over all its connections. */
public interface ReplayAccount {
  /** The account of a relay, which is neither limited nor recorded. */
  ReplayAccount UNLIMITED = new ReplayAccount() {};

  default boolean hasAllowance(long nowNs) {
    return true;
  }

  default void chargeBytes(int byteCount, long nowNs) {}

  /** Records a finished reply, which may have no batch. */
  default void recordReply(long firstBatchNumber, long batchCount) {}
}
