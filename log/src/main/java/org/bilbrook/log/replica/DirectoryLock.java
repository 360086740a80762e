package org.bilbrook.log.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import org.bilbrook.log.storage.LogFiles;
import org.jspecify.annotations.Nullable;

/** The POSIX locks on single bytes of a log directory's lock file. */
enum DirectoryLock {
  /** Held by a replica, or by the command that copies a log into the directory. */
  WRITER(0, false),
  /** Held by a replica while it runs. */
  REPLICA(1, false),
  /** Held by each waiting {@link MarkerClient}. A shared lock needs only read permission. */
  MARKER_REQUEST(2, true);

  static final String FILE_NAME = LogFiles.LOCK_NAME;

  private final long position;
  private final boolean isShared;

  DirectoryLock(long position, boolean isShared) {
    this.position = position;
    this.isShared = isShared;
  }

  /** Blocks until it has the lock, which is released when {@code lockFile} is closed. */
  void acquireLock(FileChannel lockFile) {
    try {
      lockFile.lock(position, 1, isShared);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock the log directory's lock file: " + e, e);
    }
  }

  /** Returns null after a conflict, which may be with a concurrent {@link #isHeld}. */
  @Nullable FileLock tryAcquireLock(FileChannel lockFile) throws IOException {
    return tryLockByte(lockFile, isShared);
  }

  boolean isHeld(FileChannel lockFile) throws IOException {
    try (FileLock conflictingLock = tryLockByte(lockFile, !isShared)) {
      return conflictingLock == null;
    }
  }

  private @Nullable FileLock tryLockByte(FileChannel lockFile, boolean asShared)
      throws IOException {
    try {
      return lockFile.tryLock(position, 1, asShared);
    } catch (OverlappingFileLockException e) {
      return null; // This process holds the lock, which counts like any other holder.
    }
  }
}
