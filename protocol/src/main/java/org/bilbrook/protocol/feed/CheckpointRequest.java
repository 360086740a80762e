package org.bilbrook.protocol.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FormatException;

/**
 * The batches that a {@link Checkpoint} is to cover, or covers.
 *
 * @param modelVersion an earlier batch whose model is covered too, or 0
 * @param isOrderingOnly whether the batches are those of {@link ResultsExtractor#extractOrdering}
 */
public record CheckpointRequest(
    long firstBatchNumber, long lastBatchNumber, long modelVersion, boolean isOrderingOnly) {
  static final int LENGTH = 3 * Long.BYTES + 1;

  /** Throws {@link FormatException} for an empty range, or a model that does not precede it. */
  public CheckpointRequest {
    if (modelVersion < 0
        || firstBatchNumber <= modelVersion
        || lastBatchNumber < firstBatchNumber) {
      throw new FormatException(
          "a checkpoint cannot cover batches %d to %d with modelVersion %d"
              .formatted(firstBatchNumber, lastBatchNumber, modelVersion));
    }
  }

  /** Decodes the request at the start of {@code buffer}. */
  public static CheckpointRequest decode(DirectBuffer buffer) {
    if (buffer.capacity() < LENGTH || (buffer.getByte(LENGTH - 1) & ~1) != 0) {
      throw new FormatException(
          "a checkpoint request of length " + buffer.capacity() + " is malformed");
    }
    return new CheckpointRequest(
        buffer.getLong(0, LITTLE_ENDIAN),
        buffer.getLong(Long.BYTES, LITTLE_ENDIAN),
        buffer.getLong(2 * Long.BYTES, LITTLE_ENDIAN),
        buffer.getByte(LENGTH - 1) != 0);
  }

  public DirectBuffer encode() {
    ByteBuffer bytes = ByteBuffer.allocate(LENGTH).order(LITTLE_ENDIAN);
    bytes.putLong(firstBatchNumber).putLong(lastBatchNumber).putLong(modelVersion);
    return new UnsafeBuffer(bytes.put((byte) (isOrderingOnly ? 1 : 0)).array());
  }

  /** Returns this request without the batches after {@code maxBatchNumber}. */
  public CheckpointRequest limitTo(long maxBatchNumber) {
    return new CheckpointRequest(
        firstBatchNumber, Math.min(lastBatchNumber, maxBatchNumber), modelVersion, isOrderingOnly);
  }
}
