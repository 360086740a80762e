package org.bilbrook.client.recording;

import static org.bilbrook.protocol.RecordingFormat.BATCH_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.CHECKSUM_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.FILE_HEADER_LENGTH;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.zip.CRC32;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Model;
import org.bilbrook.protocol.RecordingFormat;
import org.bilbrook.protocol.feed.Checkpoint;

/**
 * Writes the records of {@link RecordingFormat}, and checks none. Each is written at once, so a
 * killed recorder leaves a readable file. Not thread-safe.
 */
public final class FeedRecordingWriter implements Closeable {
  private static final DirectBuffer NO_BYTES = new UnsafeBuffer(new byte[0]);

  private final FileChannel channel;
  private final long syncMarker = new SecureRandom().nextLong();
  private final CRC32 checksum = new CRC32();
  private final UnsafeBuffer batchBytes = new UnsafeBuffer();
  private final ByteBuffer output =
      ByteBuffer.allocate(RecordingFormat.MAX_RECORD_LENGTH).order(ByteOrder.LITTLE_ENDIAN);
  private long position;
  private long modelVersion = -1;
  private long modelPosition;

  /** Creates {@code file}, which must not exist. */
  public FeedRecordingWriter(Path file) throws IOException {
    channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    output.putLong(RecordingFormat.MAGIC).putInt(RecordingFormat.VERSION).putLong(syncMarker);
    writeOutput(FILE_HEADER_LENGTH);
  }

  /** Appends the first record, which describes the feed. */
  public void appendDescription(boolean isOrderingOnly, X509Certificate caCertificate)
      throws IOException {
    try {
      byte[] certificate = caCertificate.getEncoded();
      var description = new UnsafeBuffer(new byte[1 + certificate.length]);
      description.putByte(0, (byte) (isOrderingOnly ? 1 : 0));
      description.putBytes(1, certificate);
      appendRecord(NO_BYTES, NO_BYTES, description);
    } catch (CertificateEncodingException e) {
      throw new IOException("caCertificate cannot be encoded", e);
    }
  }

  /** Appends {@code batch}, which was ordered under {@code model}. */
  public void appendBatch(BatchView batch, Model model, DirectBuffer privateResults)
      throws IOException {
    DirectBuffer modelBytes = NO_BYTES;
    if (batch.getModelVersion() != modelVersion) {
      modelVersion = batch.getModelVersion();
      modelPosition = position;
      modelBytes = batch.hasModel() ? NO_BYTES : new UnsafeBuffer(model.encode());
    }
    batchBytes.wrap(batch.getBuffer(), batch.getOffset(), batch.getLength());
    appendRecord(batchBytes, modelBytes, privateResults);
  }

  public void appendCheckpoint(Checkpoint checkpoint) throws IOException {
    appendRecord(NO_BYTES, NO_BYTES, checkpoint.encode());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void appendRecord(DirectBuffer batch, DirectBuffer model, DirectBuffer attachment)
      throws IOException {
    output.clear().putLong(syncMarker).putInt(0).putInt(batch.capacity()).putInt(model.capacity());
    output.putLong(modelPosition).putInt(attachment.capacity());
    batch.getBytes(0, output, batch.capacity());
    model.getBytes(0, output, model.capacity());
    attachment.getBytes(0, output, attachment.capacity());
    int length = output.position();
    checksum.reset();
    checksum.update(output.array(), BATCH_LENGTH_OFFSET, length - BATCH_LENGTH_OFFSET);
    output.putInt(CHECKSUM_OFFSET, (int) checksum.getValue());
    writeOutput(length);
  }

  private void writeOutput(int length) throws IOException {
    output.position(0).limit(length);
    while (output.hasRemaining()) {
      position += channel.write(output);
    }
  }
}
