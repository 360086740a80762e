package org.bilbrook.server.replica.outcome;

import java.util.Arrays;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlocks;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.replica.outcome.OutcomeQueue.BlockConsumer;

/**
 * The committed outcomes that their gateways have not confirmed, so that a resent order gets its
 * first outcome through any ingress. Nearly all are confirmed within milliseconds, so they pass
 * through one shared queue, and only the rest are filed by gateway.
 */
public final class OutcomeStore {
  private static final int MIN_RECENT_LENGTH = 256 * 1024;

  /** Confirmations wait behind a backlog, during which filing would slow the leader further. */
  private static final int MAX_RECENT_LENGTH = 16 * 1024 * 1024;

  /** A snapshot's outcomes are added in sections, so that the shared queue stays short. */
  private static final int MAX_SECTION_LENGTH = 1024 * 1024;

  /**
   * Filing a block costs as much as adding dozens, so one is filed for this many added ones, and an
   * unconfirmed block at the head of the shared queue waits otherwise.
   */
  private static final int ADDED_BLOCKS_PER_FILED_BLOCK = 128;

  private static final int MAX_FILING_CREDIT = 64 * ADDED_BLOCKS_PER_FILED_BLOCK;

  private final long[] nextSequences = new long[Limits.MAX_GATEWAY_COUNT];
  private final long[] confirmedSequences = new long[Limits.MAX_GATEWAY_COUNT];
  private final OutcomeQueue recent = new OutcomeQueue();
  private final OutcomeArchive archive = new OutcomeArchive(confirmedSequences);
  private final OutcomeQuota quota = new OutcomeQuota();

  /** In added blocks. */
  private int filingCredit;

  public OutcomeStore() {
    Arrays.fill(nextSequences, 1);
  }

  public void addOutcomes(long gateBatchNumber, byte[] blocks, int offset, int length) {
    int limit = offset + length;
    for (int next = offset; next < limit; ) {
      int sectionOffset = next;
      int blockCount = 0;
      for (; next < limit && next - sectionOffset <= MAX_SECTION_LENGTH; blockCount++) {
        int blockLength = OutcomeBlocks.getCheckedLength(blocks, next, limit);
        int gatewayId = OutcomeBlocks.getGatewayId(blocks, next);
        long nextSequence = OutcomeBlocks.getNextGatewaySequence(blocks, next);
        long confirmedSequence = OutcomeBlocks.getConfirmedGatewaySequence(blocks, next);
        quota.releaseBlocks(gatewayId, confirmedSequence);
        quota.addBlock(gatewayId, nextSequence - 1, blockLength);
        nextSequences[gatewayId] = nextSequence;
        recordConfirmation(gatewayId, confirmedSequence);
        next += blockLength;
      }
      filingCredit = Math.min(MAX_FILING_CREDIT, filingCredit + blockCount);
      recent.appendSection(gateBatchNumber, blocks, sectionOffset, next - sectionOffset);
      trimRecentBlocks();
    }
  }

  /** Charges each gateway's outcomes to its firm. */
  public void applyRegistry(FirmRegistry registry) {
    quota.applyRegistry(registry);
  }

  /** Applies a confirmation that no block carries. */
  public void confirmOutcomes(int gatewayId, long confirmedSequence) {
    quota.releaseBlocks(gatewayId, confirmedSequence);
    recordConfirmation(gatewayId, confirmedSequence);
  }

  /** The gateway's last block stays unconfirmed; see {@link #forEachUnconfirmed}. */
  private void recordConfirmation(int gatewayId, long confirmedSequence) {
    confirmedSequences[gatewayId] =
        Math.max(
            confirmedSequences[gatewayId],
            Math.min(confirmedSequence, nextSequences[gatewayId] - 2));
  }

  public OutcomeQuota getQuota() {
    return quota;
  }

  /** Returns a gateway's first sequence number without a committed outcome. */
  public long getNextGatewaySequence(int gatewayId) {
    return nextSequences[gatewayId];
  }

  /**
   * Visits each gateway's unconfirmed blocks in sequence. They include its last block, because a
   * snapshot derives its next sequence number from it.
   */
  public void forEachUnconfirmed(BlockConsumer consumer) {
    archive.forEachUnconfirmed(consumer);
    recent.forEachUnconfirmed(confirmedSequences, consumer);
  }

  /** Drops or files the oldest blocks of the shared queue. It reads each block once. */
  private void trimRecentBlocks() {
    while (recent.getLength() > MIN_RECENT_LENGTH) {
      boolean isFull = recent.getLength() > MAX_RECENT_LENGTH;
      byte[] blocks = recent.getArray();
      int limit = recent.getFirstSectionLimit();
      int offset = recent.getFirstOffset();
      for (; offset < limit; offset += OutcomeBlocks.getLength(blocks, offset)) {
        if (!OutcomeQueue.isConfirmed(blocks, offset, confirmedSequences)) {
          if (filingCredit < ADDED_BLOCKS_PER_FILED_BLOCK && !isFull) {
            recent.removeBlocksBefore(offset);
            return;
          }
          filingCredit = Math.max(0, filingCredit - ADDED_BLOCKS_PER_FILED_BLOCK);
          archive.addBlock(blocks, offset, recent.getFirstGateBatchNumber());
        }
      }
      recent.removeBlocksBefore(limit);
    }
  }
}
