package org.bilbrook.server.replica.session;

import org.bilbrook.protocol.OutcomeBlocks;
import org.bilbrook.server.replica.outcome.OutcomeQueue;

/**
 * Repeats one gateway's outcomes. The link carries other gateways' outcomes too, so only the start
 * is sent at once, and the rest in steps.
 */
final class OutcomeResend {
  private static final int IMMEDIATE_LENGTH = 256 * 1024;

  /** The starts of thousands of gateways together would exceed the link's limit, and close it. */
  private static final int MAX_LINK_QUEUE_LENGTH = 8 << 20;

  private final SourceLink link;
  private final OutcomeQueue queue = OutcomeQueue.createCompact();
  private long creditLength = IMMEDIATE_LENGTH;

  OutcomeResend(SourceLink link) {
    this.link = link;
  }

  void addBlock(byte[] blocks, int offset) {
    if (canSend() && isDrained()) {
      sendBlock(blocks, offset);
    } else {
      queue.appendSection(0, blocks, offset, OutcomeBlocks.getLength(blocks, offset));
    }
  }

  /** Sends about {@code length} bytes of the queued blocks. */
  void sendQueuedBlocks(int length) {
    creditLength += length;
    while (canSend() && !isDrained()) {
      sendBlock(queue.getArray(), queue.getFirstOffset());
      queue.removeFirstBlock();
    }
  }

  boolean isDrained() {
    return queue.getLength() == 0;
  }

  private boolean canSend() {
    return creditLength > 0 && link.getConnection().getQueuedBytes() < MAX_LINK_QUEUE_LENGTH;
  }

  private void sendBlock(byte[] blocks, int offset) {
    int length = OutcomeBlocks.getLength(blocks, offset);
    creditLength -= length;
    link.addOutcomeBlock(blocks, offset, length);
  }
}
