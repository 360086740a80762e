package org.bilbrook.server.replica.session;

import org.bilbrook.protocol.OutcomeBlock;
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

  void addBlock(OutcomeBlock block) {
    if (creditLength > 0 && isDrained()) {
      sendBlock(block);
    } else {
      queue.appendSection(0, block.getBuffer(), block.getOffset(), block.getLength());
    }
  }

  /** Sends about {@code length} bytes of the queued blocks. */
  void sendQueuedBlocks(int length) {
    creditLength += length;
    while (creditLength > 0 && !isDrained()) {
      queue.removeFirstSection((block, _) -> sendBlock(block));
    }
  }

  boolean isDrained() {
    return queue.getLength() == 0;
  }

  private void sendBlock(OutcomeBlock block) {
    creditLength -= block.getLength();
    link.addOutcomeBlock(block);
  }
}
