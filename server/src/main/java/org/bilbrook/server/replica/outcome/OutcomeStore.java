package org.bilbrook.server.replica.outcome;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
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

  /** A section leaves the shared queue once it has this many confirmed blocks for each other. */
  private static final int CONFIRMED_BLOCKS_PER_FILED_BLOCK = 31;

  private final OutcomeQueue recent = new OutcomeQueue();
  private final OutcomeArchive archive = new OutcomeArchive(this::isConfirmed);
  private final OutcomeQuota quota = new OutcomeQuota();
  private final long[] nextSequences = new long[Limits.MAX_GATEWAY_COUNT];
  private final long[] confirmedSequences = new long[Limits.MAX_GATEWAY_COUNT];
  private final OutcomeBlock block = new OutcomeBlock();
  private final BlockConsumer archiver = archive::addBlock;
  private final BlockConsumer confirmationCounter =
      (candidate, _) ->
          this.confirmedExcess += isConfirmed(candidate) ? 1 : -CONFIRMED_BLOCKS_PER_FILED_BLOCK;
  private int confirmedExcess;

  public OutcomeStore() {
    Arrays.fill(nextSequences, 1);
  }

  public void addOutcomes(long gateBatchNumber, DirectBuffer buffer, int offset, int length) {
    int sectionOffset = offset;
    for (int next = offset; next < offset + length; next += block.getLength()) {
      if (next - sectionOffset > MAX_SECTION_LENGTH) {
        addSection(gateBatchNumber, buffer, sectionOffset, next - sectionOffset);
        sectionOffset = next;
      }
      int gatewayId = block.wrap(buffer, next).checkLength(offset + length).getGatewayId();
      quota.addBlock(block);
      nextSequences[gatewayId] = block.getNextGatewaySequence();
      recordConfirmation(gatewayId, block.getConfirmedGatewaySequence());
    }
    addSection(gateBatchNumber, buffer, sectionOffset, offset + length - sectionOffset);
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

  private void addSection(long gateBatchNumber, DirectBuffer buffer, int offset, int length) {
    recent.appendSection(gateBatchNumber, buffer, offset, length);
    while (recent.getLength() > MAX_RECENT_LENGTH
        || (recent.getLength() > MIN_RECENT_LENGTH && isFirstSectionMostlyConfirmed())) {
      recent.removeFirstSection(archiver);
    }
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
    BlockConsumer filter =
        (candidate, gateBatchNumber) -> {
          if (!isConfirmed(candidate)) {
            consumer.acceptBlock(candidate, gateBatchNumber);
          }
        };
    archive.forEachBlock(filter);
    recent.forEachBlock(filter);
  }

  private boolean isFirstSectionMostlyConfirmed() {
    confirmedExcess = 0;
    recent.forEachFirstSectionBlock(confirmationCounter);
    return confirmedExcess >= 0;
  }

  private boolean isConfirmed(OutcomeBlock candidate) {
    return candidate.getNextGatewaySequence() - 1 <= confirmedSequences[candidate.getGatewayId()];
  }
}
