package org.bilbrook.protocol.feed;

import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;

/**
 * Writes the batches of the feeds that have no order payloads. They omit the random tie seed too,
 * without which the running hash says nothing about an order.
 */
public final class ResultsExtractor {
  private static final byte[] NO_MODEL = new byte[0];

  private final BatchWriter writer = new BatchWriter();

  /** Writes {@code batch} with only its results, and returns the length. */
  public int extractResults(BatchView batch, MutableDirectBuffer output) {
    writer.copyStreams(batch);
    startBatch(batch, batch.getOrderCount(), false, output);
    return addResults(batch);
  }

  /**
   * Writes {@code batch} without its orders' payloads and marks, and returns the length.
   * Checkpoints sign these bytes, so a relay and a replica of different releases must write the
   * same.
   */
  public int extractOrdering(BatchView batch, MutableDirectBuffer output) {
    writer.copyStreams(batch);
    startBatch(batch, 0, true, output);
    for (int index = 0; index < batch.getOrderCount(); index++) {
      writer.addRecord(
          batch.getGatewayId(index),
          batch.getCorrectedTimeNs(index),
          batch.getDeclaredBoundNs(index),
          batch.getBuffer(),
          0,
          0);
    }
    return addResults(batch);
  }

  private int addResults(BatchView batch) {
    int orderCount = batch.getOrderCount();
    int recordCount = batch.getRecordCount();
    int payloadOffset = batch.getFirstPayloadOffset();
    for (int index = 0; index < orderCount && recordCount > orderCount; index++) {
      payloadOffset += batch.getPayloadLength(index);
    }
    for (int index = orderCount; index < recordCount; index++) {
      int payloadLength = batch.getPayloadLength(index);
      writer.addRecord(
          batch.getGatewayId(index),
          batch.getBaseTimeNs(),
          batch.getDeclaredBoundNs(index),
          batch.getBuffer(),
          payloadOffset,
          payloadLength);
      payloadOffset += payloadLength;
    }
    return writer.getLength();
  }

  /** Writes {@code batch} without any record, for sessions with topics, and returns the length. */
  public int extractHeader(BatchView batch, MutableDirectBuffer output) {
    startBatch(batch, batch.getRecordCount(), false, output);
    return writer.getLength();
  }

  private void startBatch(
      BatchView batch, int firstIndex, boolean hasOrders, MutableDirectBuffer output) {
    int orderCount = hasOrders ? batch.getOrderCount() : 0;
    writer.copyEvents(batch);
    writer.startBatch(
        output,
        0,
        batch.getBatchNumber(),
        batch.getFirstSequence() + firstIndex,
        hasOrders ? batch.getModelVersion() : 0,
        hasOrders && batch.hasModel() ? batch.copyModelBytes() : NO_MODEL,
        batch.getBaseTimeNs(),
        0,
        orderCount,
        batch.getRecordCount() - firstIndex - orderCount);
    BatchWriter.writeHistoryFields(output, 0, batch.getEpoch(), batch.getPreviousHash());
  }
}
