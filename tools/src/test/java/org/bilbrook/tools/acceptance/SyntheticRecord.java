package org.bilbrook.tools.acceptance;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/** A correct record of two batches, whose fields a test changes before it is written. */
final class SyntheticRecord {
  static final long SEED = 7;
  static final int PUBLISHER_ID = 2;
  static final int REVOKED_GATEWAY_ID = 3;
  static final long MARKET_OFFSET_NS = 1_800_000_000_000_000_000L;
  static final long RELEASE_TIME_NS = 5_000_000;

  /** An order with its outcomes and its record in the feed. */
  static final class Order {
    final int gatewayId;
    final long gatewaySequence;
    final List<Long> results = new ArrayList<>();
    int instanceIndex;
    long trueTimeNs;
    long correctedTimeNs;
    long payloadSeed = SEED;
    int boundNs = 20_000;
    int acknowledgedBoundNs = 20_000;
    long outcomeTimeNs = RELEASE_TIME_NS + 500_000;

    Order(int gatewayId, long gatewaySequence, long timeNs, long result) {
      this.gatewayId = gatewayId;
      this.gatewaySequence = gatewaySequence;
      trueTimeNs = timeNs;
      correctedTimeNs = timeNs;
      results.add(result);
    }
  }

  final Order first = new Order(0, 1, 1_000_000, 1);
  final Order second = new Order(1, 1, 1_010_000, 2);
  final Order third = new Order(0, 2, 1_100_000, 3);
  final Order refused = new Order(1, 2, 1_200_000, -RefusalReason.WINDOW_CLOSED.getCode());
  final Order result = new Order(PUBLISHER_ID, 1, 1_300_000, 4);
  final List<Order> firstBatch = new ArrayList<>(List.of(first, second));
  final List<Order> secondBatch = new ArrayList<>(List.of(third, result));
  final Map<Integer, GatewayModel> modelEntries = new TreeMap<>();
  final List<String> errors = new ArrayList<>();

  /** The orders that gateway 0's first client submitted. */
  final List<Order> firstClientOrders = new ArrayList<>(List.of(first, third));

  /** The orders of gateway 0's second client, and those whose outcomes it received again. */
  final List<Order> secondClientOrders = new ArrayList<>();

  final List<Manifest.Restart> restarts = new ArrayList<>();

  /** Null gives a record of release 0.1.0, which has no timeline. */
  @Nullable Timeline timeline;

  int thresholdPpm = 550_000;
  long tieSeed;
  long secondFirstSequence = 3;
  long secondModelVersion = 1;

  /** Changes participant 1's deliveries; participant 0's stay correct. */
  Consumer<List<DeliveryRow>> deliveryChange = _ -> {};

  /** Returns an entry whose residual is uniform over 32 microseconds around {@code meanNs}. */
  static GatewayModel createUniformEntry(int meanNs) {
    return new GatewayModel(
        0, 0, 0, IntStream.rangeClosed(-16, 16).map(knot -> meanNs + 1000 * knot).toArray());
  }

  /**
   * Restarts gateway 0 after its first order, whose outcome the second client receives again.
   * Returns the first client's second order, which is discarded.
   */
  Order restartGateway() {
    var discarded = new Order(0, 2, 1_090_000, 0);
    discarded.results.clear();
    third.instanceIndex = 1;
    firstClientOrders.set(1, discarded);
    secondClientOrders.addAll(List.of(new Order(0, 1, first.trueTimeNs, 1), third));
    restarts.add(new Manifest.Restart(0, 2));
    return discarded;
  }

  /**
   * Adds a revoked firm, whose sessions must have ended between the two batches. It has an order
   * after the second batch's only if {@code orderTimeNs} is not 0.
   */
  void revokeFirm(long orderTimeNs, long lastLogonNs, long lastBatchNumber, int rejectionCount) {
    if (orderTimeNs != 0) {
      secondBatch.add(1, new Order(REVOKED_GATEWAY_ID, 1, orderTimeNs, 4));
    }
    var revocation =
        new Timeline.Revocation(
            REVOKED_GATEWAY_ID,
            second.trueTimeNs - RevocationCheck.TIMEOUT_NS,
            lastLogonNs,
            lastBatchNumber,
            rejectionCount,
            rejectionCount);
    timeline = new Timeline(Timeline.FORMAT_VERSION, List.of(), List.of(), List.of(), revocation);
  }

