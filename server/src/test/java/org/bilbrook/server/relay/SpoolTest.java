package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SpoolTest {
  private static final int MAX_CHUNK_COUNT = 48;

  /** The content is not read, so all chunks share their memory. */
  private final ByteBuffer memory = ByteBuffer.allocate(Spool.CHUNK_LENGTH);

  private final CachedNanoClock clock = new CachedNanoClock();
  private final Spool spool =
      new Spool(1, (long) MAX_CHUNK_COUNT * Spool.CHUNK_LENGTH, _ -> allocateChunk(), clock);
  private int allocationCount;

  private boolean isPreparingChunks = true;

  @Test
  void reusesOldestChunkInsteadOfWaitingForMemory() {
    putChunkSizedBatches(1, 20);
    isPreparingChunks = false;
    putChunkSizedBatches(21, 21);
    assertNull(spool.getEntry(1));
    assertNotNull(spool.getEntry(2));
  }

  @Test
  void keepsBatchesUpToCapacity() {
    int storedCount = MAX_CHUNK_COUNT * 15 / 16 + 1;
    putChunkSizedBatches(1, storedCount + 2);
    assertNull(spool.getEntry(2));
    assertNotNull(spool.getEntry(3));
  }

  @Test
  void countsSpareChunksTowardCapacity() {
    putChunkSizedBatches(1, 2 * MAX_CHUNK_COUNT);
    for (int count = 0; count < MAX_CHUNK_COUNT; count++) {
      spool.prepareSpareChunk();
    }
    assertEquals(MAX_CHUNK_COUNT, allocationCount);
  }

  @Test
  void allocatesNothingUnderLoadAfterReserving() {
    for (int count = 0; count < 2 * MAX_CHUNK_COUNT; count++) {
      spool.reserveChunk();
    }
    assertEquals(MAX_CHUNK_COUNT, allocationCount);
    putChunkSizedBatches(1, 2 * MAX_CHUNK_COUNT);
    assertEquals(MAX_CHUNK_COUNT, allocationCount);
  }

  @Test
  void reservesNothingUnderLoad() {
    putChunkSizedBatches(1, 2);
    assertFalse(spool.reserveChunk());
  }

  private ByteBuffer allocateChunk() {
    allocationCount++;
    return memory;
  }

  @Test
  void reusesChunkAfterOneMinute() {
    putChunkSizedBatches(1, 2);
    clock.advance(TimeUnit.MINUTES.toNanos(1));
    putChunkSizedBatches(3, 3);
    assertNull(spool.getEntry(1));
    assertNotNull(spool.getEntry(2));
  }

  private void putChunkSizedBatches(long firstBatchNumber, long lastBatchNumber) {
    int length = Spool.CHUNK_LENGTH;
    for (long batchNumber = firstBatchNumber; batchNumber <= lastBatchNumber; batchNumber++) {
      if (isPreparingChunks) {
        spool.prepareSpareChunk();
      }
      spool.putCiphertext(
          batchNumber, new Ciphertext(batchNumber, new UnsafeBuffer(memory), 0, length, length, 0));
    }
  }
}
