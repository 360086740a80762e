package org.bilbrook.protocol.feed;

import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;

/**
 * Writes the batches of the feeds that have no orders. They omit the random tie seed too, without
 * which the running hash says nothing about an order.
 */
public final class ResultsExtractor {
  private static final byte[] NO_MODEL = new byte[0];

  private final BatchWriter writer = new BatchWriter();

  /** Writes {@code batch} with only its results, and returns the length. */
  public int extractResults(BatchView batch, MutableDirectBuffer output) {
    int orderCount = batch.getOrderCount();
    int recordCount = batch.getRecordCount();
    writer.copyStreams(batch);
    startBatch(batch, orderCount, output);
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
    startBatch(batch, batch.getRecordCount(), output);
    return writer.getLength();
  }

  private void startBatch(BatchView batch, int firstIndex, MutableDirectBuffer output) {
    writer.copyEvents(batch);
    writer.startBatch(
        output,
        0,
        batch.getBatchNumber(),
        batch.getFirstSequence() + firstIndex,
        0,
        NO_MODEL,
        batch.getBaseTimeNs(),
        0,
        0,
        batch.getRecordCount() - firstIndex);
    BatchWriter.writeHistoryFields(output, 0, batch.getEpoch(), batch.getPreviousHash());
  }
}
