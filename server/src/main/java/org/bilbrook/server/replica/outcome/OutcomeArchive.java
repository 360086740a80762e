package org.bilbrook.server.replica.outcome;

import java.util.function.Predicate;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.server.replica.outcome.OutcomeQueue.BlockConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcome blocks that stay unconfirmed for long, by gateway. {@link OutcomeQuota} bounds them.
 * A gateway's last block always stays, because a snapshot derives its next sequence number from it.
 */
final class OutcomeArchive {
  private static final BlockConsumer DISCARD = (_, _) -> {};

  private final @Nullable OutcomeQueue[] queues = new OutcomeQueue[Limits.MAX_GATEWAY_COUNT];
  private final Predicate<OutcomeBlock> isConfirmed;

  OutcomeArchive(Predicate<OutcomeBlock> isConfirmed) {
    this.isConfirmed = isConfirmed;
  }

  /** Copies {@code block}, unless it is confirmed. */
  void addBlock(OutcomeBlock block, long gateBatchNumber) {
    if (isConfirmed.test(block)) {
      return;
    }
    OutcomeQueue queue = queues[block.getGatewayId()];
    if (queue == null) {
      queue = new OutcomeQueue();
      queues[block.getGatewayId()] = queue;
    }
    queue.appendSection(gateBatchNumber, block.getBuffer(), block.getOffset(), block.getLength());
    trimQueue(queue);
  }

  void forEachBlock(BlockConsumer consumer) {
    for (OutcomeQueue queue : queues) {
      if (queue != null) {
        trimQueue(queue);
        queue.forEachBlock(consumer);
      }
    }
  }

  /** Removes the confirmed blocks. */
  private void trimQueue(OutcomeQueue queue) {
    while (queue.hasSeveralBlocks() && isConfirmed.test(queue.getFirstBlock())) {
      queue.removeFirstSection(DISCARD);
    }
    queue.shrinkBuffer();
  }
}
