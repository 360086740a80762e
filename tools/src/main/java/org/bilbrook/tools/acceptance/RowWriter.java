package org.bilbrook.tools.acceptance;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Writes rows of integers: the format version and the column count (one byte each), then each value
 * as the zigzag varint of its difference from the previous row's.
 */
final class RowWriter implements Closeable {
  private static final int CHUNK_LENGTH = 16 * 1024;
  private static final int MAX_VARINT_LENGTH = 10;

  private final OutputStream output;
  private final Executor executor;
  private final long[] previousRow;
  private final byte[] chunk = new byte[CHUNK_LENGTH];
  private int length;
  private int columnIndex;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);

  /** {@code executor} performs the writes, so that a busy disk does not stall the caller. */
  RowWriter(Path file, int columnCount, Executor executor) throws IOException {
    output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    this.executor = executor;
    previousRow = new long[columnCount];
    chunk[length++] = Manifest.FORMAT_VERSION;
    chunk[length++] = (byte) columnCount;
  }

  /** Appends the next column; a row ends with its last column. */
  RowWriter appendValue(long value) {
    long delta = value - previousRow[columnIndex];
    previousRow[columnIndex] = value;
    columnIndex = columnIndex + 1 == previousRow.length ? 0 : columnIndex + 1;
    long bits = (delta << 1) ^ (delta >> 63);
    for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
      chunk[length++] = (byte) (bits | 0x80);
    }
    chunk[length++] = (byte) bits;
    if (length > CHUNK_LENGTH - MAX_VARINT_LENGTH) {
      flushChunk();
    }
    return this;
  }

  @Override
  public void close() throws IOException {
    try (output) {
      flushChunk();
      lastWrite.join();
    }
  }

  private void flushChunk() {
    byte[] bytes = Arrays.copyOf(chunk, length);
    length = 0;
    lastWrite = lastWrite.thenRunAsync(() -> writeBytes(bytes), executor);
  }

  private void writeBytes(byte[] bytes) {
    try {
      output.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
