package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes the format that {@link BatchView} reads. Reusable, and allocates nothing. */
public final class BatchWriter {
  private MutableDirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;
  private int recordOffset;
  private int payloadOffset;
  private long baseTimeNs;

  /**
   * Starts a batch, after which exactly {@code orderCount + resultCount} records must be added.
   *
   * @param encodedModel the model that the batch carries, or an empty array
   */
  public BatchWriter startBatch(
      MutableDirectBuffer buffer,
      int offset,
      long batchNumber,
      long firstSequence,
      long modelVersion,
      byte[] encodedModel,
      long baseTimeNs,
      long tieSeed,
      int orderCount,
      int resultCount) {
    this.buffer = buffer;
    this.offset = offset;
    this.baseTimeNs = baseTimeNs;
    buffer.putInt(offset, BatchView.FORMAT_VERSION, LITTLE_ENDIAN);
    buffer.putInt(offset + BatchView.ORDER_COUNT_OFFSET, orderCount, LITTLE_ENDIAN);
    buffer.putInt(offset + BatchView.RESULT_COUNT_OFFSET, resultCount, LITTLE_ENDIAN);
    buffer.putInt(offset + BatchView.MODEL_LENGTH_OFFSET, encodedModel.length, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.BATCH_NUMBER_OFFSET, batchNumber, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.FIRST_SEQUENCE_OFFSET, firstSequence, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.MODEL_VERSION_OFFSET, modelVersion, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.BASE_TIME_OFFSET, baseTimeNs, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.TIE_SEED_OFFSET, tieSeed, LITTLE_ENDIAN);
    writeHistoryFields(buffer, offset, 0, 0);
    buffer.putBytes(offset + BatchView.HEADER_LENGTH, encodedModel);
    recordOffset = offset + BatchView.HEADER_LENGTH + encodedModel.length;
    payloadOffset = recordOffset + (orderCount + resultCount) * BatchView.RECORD_LENGTH;
    return this;
  }

  /** Sets the epoch and the previous hash of the batch that starts at {@code offset}. */
  public static void writeHistoryFields(
      MutableDirectBuffer buffer, int offset, long epoch, long previousHash) {
    buffer.putLong(offset + BatchView.EPOCH_OFFSET, epoch, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.PREVIOUS_HASH_OFFSET, previousHash, LITTLE_ENDIAN);
  }

  /** Adds the next record. A result has the batch's base time and a bound of 0. */
  public void addRecord(
      int gatewayId,
      long correctedTimeNs,
      int declaredBoundNs,
      DirectBuffer payload,
      int sourceOffset,
      int payloadLength) {
    buffer.putBytes(payloadOffset, payload, sourceOffset, payloadLength);
    addRecordHeader(gatewayId, correctedTimeNs, declaredBoundNs, payloadLength);
  }

  /** Adds the next record without its payload, which the caller copies. */
  public void addRecordHeader(
      int gatewayId, long correctedTimeNs, int declaredBoundNs, int payloadLength) {
    long timeOffsetNs = Math.toIntExact(correctedTimeNs - baseTimeNs);
    buffer.putLong(
        recordOffset,
        timeOffsetNs << (Byte.SIZE * BatchView.RECORD_TIME_OFFSET)
            | (long) payloadLength << (Byte.SIZE * BatchView.RECORD_PAYLOAD_LENGTH_OFFSET)
            | gatewayId,
        LITTLE_ENDIAN);
    buffer.putInt(recordOffset + BatchView.RECORD_BOUND_OFFSET, declaredBoundNs, LITTLE_ENDIAN);
    recordOffset += BatchView.RECORD_LENGTH;
    payloadOffset += payloadLength;
  }

  /** Adds the next record as the end of the session of {@code gatewayId}; it counts as a result. */
  public void addSessionEnd(int gatewayId) {
    addRecordHeader(gatewayId, baseTimeNs, BatchView.SESSION_END_BOUND, 0);
  }

  /** Returns the offset of the next record's payload. */
  public int getPayloadOffset() {
    return payloadOffset;
  }

  /** Returns the length of the batch once all of its records are added. */
  public int getLength() {
    return payloadOffset - offset;
  }
}
