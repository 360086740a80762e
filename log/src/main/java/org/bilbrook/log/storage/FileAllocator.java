package org.bilbrook.log.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/** Reserves disk space for a file. */
final class FileAllocator {
  private static final int ENOSPC = 28;

  private FileAllocator() {}

  /** Gives the file its length, and its blocks if the platform supports that. */
  static void allocateFile(Path path, int length) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(length);
      if (NativeFiles.reserveBlocks(path, length) == ENOSPC) {
        throw new IOException("No space left on device");
      }
      file.getFD().sync();
    }
  }
}