  void writeRecord(Path directory) throws IOException {
    new Manifest(
            Manifest.FORMAT_VERSION,
            SEED,
            2_000_000,
            List.of(0),
            List.of(0, 1, PUBLISHER_ID),
            PUBLISHER_ID,
            2,
            restarts,
            List.of(),
            List.of(),
            errors)
        .writeManifest(directory);
    if (timeline != null) {
      timeline.writeTimeline(directory);
    }
    writeClient(directory, 0, 0, firstClientOrders);
    writeClient(directory, 0, 1, secondClientOrders);
    writeClient(directory, 1, 0, List.of(second, refused));
    writeClient(directory, PUBLISHER_ID, 0, List.of(result));
    byte[] model = new Model(thresholdPpm, createUniformEntry(0), modelEntries).encode();
    List<DeliveryRow> rows = new ArrayList<>();
    try (var output =
        new DataOutputStream(Files.newOutputStream(Manifest.getReplayFile(directory)))) {
      output.writeInt(Manifest.FORMAT_VERSION);
      for (byte[] batch :
          List.of(
              encodeBatch(1, 1, 1, model, firstBatch),
              encodeBatch(2, secondFirstSequence, secondModelVersion, new byte[0], secondBatch))) {
        output.writeInt(batch.length);
        output.write(batch);
        rows.add(
            new DeliveryRow(
                rows.size() + 1,
                DeliveryRow.computeFingerprint(batch, batch.length),
                false,
                MARKET_OFFSET_NS + RELEASE_TIME_NS,
                RELEASE_TIME_NS + 100_000,
                0,
                0,
                false,
                rows.isEmpty() ? computeFirstPairPpb() : DeliveryRow.NO_PAIR));
      }
    }
    writeDeliveries(directory, 0, rows);
    deliveryChange.accept(rows);
    writeDeliveries(directory, 1, rows);
  }

  /** The difference of two uniform residuals has a triangular distribution. */
  private long computeFirstPairPpb() {
    long gapNs = firstBatch.getLast().correctedTimeNs - firstBatch.getFirst().correctedTimeNs;
    return DeliveryRow.convertToPpb(1 - Math.pow(1 - gapNs / 32_000.0, 2) / 2);
  }

  private byte[] encodeBatch(
      long batchNumber, long firstSequence, long modelVersion, byte[] model, List<Order> orders) {
    var buffer = new ExpandableArrayBuffer();
    int resultCount = orders.contains(result) ? 1 : 0;
    BatchWriter writer =
        new BatchWriter()
            .startBatch(
                buffer,
                0,
                batchNumber,
                firstSequence,
                modelVersion,
                model,
                MARKET_OFFSET_NS,
                tieSeed,
                orders.size() - resultCount,
                resultCount);
    var payload = new UnsafeBuffer(new byte[Payloads.MAX_LENGTH]);
    for (Order order : orders) {
      int length =
          Payloads.writePayload(
              payload,
              order.payloadSeed,
              order.gatewayId,
              order.instanceIndex,
              order.gatewaySequence);
      if (order.gatewayId == REVOKED_GATEWAY_ID) {
        payload.putLong(0, order.trueTimeNs, ByteOrder.LITTLE_ENDIAN);
      }
      writer.addRecord(
          order.gatewayId,
          MARKET_OFFSET_NS + order.correctedTimeNs,
          order.boundNs,
          payload,
          0,
          length);
    }
    return Arrays.copyOf(buffer.byteArray(), writer.getLength());
  }

  private static void writeClient(
      Path directory, int gatewayId, int instanceIndex, List<Order> orders) throws IOException {
    try (var times =
            new RowWriter(
                Manifest.getOrderFile(directory, gatewayId, instanceIndex),
                Manifest.ORDER_COLUMN_COUNT,
                Runnable::run);
        var outcomes =
            new RowWriter(
                Manifest.getOutcomeFile(directory, gatewayId, instanceIndex),
                Manifest.OUTCOME_COLUMN_COUNT,
                Runnable::run)) {
      for (Order order : orders) {
        if (order.instanceIndex == instanceIndex) {
          times.appendValue(order.trueTimeNs);
        }
        for (long value : order.results) {
          outcomes.appendValue(order.gatewaySequence).appendValue(value);
          outcomes.appendValue(order.acknowledgedBoundNs).appendValue(order.outcomeTimeNs);
        }
      }
    }
  }

  private static void writeDeliveries(Path directory, int index, List<DeliveryRow> rows)
      throws IOException {
    try (var writer =
        new RowWriter(
            Manifest.getDeliveryFile(directory, index), DeliveryRow.COLUMN_COUNT, Runnable::run)) {
      rows.forEach(row -> row.writeRow(writer));
    }
  }
}
