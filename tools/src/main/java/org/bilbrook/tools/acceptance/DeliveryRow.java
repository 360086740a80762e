package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.util.zip.CRC32C;
import org.bilbrook.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/**
 * One batch as one participant received it.
 *
 * @param fingerprint the batch's length and CRC-32C
 * @param releaseTimeNs market time, or 0 after replay
 * @param timeNs the recorder's monotonic time
 * @param isResumed whether this is the first batch after a restart of the client
 * @param probabilityPpb the client's probability for the first two orders, or {@link #NO_PAIR}
 */
record DeliveryRow(
    long batchNumber,
    long fingerprint,
    boolean isLate,
    long releaseTimeNs,
    long timeNs,
    long pathCompensationNs,
    long relayClockBoundNs,
    boolean isResumed,
    long probabilityPpb) {
  static final int COLUMN_COUNT = 9;
  static final long NO_PAIR = -1;

  /** Returns whether the batch starts with orders of two different gateways. */
  static boolean hasFirstPair(BatchView batch) {
    return batch.getOrderCount() > 1 && batch.getGatewayId(0) != batch.getGatewayId(1);
  }

  static long convertToPpb(double probability) {
    return Math.round(probability * 1e9);
  }

  static long computeFingerprint(byte[] batch, int length) {
    var checksum = new CRC32C();
    checksum.update(batch, 0, length);
    return (long) length << 32 | checksum.getValue();
  }

  /** Returns the next row, or null at the end of the file. */
  static @Nullable DeliveryRow readRow(RowReader reader) throws IOException {
    if (!reader.readRow()) {
      return null;
    }
    return new DeliveryRow(
        reader.getValue(0),
        reader.getValue(1),
        reader.getValue(2) != 0,
        reader.getValue(3),
        reader.getValue(4),
        reader.getValue(5),
        reader.getValue(6),
        reader.getValue(7) != 0,
        reader.getValue(8));
  }

  void writeRow(RowWriter writer) {
    writer.appendValue(batchNumber).appendValue(fingerprint).appendValue(isLate ? 1 : 0);
    writer.appendValue(releaseTimeNs).appendValue(timeNs);
    writer.appendValue(pathCompensationNs).appendValue(relayClockBoundNs);
    writer.appendValue(isResumed ? 1 : 0).appendValue(probabilityPpb);
  }
}
