package org.bilbrook.server.relay;

import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;

/**
 * What participants compare between two relays.
 *
 * @param positionNs the market time up to which the relay has the leader's batches
 */
record RelayProgress(long epoch, long term, long positionNs) {
  static final RelayProgress NONE = new RelayProgress(0, 0, 0);

  /** A second at the highest batch rate. */
  private static final int MAX_SEARCH_BATCH_COUNT = 4096;

  /** Keys without their ciphertext are no progress, so the position stops at the first of them. */
  RelayProgress advanceTo(Spool spool, long leaderTerm) {
    long timeNs = spool.getLeaderTimeNs();
    long batchNumber = spool.getLeaderBatchNumber();
    for (int count = 0; count < MAX_SEARCH_BATCH_COUNT; count++, batchNumber--) {
      TreeKeyDecoder key = spool.getKey(batchNumber);
      if (key == null || spool.getCompleteEntry(batchNumber) != null) {
        return new RelayProgress(spool.getEpoch(), leaderTerm, timeNs);
      }
      timeNs = key.commitTimeNs();
    }
    return new RelayProgress(spool.getEpoch(), leaderTerm, positionNs);
  }
}
