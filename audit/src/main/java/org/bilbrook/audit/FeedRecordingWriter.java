package org.bilbrook.audit;

import static org.bilbrook.audit.RecordingFormat.BATCH_LENGTH_OFFSET;
import static org.bilbrook.audit.RecordingFormat.CHECKSUM_OFFSET;
import static org.bilbrook.audit.RecordingFormat.FILE_HEADER_LENGTH;
import static org.bilbrook.audit.RecordingFormat.RECORD_HEADER_LENGTH;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.zip.CRC32C;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;

/**
 * Writes delivered batches to a file that {@link OrderVerifier} and {@link OrderExplainer} read.
 * Each batch is written at once, so a killed recorder leaves a readable file. Not thread-safe.
 */
public final class FeedRecordingWriter implements Closeable {
  private static final byte[] NO_MODEL = new byte[0];

  private final FileChannel channel;
  private final long syncMarker = new SecureRandom().nextLong();
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer output =
      ByteBuffer.allocate(RECORD_HEADER_LENGTH + 2 * Limits.MAX_BATCH_LENGTH)
          .order(ByteOrder.LITTLE_ENDIAN);
  private long position;
  private long modelVersion = -1;
  private long modelPosition;

  /** Creates {@code file}, which must not exist. */
  public FeedRecordingWriter(Path file) throws IOException {
    channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    output.putLong(RecordingFormat.MAGIC).putInt(RecordingFormat.VERSION).putLong(syncMarker);
    writeOutput(FILE_HEADER_LENGTH);
  }

  /** Appends {@code batch}, which was ordered under {@code model}. */
  public void appendBatch(BatchView batch, Model model) throws IOException {
    byte[] modelBytes = NO_MODEL;
    if (batch.getModelVersion() != modelVersion) {
      modelVersion = batch.getModelVersion();
      modelPosition = position;
      modelBytes = batch.hasModel() ? NO_MODEL : model.encode();
    }
    int length = RECORD_HEADER_LENGTH + batch.getLength() + modelBytes.length;
    output.clear().putLong(syncMarker).putInt(0);
    output.putInt(batch.getLength()).putInt(modelBytes.length).putLong(modelPosition);
    batch
        .getBuffer()
        .getBytes(batch.getOffset(), output.array(), RECORD_HEADER_LENGTH, batch.getLength());
    output.put(RECORD_HEADER_LENGTH + batch.getLength(), modelBytes);
    checksum.reset();
    checksum.update(output.array(), BATCH_LENGTH_OFFSET, length - BATCH_LENGTH_OFFSET);
    output.putInt(CHECKSUM_OFFSET, (int) checksum.getValue());
    writeOutput(length);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void writeOutput(int length) throws IOException {
    output.position(0).limit(length);
    while (output.hasRemaining()) {
      position += channel.write(output);
    }
  }
}
