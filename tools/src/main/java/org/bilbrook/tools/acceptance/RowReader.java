package org.bilbrook.tools.acceptance;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the format of {@link RowWriter}. */
final class RowReader implements Closeable {
  private final Path file;
  private final InputStream input;
  private final long[] row;
  private final byte[] chunk = new byte[8 * 1024];
  private int offset;
  private int length;

  RowReader(Path file, int columnCount) throws IOException {
    this.file = file;
    input = Files.newInputStream(file);
    row = new long[columnCount];
    try {
      Manifest.checkVersion(file, readByte());
      if (readByte() != columnCount) {
        throw new IOException(file + " does not have " + columnCount + " columns");
      }
    } catch (IOException e) {
      input.close();
      throw e;
    }
  }

  /** Advances to the next row, or returns false at the end of the file. */
  boolean readRow() throws IOException {
    if (!fillChunk()) {
      return false;
    }
    for (int column = 0; column < row.length; column++) {
      long bits = 0;
      int next = 0x80;
      for (int shift = 0; next >= 0x80; shift += 7) {
        next = readByte();
        bits |= (next & 0x7fL) << shift;
      }
      row[column] += (bits >>> 1) ^ -(bits & 1);
    }
    return true;
  }

  long getValue(int column) {
    return row[column];
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private int readByte() throws IOException {
    if (!fillChunk()) {
      throw new EOFException(file + " is truncated");
    }
    return chunk[offset++] & 0xff;
  }

  private boolean fillChunk() throws IOException {
    if (offset == length) {
      offset = 0;
      length = input.readNBytes(chunk, 0, chunk.length);
    }
    return offset < length;
  }
}
