package org.bilbrook.audit;

import static org.bilbrook.protocol.RecordingFormat.ATTACHMENT_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.BATCH_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.CHECKSUM_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.FILE_HEADER_LENGTH;
import static org.bilbrook.protocol.RecordingFormat.MODEL_LENGTH_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.MODEL_POSITION_OFFSET;
import static org.bilbrook.protocol.RecordingFormat.RECORD_HEADER_LENGTH;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;
import org.bilbrook.protocol.RecordingFormat;
import org.bilbrook.protocol.feed.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file in {@link RecordingFormat}. An incomplete last record, as a running or killed
 * recorder leaves it, is ignored; any other damage is a {@link FormatException}.
 */
final class RecordingCursor implements BatchCursor {
  private static final int SCAN_LENGTH = 64 * 1024;

  private final Path file;
  private final FileChannel channel;
  private final long fileLength;
  private final long syncMarker;
  private final Checksum checksum;
  private final ByteBuffer input =
      ByteBuffer.allocateDirect(RecordingFormat.MAX_RECORD_LENGTH).order(ByteOrder.LITTLE_ENDIAN);
  private final UnsafeBuffer inputView = new UnsafeBuffer(input);
  private final BatchView batch = new BatchView();
  private final int headerLength;

  /** The position after the record that describes the feed. */
  private final long firstPosition;

  private @Nullable X509Certificate caCertificate;
  private boolean isOrderingOnly;
  private long recordPosition;
  private long nextPosition = FILE_HEADER_LENGTH;
  private int batchLength;
  private int modelLength;
  private int attachmentLength;

