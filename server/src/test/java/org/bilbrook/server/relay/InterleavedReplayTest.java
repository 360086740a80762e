package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Relays at different positions take turns on one replica's archive. */
class InterleavedReplayTest {
  private static final int BATCH_COUNT = 40_000;

  private final CommittedLog log = new CommittedLog();
  private final CommittedLog.Copy copy = log.new Copy();
  private final BatchArchive archive = new BatchArchive(copy);

  @BeforeEach
  void fillLog() {
    for (int batchNumber = 1; batchNumber <= BATCH_COUNT; batchNumber++) {
      var batch = new UnsafeBuffer(new byte[BatchView.HEADER_LENGTH]);
      new BatchWriter().startBatch(batch, 0, batchNumber, 1, 0, new byte[0], 0, 0, 0, 0);
      log.appendBatch(batch.byteArray());
    }
  }

  @Test
  void searchesOnlyForTheFirstBatchOfEachReader() {
    long[] firstBatchNumbers = {1, 5_000, 30_000};
    for (long batchNumber : firstBatchNumbers) {
      assertBatchIsRead(batchNumber);
    }
    copy.readCount = 0;

    for (int turn = 1; turn <= 100; turn++) {
      for (long batchNumber : firstBatchNumbers) {
        assertBatchIsRead(batchNumber + turn);
      }
    }

    assertEquals(100 * firstBatchNumbers.length, copy.readCount);
  }

  @Test
  void findsABatchAfterItsHintWasReplaced() {
    for (int batchNumber = 1; batchNumber <= BATCH_COUNT; batchNumber++) {
      assertBatchIsRead(batchNumber);
    }

    assertBatchIsRead(2);
  }

  @Test
  void returnsNoBatchThatExpiredAfterItsPredecessorWasRead() {
    assertBatchIsRead(10);
    copy.firstIndex = 20;

    assertNull(archive.readBatch(11));
  }

  private void assertBatchIsRead(long batchNumber) {
    assertEquals(
        batchNumber, Objects.requireNonNull(archive.readBatch(batchNumber)).getBatchNumber());
  }
}
