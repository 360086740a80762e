package org.bilbrook.checker;

import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.BatchView;

/** The length and CRC-32C of a batch, by which participants' copies are compared. */
public final class BatchDigest {
  private final CRC32C checksum = new CRC32C();

  public long computeDigest(BatchView batch) {
    return (long) batch.getLength() << Integer.SIZE | computeChecksum(checksum, batch);
  }

  static long computeChecksum(Checksum algorithm, BatchView batch) {
    DirectBuffer buffer = batch.getBuffer();
    int offset = buffer.wrapAdjustment() + batch.getOffset();
    algorithm.reset();
    if (buffer.byteArray() != null) {
      algorithm.update(buffer.byteArray(), offset, batch.getLength());
    } else {
      algorithm.update(buffer.byteBuffer().duplicate().clear().slice(offset, batch.getLength()));
    }
    return algorithm.getValue();
  }
}
