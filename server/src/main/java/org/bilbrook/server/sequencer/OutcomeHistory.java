package org.bilbrook.server.sequencer;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.OutcomeBlock;

/**
 * One gateway's committed outcomes that it has not confirmed, so that a resent order gets its first
 * outcome through any ingress. A position counts the bytes ever appended, and is local to this
 * replica.
 */
final class OutcomeHistory {
  /**
   * Holds about four million outcomes. Only a client that keeps sending without confirming can
   * exceed it, and then loses its oldest ones.
   */
  private static final int MAX_LENGTH = 8 * 1024 * 1024;

  private final ByteQueue records = new ByteQueue();
  private final OutcomeBlock block = new OutcomeBlock();
  private long startPosition;
  private long nextGatewaySequence = 1;

  /**
   * Appends a block and drops the blocks that it confirms.
   *
   * @param gateBatchNumber the batch that must be released before the block is sent
   */
  void appendBlock(DirectBuffer buffer, int offset, long gateBatchNumber) {
    block.wrap(buffer, offset);
    int length = block.getLength();
    long confirmedGatewaySequence = block.getConfirmedGatewaySequence();
    nextGatewaySequence = block.getNextGatewaySequence();
    while (records.getLength() > 0
        && (wrapBlock(startPosition).getNextGatewaySequence() - 1 <= confirmedGatewaySequence
            || records.getLength() > MAX_LENGTH)) {
      long nextPosition = getNextPosition(startPosition);
      records.removeBytes((int) (nextPosition - startPosition));
      startPosition = nextPosition;
    }
    records.trim();
    records.appendLong(gateBatchNumber);
    records.appendBytes(buffer, offset, length);
  }

  /** Returns the first gateway sequence number without a committed outcome. */
  long getNextGatewaySequence() {
    return nextGatewaySequence;
  }

  /** Returns the first gateway sequence number whose outcome is held or not yet decided. */
  long getFirstGatewaySequence() {
    return records.getLength() == 0
        ? nextGatewaySequence
        : wrapBlock(startPosition).getFirstGatewaySequence();
  }

  long getStartPosition() {
    return startPosition;
  }

  long getEndPosition() {
    return startPosition + records.getLength();
  }

  long getNextPosition(long position) {
    return position + Long.BYTES + getBlockLength(position);
  }

  long getGateBatchNumber(long position) {
    return records.getBuffer().getLong(getBlockOffset(position) - Long.BYTES);
  }

  DirectBuffer getBuffer() {
    return records.getBuffer();
  }

  int getBlockOffset(long position) {
    return records.getHeadOffset() + (int) (position - startPosition) + Long.BYTES;
  }

  int getBlockLength(long position) {
    return wrapBlock(position).getLength();
  }

  private OutcomeBlock wrapBlock(long position) {
    return block.wrap(records.getBuffer(), getBlockOffset(position));
  }
}
