package org.bilbrook.server.replica.outcome;

import org.bilbrook.protocol.OutcomeBlocks;

/**
 * A queue of sections. A section is a series of outcome blocks, with the number of the batch that
 * must be released before they are sent.
 */
public final class OutcomeQueue {
  static final int SECTION_HEADER_LENGTH = 2 * Long.BYTES;

  /** Receives a block for {@link OutcomeBlocks}; it must not append to the queue that calls it. */
  @FunctionalInterface
  public interface BlockConsumer {
    void acceptBlock(byte[] blocks, int offset, long gateBatchNumber);
  }

  private final PositionedByteQueue bytes;

  public OutcomeQueue() {
    this(new PositionedByteQueue());
  }

  private OutcomeQueue(PositionedByteQueue bytes) {
    this.bytes = bytes;
  }

  /** Returns a queue for one gateway, whose memory stays close to what the quota counts. */
  public static OutcomeQueue createCompact() {
    return new OutcomeQueue(new PositionedByteQueue(true));
  }

  public int getLength() {
    return bytes.getLength();
  }

  public void appendSection(long gateBatchNumber, byte[] blocks, int offset, int length) {
    if (length > 0) {
      bytes.appendLong(gateBatchNumber);
      bytes.appendLong(length);
      bytes.appendBytes(blocks, offset, length);
    }
  }

  /** Returns the first section's batch number, or {@link Long#MAX_VALUE} if there is none. */
  public long getFirstGateBatchNumber() {
    return getLength() == 0
        ? Long.MAX_VALUE
        : bytes.getBuffer().getLong(bytes.getOffset(bytes.getHeadPosition()));
  }

  void shrinkBuffer() {
    bytes.shrinkBuffer();
  }

  /** Returns the array that the offsets refer to. Both are valid until the queue changes. */
  public byte[] getArray() {
    return bytes.getArray();
  }

  /** Returns the offset of the first block; the queue must not be empty. */
  public int getFirstOffset() {
    return bytes.getOffset(bytes.getHeadPosition()) + SECTION_HEADER_LENGTH;
  }

  /** Returns the offset after the first section; the queue must not be empty. */
  public int getFirstSectionLimit() {
    return getSectionLimit(getFirstOffset());
  }

  /** Removes the blocks of the first section that precede {@code offset}. */
  public void removeBlocksBefore(int offset) {
    int limit = getFirstSectionLimit();
    long position = bytes.getHeadPosition() + offset - getFirstOffset();
    if (offset == limit) {
      position += SECTION_HEADER_LENGTH;
    } else {
      bytes.putLong(position, getFirstGateBatchNumber());
      bytes.putLong(position + Long.BYTES, limit - offset);
    }
    bytes.removeBefore(position);
  }

  /** Removes the first block; the queue must not be empty. */
  public void removeFirstBlock() {
    removeBlocksBefore(getFirstOffset() + OutcomeBlocks.getLength(getArray(), getFirstOffset()));
  }

  /** Visits the blocks that end after their gateway's element of {@code confirmedSequences}. */
  void forEachUnconfirmed(long[] confirmedSequences, BlockConsumer consumer) {
    byte[] blocks = getArray();
    int endOffset = bytes.getOffset(bytes.getTailPosition());
    for (int offset = getFirstOffset(); offset < endOffset; offset += SECTION_HEADER_LENGTH) {
      long gateBatchNumber = bytes.getBuffer().getLong(offset - SECTION_HEADER_LENGTH);
      for (int limit = getSectionLimit(offset);
          offset < limit;
          offset += OutcomeBlocks.getLength(blocks, offset)) {
        if (!isConfirmed(blocks, offset, confirmedSequences)) {
          consumer.acceptBlock(blocks, offset, gateBatchNumber);
        }
      }
    }
  }

  static boolean isConfirmed(byte[] blocks, int offset, long[] confirmedSequences) {
    return OutcomeBlocks.getNextGatewaySequence(blocks, offset) - 1
        <= confirmedSequences[OutcomeBlocks.getGatewayId(blocks, offset)];
  }

  private int getSectionLimit(int firstOffset) {
    return firstOffset + (int) bytes.getBuffer().getLong(firstOffset - Long.BYTES);
  }
}
