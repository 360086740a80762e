package org.bilbrook.server.replica.session;

import org.bilbrook.protocol.OutcomeBlocks;
import org.bilbrook.server.replica.outcome.OutcomeQueue;

/**
 * Repeats one gateway's outcomes. The link carries other gateways' outcomes too, so only the start
 * is sent at once, and the rest in steps.
 */
final class OutcomeResend {
  private static final int IMMEDIATE_LENGTH = 256 * 1024;

  private final SourceLink link;
  private final OutcomeQueue queue = new OutcomeQueue();
  private long creditLength = IMMEDIATE_LENGTH;

  OutcomeResend(SourceLink link) {
    this.link = link;
  }

  void addBlock(byte[] blocks, int offset) {
    if (creditLength > 0 && isDrained()) {
      sendBlock(blocks, offset);
    } else {
      queue.appendSection(0, blocks, offset, OutcomeBlocks.getLength(blocks, offset));
    }
  }

  /** Sends about {@code length} bytes of the queued blocks. */
  void sendQueuedBlocks(int length) {
    creditLength += length;
    while (creditLength > 0 && !isDrained()) {
      sendBlock(queue.getArray(), queue.getFirstOffset());
      queue.removeFirstBlock();
    }
  }

  boolean isDrained() {
    return queue.getLength() == 0;
  }

  private void sendBlock(byte[] blocks, int offset) {
    int length = OutcomeBlocks.getLength(blocks, offset);
    creditLength -= length;
    link.addOutcomeBlock(blocks, offset, length);
  }
}
