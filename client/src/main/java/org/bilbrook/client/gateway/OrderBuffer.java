package org.bilbrook.client.gateway;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.OrderRecord;
import org.jspecify.annotations.Nullable;

/**
 * Holds a gateway's orders from submission until their outcome, already encoded, in a list of
 * recycled chunks. The unsent part of a chunk is the body of one frame.
 */
final class OrderBuffer {
  static final int CHUNK_LENGTH = 16 * 1024;

  /** Spare chunks beyond this are left to the garbage collector, as after an outage. */
  private static final int MAX_FREE_CHUNK_COUNT = 256;

  /** Consecutive order records whose time offsets share a base. */
  private static final class Chunk {
    final UnsafeBuffer records = new UnsafeBuffer(new byte[CHUNK_LENGTH]);
    long firstSequence;
    long baseTimeNs;
    int count;
    int length;
    @Nullable Chunk next;

    long getEndSequence() {
      return firstSequence + count;
    }
  }

  private final long maxChunkCount;
  private final ArrayDeque<Chunk> freeChunks = new ArrayDeque<>();
  private Chunk head = new Chunk();
  private Chunk tail = head;
  private int chunkCount = 1;

  private Chunk sendChunk = head;
  private int sendOffset;
  private long sendSequence;
  private long releaseSequence;
  private boolean isOverflowAllowed;

  OrderBuffer(long maxBytes) {
    maxChunkCount = Math.max(2, maxBytes / CHUNK_LENGTH);
  }

  /** Sets the sequence number of the first order. Call it before the first append. */
  void startAt(long firstSequence) {
    tail.firstSequence = firstSequence;
    sendSequence = firstSequence;
  }

  long getNextSequence() {
    return tail.getEndSequence();
  }

  /** Makes every append succeed, for a caller that applies {@link #hasOverflowed} itself. */
  void allowOverflow() {
    isOverflowAllowed = true;
  }

  boolean isOverflowAllowed() {
    return isOverflowAllowed;
  }

  boolean hasOverflowed() {
    return chunkCount > maxChunkCount;
  }

  /** Appends an order; returns false if the buffer is full. */
  boolean appendOrder(long stampNs, DirectBuffer payload, int offset, int length) {
    return appendOrder(stampNs, 0, payload, offset, length);
  }

  /** Appends an order with the {@code flags} of {@link OrderRecord}. */
  boolean appendOrder(long stampNs, int flags, DirectBuffer payload, int offset, int length) {
    long timeOffsetNs = stampNs - tail.baseTimeNs;
    // A frame that fits one datagram must not straddle two chunks.
    int requiredLength =
        hasUnsentOrders() ? OrderRecord.HEADER_LENGTH + length : DatagramPath.MAX_FRAME_LENGTH;
    if (tail.count == 0
        || timeOffsetNs != (int) timeOffsetNs
        || tail.length + requiredLength > CHUNK_LENGTH) {
      if (tail.count > 0 && !appendChunk()) {
        return false;
      }
      tail.baseTimeNs = stampNs;
      timeOffsetNs = 0;
    }
    Chunk chunk = tail;
    chunk.length +=
        OrderRecord.writeRecord(
            chunk.records, chunk.length, (int) timeOffsetNs, flags, payload, offset, length);
    chunk.count++;
    return true;
  }

  /** Recycles the chunks whose orders are all below {@code sequence} and have been sent. */
  void releaseBelow(long sequence) {
    releaseSequence = sequence;
    while (head != sendChunk && head.next != null && head.getEndSequence() <= sequence) {
      Chunk released = head;
      head = head.next;
      chunkCount--;
      if (freeChunks.size() < MAX_FREE_CHUNK_COUNT) {
        freeChunks.addLast(released);
      }
    }
  }

  /** Makes {@code sequence}, which must not have been released, the next order to send. */
  void rewindTo(long sequence) {
    sendChunk = head;
    while (sendChunk.next != null && sendChunk.getEndSequence() <= sequence) {
      sendChunk = sendChunk.next;
    }
    sendOffset = 0;
    for (sendSequence = sendChunk.firstSequence; sendSequence < sequence; sendSequence++) {
      sendOffset += OrderRecord.getRecordLength(sendChunk.records, sendOffset);
    }
  }

  boolean hasUnsentOrders() {
    return sendSequence < tail.getEndSequence();
  }

  /** Selects the next run of unsent orders, which may be empty, for the {@code getRun} methods. */
  void selectRun() {
    if (sendOffset == sendChunk.length && sendChunk.next != null) {
      sendChunk = sendChunk.next;
      sendOffset = 0;
    }
  }

  long getRunFirstSequence() {
    return sendSequence;
  }

  int getRunCount() {
    return (int) (sendChunk.getEndSequence() - sendSequence);
  }

  long getRunBaseTimeNs() {
    return sendChunk.baseTimeNs;
  }

  DirectBuffer getRunBuffer() {
    return sendChunk.records;
  }

  int getRunOffset() {
    return sendOffset;
  }

  int getRunLength() {
    return sendChunk.length - sendOffset;
  }

  boolean isLastRun() {
    return sendChunk.next == null;
  }

  void markRunSent() {
    sendOffset = sendChunk.length;
    sendSequence = sendChunk.getEndSequence();
    // Outcomes that arrived after a rewind could not release the chunks that were to be resent.
    releaseBelow(releaseSequence);
  }

  private boolean appendChunk() {
    if (chunkCount >= maxChunkCount && !isOverflowAllowed) {
      return false;
    }
    Chunk chunk = freeChunks.isEmpty() ? new Chunk() : freeChunks.removeLast();
    chunk.firstSequence = tail.getEndSequence();
    chunk.count = 0;
    chunk.length = 0;
    chunk.next = null;
    tail.next = chunk;
    tail = chunk;
    chunkCount++;
    return true;
  }
}
