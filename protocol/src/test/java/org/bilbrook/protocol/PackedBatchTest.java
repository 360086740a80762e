package org.bilbrook.protocol;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches, stamps and outcomes decode to what was encoded. One writer and one view are reused. */
class PackedBatchTest {
  private static final long BASE_TIME_NS = 1_800_000_000_000_000_000L;
  private static final long FIRST_SEQUENCE = 100;
  private static final byte[] NO_MODEL = {};

  private record Row(int gatewayId, long timeNs, int boundNs, String payload) {}

  private final Random random = new Random(1);
  private final BatchWriter writer = new BatchWriter(0);
  private final BatchView view = new BatchView();

  @Test
  void decodesRandomBatchesOfEveryColumnWidth() {
    for (int count = 0; count < 2000; count++) {
      int orderCount = random.nextInt(1 << random.nextInt(8));
      List<Row> expected = drawRows(orderCount, random.nextInt(3));
      byte[] model = new byte[random.nextInt(2) * random.nextInt(40)];
      random.nextBytes(model);

      wrapBatch(encodeBatch(expected, orderCount, model));

      assertEquals(expected, decodeRows());
      assertArrayEquals(model, view.copyModelBytes());
    }
  }

  @Test
  void decodesLargestBatchWithOneSourceForEachRecord() {
    List<Row> expected = new ArrayList<>();
    for (int index = 0; index < Limits.MAX_BATCH_RECORD_COUNT; index++) {
      expected.add(new Row(index % Limits.MAX_GATEWAY_COUNT, BASE_TIME_NS + index, index, ""));
    }

    wrapBatch(encodeBatch(expected, expected.size(), NO_MODEL));

    assertEquals(expected, decodeRows());
  }

  /** A batch of 1 ms at 2 million orders a second from 600 gateways with Zipf's distribution. */
  @Test
  void needsLessThanFiveBytesForEachRecordAtPeakLoad() {
    List<Row> rows = new ArrayList<>();
    long timeNs = BASE_TIME_NS;
    for (int index = 0; index < 2000; index++) {
      int gatewayId = (int) Math.pow(601, random.nextDouble()) - 1;
      timeNs += (long) (500 * random.nextExponential());
      rows.add(new Row(gatewayId, timeNs, 100_000 + 997 * gatewayId, "x".repeat(24 + index % 17)));
    }

    wrapBatch(encodeBatch(rows, rows.size(), NO_MODEL));

    assertTrue(view.getFirstPayloadOffset() < 5 * rows.size(), "" + view.getFirstPayloadOffset());
  }

  @Test
  void skipsUnknownSectionAndUnknownEndOfHeader() {
    List<Row> expected = drawRows(20, 2);
    byte[] original = encodeBatch(expected, 20, NO_MODEL);
    int directoryLength = 4 * BatchSections.DIRECTORY_ENTRY_LENGTH;
    int sectionsOffset = BatchView.HEADER_LENGTH + directoryLength;
    var extended = new UnsafeBuffer(new byte[original.length + 8 + 6 + 3]);
    extended.putBytes(0, original, 0, BatchView.HEADER_LENGTH);
    extended.putShort(BatchView.HEADER_LENGTH_OFFSET, (short) 80);
    extended.putShort(BatchView.SECTION_COUNT_OFFSET, (short) 5);
    extended.putShort(80, (short) 999);
    extended.putInt(82, 3);
    extended.putBytes(86, original, BatchView.HEADER_LENGTH, directoryLength);
    extended.putBytes(
        86 + directoryLength + 3, original, sectionsOffset, original.length - sectionsOffset);

    wrapBatch(extended.byteArray());

    assertEquals(expected, decodeRows());
  }

