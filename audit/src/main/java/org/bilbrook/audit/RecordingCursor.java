package org.bilbrook.audit;

import static org.bilbrook.audit.RecordingFormat.BATCH_LENGTH_OFFSET;
import static org.bilbrook.audit.RecordingFormat.CHECKSUM_OFFSET;
import static org.bilbrook.audit.RecordingFormat.FILE_HEADER_LENGTH;
import static org.bilbrook.audit.RecordingFormat.MODEL_LENGTH_OFFSET;
import static org.bilbrook.audit.RecordingFormat.MODEL_POSITION_OFFSET;
import static org.bilbrook.audit.RecordingFormat.RECORD_HEADER_LENGTH;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;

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
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer input =
      ByteBuffer.allocateDirect(RECORD_HEADER_LENGTH + 2 * Limits.MAX_BATCH_LENGTH)
          .order(ByteOrder.LITTLE_ENDIAN);
  private final UnsafeBuffer inputView = new UnsafeBuffer(input);
  private final BatchView batch = new BatchView();
  private long recordPosition;
  private long nextPosition;

  RecordingCursor(Path file) throws IOException {
    this.file = file;
    channel = FileChannel.open(file);
    try {
      fileLength = channel.size();
      if (!readBytes(0, 0, FILE_HEADER_LENGTH) || input.getLong(0) != RecordingFormat.MAGIC) {
        throw new FormatException(file + " is not a feed recording");
      }
      FormatException.checkVersion(file.toString(), input.getInt(8), RecordingFormat.VERSION);
      syncMarker = input.getLong(12);
    } catch (IOException | FormatException e) {
      channel.close();
      throw e;
    }
  }

  @Override
  public boolean moveToFirst() throws IOException {
    return readRecord(FILE_HEADER_LENGTH);
  }

  @Override
  public boolean moveToLast() throws IOException {
    return moveToLastStartingBy(Long.MAX_VALUE);
  }

  @Override
  public boolean moveToNext() throws IOException {
    return readRecord(nextPosition);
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
    long modelPosition = input.getLong(MODEL_POSITION_OFFSET);
    if (modelPosition < FILE_HEADER_LENGTH || !readRecord(modelPosition)) {
      throw createDamageException(currentPosition, "its model position is " + modelPosition);
    }
    Model model =
        batch.hasModel()
            ? batch.decodeModel()
            : Model.decode(
                inputView,
                RECORD_HEADER_LENGTH + batch.getLength(),
                input.getInt(MODEL_LENGTH_OFFSET));
    readRecord(currentPosition);
    return Optional.of(model);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Moves to the last batch whose first sequence number is at most {@code sequence}. */
  private boolean moveToLastStartingBy(long sequence) throws IOException {
    long foundPosition = -1;
    long low = FILE_HEADER_LENGTH;
    long high = fileLength;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (readRecord(findSyncMarker(middle)) && batch.getFirstSequence() <= sequence) {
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
      for (int offset = 0; offset + Long.BYTES <= length; offset++) {
        if (input.getLong(offset) == syncMarker) {
          return start + offset;
        }
      }
    }
    return fileLength;
  }

  private boolean readRecord(long position) throws IOException {
    if (!readBytes(position, 0, RECORD_HEADER_LENGTH)) {
      return false;
    }
    int batchLength = input.getInt(BATCH_LENGTH_OFFSET);
    int modelLength = input.getInt(MODEL_LENGTH_OFFSET);
    if (input.getLong(0) != syncMarker
        || (batchLength | modelLength) < 0
        || Math.max(batchLength, modelLength) > Limits.MAX_BATCH_LENGTH) {
      throw createDamageException(position, "its header is invalid");
    }
    int length = RECORD_HEADER_LENGTH + batchLength + modelLength;
    if (!readBytes(position + RECORD_HEADER_LENGTH, RECORD_HEADER_LENGTH, length)) {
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
    batch.wrap(inputView, RECORD_HEADER_LENGTH, batchLength);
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
