package org.bilbrook.bench.acceptance;

import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One batch as one participant received it.
 *
 * @param fingerprint the batch's length and CRC-32C
 * @param releaseTimeNs market time, or 0 after replay
 * @param timeNs the recorder's monotonic time
 */
record DeliveryRow(
    long batchNumber,
    long fingerprint,
    boolean isLate,
    long releaseTimeNs,
    long timeNs,
    long pathCompensationNs,
    long relayClockBoundNs) {
  static final int COLUMN_COUNT = 7;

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
        reader.getValue(6));
  }

  void writeRow(RowWriter writer) {
    writer.appendValue(batchNumber).appendValue(fingerprint).appendValue(isLate ? 1 : 0);
    writer.appendValue(releaseTimeNs).appendValue(timeNs);
    writer.appendValue(pathCompensationNs).appendValue(relayClockBoundNs);
  }
}
