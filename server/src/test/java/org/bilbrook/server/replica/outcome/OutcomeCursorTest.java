package org.bilbrook.server.replica.outcome;

import static org.bilbrook.server.replica.outcome.OutcomeLog.BLOCK_ORDER_COUNT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.server.replica.outcome.OutcomeCursor.Result;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeCursorTest {
  /** Releases up to 0.3.0 wrote no index records. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsEveryRetainedBlockOfRandomLogs(boolean hasIndexRecords) {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      var log = new OutcomeLog();
      int entryCount = random.nextInt(1, 1000);
      int meanGap = 1 << random.nextInt(9);
      int firstRetainedEntry = seed % 2 == 0 ? 0 : random.nextInt(entryCount);
      long firstRetainedSequence = 1;
      for (int index = 0; index < entryCount; index++) {
        if (index == firstRetainedEntry) {
          firstRetainedSequence = log.nextSequences[0];
        }
        boolean hasBlocks = random.nextInt(meanGap) == 0 || index == entryCount - 1;
        log.appendEntry(
            hasIndexRecords && index % 7 == 0, hasBlocks ? new int[] {0, 1, 0} : new int[] {1});
      }
      log.firstRetainedEntry = firstRetainedEntry;
      long firstSequence = random.nextLong(1, log.nextSequences[0]);
      var cursor = new OutcomeCursor(log, 0, firstSequence);
      List<Long> blockStarts = new ArrayList<>();
      int expiryCount = 0;

      while (cursor.getNextSequence() < log.nextSequences[0]) {
        Result result =
            cursor.readEntry(
                block -> random.nextInt(4) > 0 && blockStarts.add(block.getFirstGatewaySequence()));
        assertNotEquals(Result.UNAVAILABLE, result, "seed " + seed);
        expiryCount += result == Result.EXPIRED ? 1 : 0;
      }

      long expectedFirst = Math.max(firstSequence, firstRetainedSequence);
      List<Long> expectedStarts =
          LongStream.iterate(1, it -> it < log.nextSequences[0], it -> it + BLOCK_ORDER_COUNT)
              .filter(it -> it + BLOCK_ORDER_COUNT > expectedFirst)
              .boxed()
              .toList();
      assertEquals(expectedStarts, blockStarts, "seed " + seed);
      assertEquals(firstSequence < firstRetainedSequence ? 1 : 0, expiryCount, "seed " + seed);
    }
  }

  @Test
  void readsFewEntriesForQuietGateway() {
    var log = new OutcomeLog();
    for (int index = 1; index <= 50_000; index++) {
      log.appendEntry(index % 8 == 0, index % 15_001 == 0 ? 0 : 1);
    }
    var cursor = new OutcomeCursor(log, 0, 1);

    while (cursor.getNextSequence() < log.nextSequences[0]) {
      assertEquals(Result.IN_PROGRESS, cursor.readEntry(_ -> true));
    }

    assertTrue(log.readCount < 500, "readCount is " + log.readCount);
  }

  @Test
  void readsStoredIndexRecord() {
    byte[] record =
        HexFormat.of()
            .parseHex("16000000" + "00003c0001000400" + "0a000100" + "07002a00000000000000");
    var buffer = new UnsafeBuffer(new byte[EntryView.HEADER_LENGTH + record.length]);
    EntryView.writeHeader(buffer, 1, 1, 0, 0, 0, record.length);
    buffer.putBytes(EntryView.HEADER_LENGTH, record);
    EntryView entry = new EntryView().wrap(buffer, 0, buffer.capacity());

    assertEquals(42, OutcomeIndex.findNextSequence(entry, 7));
    assertEquals(1, OutcomeIndex.findNextSequence(entry, 8));
  }
}
