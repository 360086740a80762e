package org.bilbrook.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.recording.FeedRecordingWriter;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.ModelBuilder;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.Model;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.feed.ResultsExtractor;
import org.bilbrook.transport.TestCertificates;

/** A valid history of dense batches from skewed clocks, each batch ending with one result. */
final class TestHistory {
  static final int BATCH_COUNT = 40;
  static final int ORDERS_PER_BATCH = 60;
  static final int RECORDS_PER_BATCH = ORDERS_PER_BATCH + 1;
  static final int BATCHES_PER_MODEL = 10;

  /** The last format of a log entry with an i32 stamp offset for each order. */
  static final int FIXED_STAMPS_VERSION = 3;

  static final TestCertificates CERTIFICATES = new TestCertificates();

  private static final int GATEWAY_COUNT = 12;
  private static final int BATCH_SPAN_NS = 20_000;
  private static final int DECLARED_BOUND_NS = 100_000;

  private final List<byte[]> batches = new ArrayList<>();
  private final List<Model> models = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final BatchOrderer orderer = new BatchOrderer();
  private boolean isOrderingOnly;

  TestHistory() {
    PreparedModel model = PreparedModel.createInitial();
    for (int index = 0; index < BATCH_COUNT; index++) {
      if (index % BATCHES_PER_MODEL == 0) {
        var summaries = IntStream.range(0, GATEWAY_COUNT).mapToObj(this::drawSummary).toList();
        model = new ModelBuilder().buildModel(model, summaries).orElseThrow();
      }
      batches.add(createBatch(index, model));
      models.add(model.getModel());
    }
  }

  static long getFirstSequence(int batchNumber) {
    return 1 + (batchNumber - 1L) * RECORDS_PER_BATCH;
  }

  BatchView getBatch(int batchNumber) {
    byte[] bytes = batches.get(batchNumber - 1);
    return new BatchView().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
  }

  Model getModel(int batchNumber) {
    return models.get(batchNumber - 1);
  }

  /** Replaces each batch by that of the ordering feed. */
  void extractOrdering() {
    isOrderingOnly = true;
    var buffer = new UnsafeBuffer(new byte[8192]);
    for (int number = 1; number <= BATCH_COUNT; number++) {
      int length = new ResultsExtractor().extractOrdering(getBatch(number), buffer);
      batches.set(number - 1, Arrays.copyOf(buffer.byteArray(), length));
    }
  }

  void editBatch(int batchNumber, Consumer<UnsafeBuffer> edit) {
    edit.accept(new UnsafeBuffer(batches.get(batchNumber - 1)));
  }

  /** Encodes a batch again, with two of its records exchanged. All payloads are equal. */
  void exchangeRecords(int batchNumber, int indexA, int indexB) {
    BatchView batch = getBatch(batchNumber);
    var buffer = new UnsafeBuffer(new byte[8192]);
    var writer =
        new BatchWriter()
            .startBatch(
                buffer,
                0,
                batchNumber,
                batch.getFirstSequence(),
                batch.getModelVersion(),
                batch.copyModelBytes(),
                batch.getBaseTimeNs(),
                batch.getTieSeed(),
                ORDERS_PER_BATCH,
                1);
    BatchWriter.writeHistoryFields(buffer, 0, batch.getEpoch(), batch.getPreviousHash());
    for (int index = 0; index < RECORDS_PER_BATCH; index++) {
      int sourceIndex = index == indexA ? indexB : index == indexB ? indexA : index;
      writer.addRecord(
          batch.getGatewayId(sourceIndex),
          batch.getCorrectedTimeNs(sourceIndex),
          batch.getDeclaredBoundNs(sourceIndex),
          batch.getBuffer(),
          batch.getFirstPayloadOffset(),
          batch.getPayloadLength(sourceIndex));
    }
    batches.set(batchNumber - 1, Arrays.copyOf(buffer.byteArray(), writer.getLength()));
  }

  Path writeRecording(Path file, IntStream batchNumbers) throws IOException {
    try (var writer = new FeedRecordingWriter(file)) {
      writer.appendDescription(isOrderingOnly, CERTIFICATES.getCaCertificate());
      for (int batchNumber : batchNumbers.toArray()) {
        writer.appendBatch(getBatch(batchNumber), getModel(batchNumber), ResultList.NO_RECORDS);
      }
    }
    return file;
  }

  Path writeRecording(Path file) throws IOException {
    return writeRecording(file, IntStream.rangeClosed(1, BATCH_COUNT));
  }

  /** Gateway 0 is degraded and has a penalty. Even gateways skew late, and odd ones early. */
  private ClockSummary drawSummary(int gatewayId) {
    double scaleNs = random.nextDouble(3_000, 40_000) * (gatewayId == 0 ? 5 : 1);
    int[] knotsNs = new int[ClockSummary.KNOT_COUNT];
    Arrays.setAll(
        knotsNs,
        i ->
            (int)
                (scaleNs * (gatewayId % 2 == 0 ? -Math.log(33 - i) + 2.6 : Math.log(i + 1) - 2.6)));
    ClockStatus status = gatewayId == 0 ? ClockStatus.HIGH_DEVIATION : ClockStatus.HEALTHY;
    return new ClockSummary(gatewayId, status, knotsNs, 0, 0, 0, PathEvidence.NONE);
  }

  private byte[] createBatch(int index, PreparedModel model) {
    long baseTimeNs = 1_800_000_000_000_000_000L + (long) index * BATCH_SPAN_NS;
    long seed = random.nextLong();
    long[] entries = new long[ORDERS_PER_BATCH];
    Arrays.setAll(
        entries,
        _ ->
            BatchOrderer.packEntry(
                100L * random.nextInt(BATCH_SPAN_NS / 100), random.nextInt(GATEWAY_COUNT + 4)));
    orderer.orderKeys(entries, entries.length, model, baseTimeNs, seed);
    var buffer = new UnsafeBuffer(new byte[8192]);
    var payload = new UnsafeBuffer(new byte[8]);
    var writer =
        new BatchWriter()
            .startBatch(
                buffer,
                0,
                index + 1L,
                getFirstSequence(index + 1),
                index - index % BATCHES_PER_MODEL + 1L,
                index % BATCHES_PER_MODEL == 0 ? model.getModel().encode() : new byte[0],
                baseTimeNs,
                seed,
                ORDERS_PER_BATCH,
                1);
    for (long entry : entries) {
      int gatewayId = BatchOrderer.getGatewayId(entry);
      long timeNs = baseTimeNs + BatchOrderer.getKeyOffsetNs(entry) - model.getPenaltyNs(gatewayId);
      writer.addRecord(gatewayId, timeNs, DECLARED_BOUND_NS, payload, 0, payload.capacity());
    }
    writer.addRecord(99, baseTimeNs, 0, payload, 0, payload.capacity());
    BatchWriter.writeHistoryFields(buffer, 0, 1, index == 0 ? 0 : getBatch(index).computeHash());
    return Arrays.copyOf(buffer.byteArray(), writer.getLength());
  }
}