  RecordingCursor(Path file) throws IOException {
    this.file = file;
    channel = FileChannel.open(file);
    try {
      fileLength = channel.size();
      if (!readBytes(0, 0, FILE_HEADER_LENGTH) || input.getLong(0) != RecordingFormat.MAGIC) {
        throw new FormatException(file + " is not a feed recording");
      }
      int version = input.getInt(8);
      FormatException.checkVersion(file.toString(), version, 1, RecordingFormat.VERSION);
      headerLength = version == 1 ? ATTACHMENT_LENGTH_OFFSET : RECORD_HEADER_LENGTH;
      checksum = version == 1 ? new CRC32C() : new CRC32();
      syncMarker = input.getLong(12);
      if (version > 1 && readRecord(FILE_HEADER_LENGTH)) {
        decodeDescription();
      }
      firstPosition = nextPosition;
    } catch (IOException | FormatException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public boolean moveToFirst() throws IOException {
    return readBatchFrom(firstPosition);
  }

  @Override
  public boolean moveToLast() throws IOException {
    return moveToLastStartingBy(Long.MAX_VALUE);
  }

  @Override
  public boolean moveToNext() throws IOException {
    return readBatchFrom(nextPosition);
  }

  @Override
  public boolean moveToSequence(long sequence) throws IOException {
    return moveToLastStartingBy(sequence) && sequence < batch.getNextSequence();
  }

  @Override
  public BatchView getBatch() {
    return batch;
  }

  @Override
  public OptionalLong getStampNs(int index) {
    return OptionalLong.empty();
  }

  @Override
  public Optional<Model> readModel() throws IOException {
    long currentPosition = recordPosition;
    long modelPosition = getModelPosition();
    if (modelPosition < firstPosition || !readRecord(modelPosition) || batchLength == 0) {
      throw createDamageException(currentPosition, "its model position is " + modelPosition);
    }
    Model model =
        batch.hasModel()
            ? batch.decodeModel()
            : Model.decode(inputView, headerLength + batchLength, modelLength);
    readRecord(currentPosition);
    return Optional.of(model);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  @Override
  public boolean isOrderingOnly() {
    return isOrderingOnly;
  }

  /** Returns the CA that the file names; empty in format version 1, or without any record. */
  Optional<X509Certificate> getCaCertificate() {
    return Optional.ofNullable(caCertificate);
  }

  /** Moves to the first checkpoint after the current record, or in a new cursor of the file. */
  boolean moveToNextCheckpoint() throws IOException {
    long position = nextPosition;
    while (readHeader(position) && batchLength > 0) {
      position += getRecordLength();
    }
    return readRecord(position);
  }

  Checkpoint readCheckpoint() {
    return new Checkpoint(getAttachment(), 0, attachmentLength);
  }

  long getRecordPosition() {
    return recordPosition;
  }

  long getModelPosition() {
    return input.getLong(MODEL_POSITION_OFFSET);
  }

  /** Returns the model that the current record holds beside its batch, which may be empty. */
  DirectBuffer getSeparateModel() {
    return new UnsafeBuffer(input, headerLength + batchLength, modelLength);
  }

  DirectBuffer getAttachment() {
    return new UnsafeBuffer(input, getRecordLength() - attachmentLength, attachmentLength);
  }

  /** Returns whether the sync marker occurs in the current record other than at its start. */
  boolean hasEmbeddedMarker() {
    return searchMarker(1, getRecordLength()) >= 0;
  }

  private void decodeDescription() {
    byte[] description = new byte[attachmentLength];
    getAttachment().getBytes(0, description);
    if (batchLength > 0 || description.length == 0) {
      throw createDamageException(FILE_HEADER_LENGTH, "it does not describe the feed");
    }
    isOrderingOnly = description[0] != 0;
    try {
      caCertificate = Checkpoint.decodeCertificate(description, 1, description.length - 1);
    } catch (CertificateException e) {
      throw createDamageException(FILE_HEADER_LENGTH, "its CA certificate is malformed");
    }
  }

  /** Moves to the last batch whose first sequence number is at most {@code sequence}. */
  private boolean moveToLastStartingBy(long sequence) throws IOException {
    long foundPosition = -1;
    long low = firstPosition;
    long high = fileLength;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (readBatchFrom(findSyncMarker(middle)) && batch.getFirstSequence() <= sequence) {
        foundPosition = recordPosition;
        low = nextPosition;
      } else {
        high = middle;
      }
    }
    return foundPosition >= 0 && readRecord(foundPosition);
  }

  /** Returns the position of the first record at or after {@code from}, or the file's length. */
  private long findSyncMarker(long from) throws IOException {
    for (long start = from; start + Long.BYTES <= fileLength; start += SCAN_LENGTH) {
      int length = (int) Math.min(SCAN_LENGTH + Long.BYTES - 1, fileLength - start);
      readBytes(start, 0, length);
      int offset = searchMarker(0, length);
      if (offset >= 0) {
        return start + offset;
      }
    }
    return fileLength;
  }

  /** Returns the offset of the first sync marker in {@code input[from, to)}, or -1. */
  private int searchMarker(int from, int to) {
    for (int offset = from; offset + Long.BYTES <= to; offset++) {
      if (input.getLong(offset) == syncMarker) {
        return offset;
      }
    }
    return -1;
  }

  /** Reads the first record with a batch, from the record at {@code position} on. */
  private boolean readBatchFrom(long position) throws IOException {
    boolean hasRecord = readRecord(position);
    while (hasRecord && batchLength == 0) {
      hasRecord = readRecord(nextPosition);
    }
    return hasRecord;
  }

  private int getRecordLength() {
    return headerLength + batchLength + modelLength + attachmentLength;
  }

  private boolean readHeader(long position) throws IOException {
    if (!readBytes(position, 0, headerLength)) {
      return false;
    }
    batchLength = input.getInt(BATCH_LENGTH_OFFSET);
    modelLength = input.getInt(MODEL_LENGTH_OFFSET);
    attachmentLength =
        headerLength > ATTACHMENT_LENGTH_OFFSET ? input.getInt(ATTACHMENT_LENGTH_OFFSET) : 0;
    if (input.getLong(0) != syncMarker
        || (batchLength | modelLength | attachmentLength) < 0
        || Math.max(Math.max(batchLength, modelLength), attachmentLength)
            > Limits.MAX_BATCH_LENGTH) {
      throw createDamageException(position, "its header is invalid");
    }
    return true;
  }

  private boolean readRecord(long position) throws IOException {
    if (!readHeader(position)) {
      return false;
    }
    int length = getRecordLength();
    if (!readBytes(position + headerLength, headerLength, length)) {
      if (findSyncMarker(position + 1) < fileLength) {
        throw createDamageException(position, "its length " + length + " overlaps the next record");
      }
      return false;
    }
    checksum.reset();
    checksum.update(input.position(BATCH_LENGTH_OFFSET));
    if ((int) checksum.getValue() != input.getInt(CHECKSUM_OFFSET)) {
      throw createDamageException(position, "its checksum does not match");
    }
    if (batchLength > 0) {
      batch.wrap(inputView, headerLength, batchLength);
    }
    recordPosition = position;
    nextPosition = position + length;
    return true;
  }

  /**
   * Fills {@code input[from, to)} from {@code position}; returns false past the end of the file.
   */
  private boolean readBytes(long position, int from, int to) throws IOException {
    if (position + to - from > fileLength) {
      return false;
    }
    input.limit(to).position(from);
    while (input.hasRemaining()) {
      if (channel.read(input, position + input.position() - from) < 0) {
        throw new IOException(file + " was truncated while it was being read");
      }
    }
    return true;
  }

  private FormatException createDamageException(long position, String reason) {
    return new FormatException(
        "%s: the record at byte %d is damaged: %s".formatted(file, position, reason));
  }
}
