package org.bilbrook.server.replica.outcome;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.OutcomeBlock;

/**
 * A queue of sections. A section is a series of outcome blocks, with the number of the batch that
 * must be released before they are sent.
 */
public final class OutcomeQueue {
  static final int SECTION_HEADER_LENGTH = 2 * Long.BYTES;

  /** Receives blocks; it must not append to the queue that calls it. */
  @FunctionalInterface
  public interface BlockConsumer {
    void acceptBlock(OutcomeBlock block, long gateBatchNumber);
  }

  private final PositionedByteQueue bytes = new PositionedByteQueue();
  private final OutcomeBlock block = new OutcomeBlock();

  public int getLength() {
    return bytes.getLength();
  }

  public void appendSection(long gateBatchNumber, DirectBuffer buffer, int offset, int length) {
    if (length > 0) {
      bytes.appendLong(gateBatchNumber);
      bytes.appendLong(length);
      bytes.appendBytes(buffer, offset, length);
    }
  }

  /** Returns the first section's batch number, or {@link Long#MAX_VALUE} if there is none. */
  public long getFirstGateBatchNumber() {
    return getLength() == 0
        ? Long.MAX_VALUE
        : bytes.getBuffer().getLong(bytes.getOffset(bytes.getHeadPosition()));
  }

  /** Returns whether anything follows the first block. */
  boolean hasSeveralBlocks() {
    return getLength() > 0 && getLength() > SECTION_HEADER_LENGTH + getFirstBlock().getLength();
  }

  void shrinkBuffer() {
    bytes.shrinkBuffer();
  }

  /** Returns the first block; the queue must not be empty. */
  OutcomeBlock getFirstBlock() {
    return block.wrap(
        bytes.getBuffer(), bytes.getOffset(bytes.getHeadPosition()) + SECTION_HEADER_LENGTH);
  }

  public void removeFirstSection(BlockConsumer consumer) {
    bytes.removeBefore(visitSection(bytes.getHeadPosition(), consumer));
  }

  /** Visits the blocks of the first section; the queue must not be empty. */
  void forEachFirstSectionBlock(BlockConsumer consumer) {
    visitSection(bytes.getHeadPosition(), consumer);
  }

  void forEachBlock(BlockConsumer consumer) {
    for (long position = bytes.getHeadPosition(); position < bytes.getTailPosition(); ) {
      position = visitSection(position, consumer);
    }
  }

  /** Returns the position of the next section. */
  private long visitSection(long position, BlockConsumer consumer) {
    DirectBuffer buffer = bytes.getBuffer();
    int headerOffset = bytes.getOffset(position);
    long gateBatchNumber = buffer.getLong(headerOffset);
    int length = SECTION_HEADER_LENGTH + (int) buffer.getLong(headerOffset + Long.BYTES);
    int offset = headerOffset + SECTION_HEADER_LENGTH;
    for (; offset < headerOffset + length; offset += block.getLength()) {
      consumer.acceptBlock(block.wrap(buffer, offset), gateBatchNumber);
    }
    return position + length;
  }
}