  @Test
  void rejectsBatchThatEndsBeforeItsPayloads() {
    byte[] bytes = encodeBatch(drawRows(20, 2), 20, new byte[5]);
    int payloadsOffset = wrapBatch(bytes).getFirstPayloadOffset();

    for (int length = 0; length < payloadsOffset; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertThrows(FormatException.class, () -> wrapBatch(truncated));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void rejectsBatchWithoutRequiredSection(int directoryIndex) {
    byte[] bytes = encodeBatch(drawRows(20, 2), 20, NO_MODEL);
    bytes[BatchView.HEADER_LENGTH + directoryIndex * BatchSections.DIRECTORY_ENTRY_LENGTH] = 99;

    assertThrows(FormatException.class, () -> wrapBatch(bytes));
  }

  @Test
  void decodesRandomStampsAndOutcomes() {
    var entry = new EntryView();
    var stamps = new PackedStamps();
    for (int count = 0; count < 1000; count++) {
      int orderCount = random.nextInt(1 << random.nextInt(8));
      List<Row> rows = drawRows(orderCount, 1);
      long[] stampOffsetsNs = new long[orderCount];
      Arrays.setAll(stampOffsetsNs, index -> random.nextBoolean() ? 7 : drawLong());
      var buffer = new ExpandableArrayBuffer();
      int batchLength = writeBatch(buffer, EntryView.HEADER_LENGTH, rows, orderCount, NO_MODEL);
      int outcomesOffset =
          stamps.writeStampOffsets(
              buffer, EntryView.HEADER_LENGTH + batchLength, writer, stampOffsetsNs, orderCount);
      var expected = new ExpandableArrayBuffer();
      int[] limits = writeOutcomes(rows, buffer, outcomesOffset, expected);
      EntryView.writeHeader(
          buffer, 1, FIRST_SEQUENCE, 0, batchLength, limits[0] - outcomesOffset, 0);

      entry.wrap(new UnsafeBuffer(Arrays.copyOf(buffer.byteArray(), limits[0])), 0, limits[0]);

      assertEquals(new UnsafeBuffer(expected, 0, limits[1]), entry.getOutcomes());
      for (int index = 0; index < orderCount; index++) {
        assertEquals(rows.get(index).timeNs() + stampOffsetsNs[index], entry.getStampNs(index));
      }
    }
  }

  @Test
  void rejectsAcknowledgementOfMoreRecordsThanBatchHas() {
    var buffer = new ExpandableArrayBuffer();
    List<Row> rows = List.of(new Row(7, BASE_TIME_NS, 0, "a"));
    int batchLength = writeBatch(buffer, EntryView.HEADER_LENGTH, rows, 0, NO_MODEL);
    int offset = EntryView.HEADER_LENGTH + batchLength;
    int limit = PackedOutcomes.writeAcknowledgements(buffer, offset, 7, 1, 2, 0);
    EntryView.writeHeader(buffer, 1, FIRST_SEQUENCE, 0, batchLength, limit - offset, 0);

    assertThrows(FormatException.class, new EntryView().wrap(buffer, 0, limit)::getOutcomes);
  }

  /**
   * Acknowledges each gateway's records in random blocks, with refusals between them, in both
   * forms. Returns the limits of {@code packed} and {@code plain}.
   */
  private int[] writeOutcomes(
      List<Row> rows, ExpandableArrayBuffer packed, int offset, ExpandableArrayBuffer plain) {
    int[] limits = {offset, 0};
    for (int gatewayId : rows.stream().mapToInt(Row::gatewayId).distinct().toArray()) {
      short[] indexes = new short[rows.size()];
      int recordCount = 0;
      for (short index = 0; index < rows.size(); index++) {
        indexes[recordCount] = index;
        recordCount += rows.get(index).gatewayId() == gatewayId ? 1 : 0;
      }
      for (int first = 0, count; first < recordCount; first += count) {
        count = 1 + random.nextInt(recordCount - first);
        long sequence = drawLong();
        long confirmed = drawLong();
        int boundNs = rows.get(indexes[first]).boundNs();
        limits[0] =
            PackedOutcomes.writeAcknowledgements(
                packed, limits[0], gatewayId, sequence, count, confirmed);
        limits[1] +=
            OutcomeBlock.writeAcknowledgements(
                plain,
                limits[1],
                gatewayId,
                sequence,
                count,
                confirmed,
                FIRST_SEQUENCE,
                boundNs,
                indexes,
                first);
        if (random.nextInt(4) == 0) {
          RefusalReason reason = RefusalReason.WINDOW_CLOSED;
          limits[0] += OutcomeBlock.writeRefusals(packed, limits[0], gatewayId, 5, 6, 4, reason);
          limits[1] += OutcomeBlock.writeRefusals(plain, limits[1], gatewayId, 5, 6, 4, reason);
        }
      }
    }
    return limits;
  }

  private long drawLong() {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private List<Row> drawRows(int orderCount, int resultCount) {
    int gatewayCount = 1 << random.nextInt(13);
    int timeShift = 1 + random.nextInt(31);
    int boundShift = random.nextInt(32);
    int lengthLimit = 1 + (1 << random.nextInt(11)) - random.nextInt(2);
    List<Row> rows = new ArrayList<>();
    for (int index = 0; index < orderCount + resultCount; index++) {
      rows.add(
          new Row(
              Limits.MAX_GATEWAY_COUNT - 1 - random.nextInt(gatewayCount),
              BASE_TIME_NS + (index < orderCount ? random.nextInt() >> timeShift : 0),
              index < orderCount ? random.nextInt() >> boundShift : -random.nextInt(2),
              Character.toString('a' + index % 26).repeat(random.nextInt(lengthLimit))));
    }
    return rows;
  }

  private byte[] encodeBatch(List<Row> rows, int orderCount, byte[] model) {
    var buffer = new ExpandableArrayBuffer();
    int length = writeBatch(buffer, 0, rows, orderCount, model);
    return Arrays.copyOf(buffer.byteArray(), length);
  }

  private int writeBatch(
      ExpandableArrayBuffer buffer, int offset, List<Row> rows, int orderCount, byte[] model) {
    writer.startBatch(
        buffer,
        offset,
        1,
        FIRST_SEQUENCE,
        1,
        model,
        BASE_TIME_NS,
        0,
        orderCount,
        rows.size() - orderCount);
    var payload = new ExpandableArrayBuffer();
    for (Row row : rows) {
      int length = payload.putStringWithoutLengthAscii(0, row.payload());
      writer.addRecord(row.gatewayId(), row.timeNs(), row.boundNs(), payload, 0, length);
    }
    return writer.getLength();
  }

  private BatchView wrapBatch(byte[] bytes) {
    return view.wrap(new UnsafeBuffer(bytes), 0, bytes.length);
  }

  private List<Row> decodeRows() {
    List<Row> rows = new ArrayList<>();
    DirectBuffer buffer = view.getBuffer();
    int offset = view.getFirstPayloadOffset();
    for (int index = 0; index < view.getRecordCount(); index++) {
      int length = view.getPayloadLength(index);
      rows.add(
          new Row(
              view.getGatewayId(index),
              view.getCorrectedTimeNs(index),
              view.getDeclaredBoundNs(index),
              buffer.getStringWithoutLengthAscii(offset, length)));
      offset += length;
    }
    assertEquals(view.getLength(), offset);
    return rows;
  }
}
