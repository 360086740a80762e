package org.bilbrook.server.replica.outcome;

import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlocks;
import org.bilbrook.server.replica.outcome.OutcomeQueue.BlockConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcome blocks that stay unconfirmed for long, by gateway. {@link OutcomeQuota} bounds them.
 */
final class OutcomeArchive {
  private final @Nullable OutcomeQueue[] queues = new OutcomeQueue[Limits.MAX_GATEWAY_COUNT];
  private final long[] confirmedSequences;

  /** The owner updates {@code confirmedSequences}, by gateway. */
  OutcomeArchive(long[] confirmedSequences) {
    this.confirmedSequences = confirmedSequences;
  }

  /** Copies the block at {@code offset}. */
  void addBlock(byte[] blocks, int offset, long gateBatchNumber) {
    int gatewayId = OutcomeBlocks.getGatewayId(blocks, offset);
    OutcomeQueue queue = queues[gatewayId];
    if (queue == null) {
      queue = OutcomeQueue.createCompact();
      queues[gatewayId] = queue;
    }
    trimQueue(queue);
    queue.appendSection(gateBatchNumber, blocks, offset, OutcomeBlocks.getLength(blocks, offset));
  }

  void forEachUnconfirmed(BlockConsumer consumer) {
    for (OutcomeQueue queue : queues) {
      if (queue != null && queue.getLength() > 0) {
        trimQueue(queue);
        queue.forEachUnconfirmed(confirmedSequences, consumer);
      }
    }
  }

  /** Removes the confirmed blocks. */
  private void trimQueue(OutcomeQueue queue) {
    while (queue.getLength() > 0
        && OutcomeQueue.isConfirmed(queue.getArray(), queue.getFirstOffset(), confirmedSequences)) {
      queue.removeFirstBlock();
    }
    queue.shrinkBuffer();
  }
}
