package org.bilbrook.log.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.agrona.concurrent.Agent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A counter in a running replica's lock file, which advances whenever the log is durable up to the
 * leader's previously sampled commit position. It lets another process distinguish an idle log from
 * that of a partitioned, paused or lagging replica. It is never synced.
 */
final class CatchUpCounter implements Agent {
  static final long INTERVAL_NS = 100_000_000;

  /** The byte that is locked while the counter is maintained. Byte 0 excludes other writers. */
  private static final long LOCK_POSITION = 1;

  /** The first increment may be for a commit position that was sampled before the wait. */
  private static final int REQUIRED_INCREMENT_COUNT = 2;

  private static final Logger LOGGER = LoggerFactory.getLogger(CatchUpCounter.class);

  private final FileChannel lockFile;
  private final LongSupplier leaderCommitPosition;
  private final LongSupplier durablePosition;
  private final ByteBuffer buffer = ByteBuffer.allocate(Long.BYTES);
  private long targetPosition = Long.MAX_VALUE;
  private long count;
  private boolean hasWriteFailed;

  /**
   * Marks the replica as running until {@code lockFile} is closed.
   *
   * @param leaderCommitPosition returns {@link Long#MAX_VALUE} while no leader is reachable
   */
  CatchUpCounter(
      FileChannel lockFile, LongSupplier leaderCommitPosition, LongSupplier durablePosition) {
    this.lockFile = lockFile;
    this.leaderCommitPosition = leaderCommitPosition;
    this.durablePosition = durablePosition;
    writeCount();
    try {
      // Blocks, because isLocked holds a shared lock on this byte for an instant.
      lockFile.lock(LOCK_POSITION, 1, false);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot lock the log directory's lock file: " + e, e);
    }
  }

  /**
   * Returns false if a replica holds {@code lockPath} and does not catch up with a leader within
   * {@code timeout}. The replica must be in another process, since closing a file releases all of
   * the process's POSIX locks on it.
   */
  static boolean awaitCatchUp(Path lockPath, Duration timeout) {
    try (FileChannel channel = FileChannel.open(lockPath)) {
      // The lock file of a replica of version 0.2.0 or earlier is empty.
      if (channel.size() < Long.BYTES || !isLocked(channel)) {
        return true;
      }
      long deadlineNs = System.nanoTime() + timeout.toNanos();
      long initialCount = readCount(channel);
      while (readCount(channel) < initialCount + REQUIRED_INCREMENT_COUNT) {
        if (System.nanoTime() - deadlineNs >= 0) {
          return false;
        }
        LockSupport.parkNanos(INTERVAL_NS / 4);
      }
      return true;
    } catch (NoSuchFileException e) {
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + lockPath + ": " + e, e);
    }
  }

  /** Returns 0, so that the thread parks between two samples. */
  @Override
  public int doWork() {
    long commitPosition = leaderCommitPosition.getAsLong();
    if (commitPosition == Long.MAX_VALUE || targetPosition == Long.MAX_VALUE) {
      targetPosition = commitPosition;
    } else if (durablePosition.getAsLong() >= targetPosition) {
      targetPosition = commitPosition;
      count++;
      writeCount();
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "catch-up-counter";
  }

  private void writeCount() {
    try {
      lockFile.write(buffer.clear().putLong(0, count), 0);
      hasWriteFailed = false;
    } catch (IOException e) {
      // A full disk must not stop the replica.
      if (!hasWriteFailed) {
        LOGGER.warn("Cannot write the catch-up counter to the lock file: {}", e.toString());
      }
      hasWriteFailed = true;
    }
  }

  private static boolean isLocked(FileChannel channel) throws IOException {
    try (FileLock lock = channel.tryLock(LOCK_POSITION, 1, true)) {
      return lock == null;
    } catch (OverlappingFileLockException e) {
      return true;
    }
  }

  private static long readCount(FileChannel channel) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(Long.BYTES);
    return channel.read(content, 0) == Long.BYTES ? content.getLong(0) : 0;
  }
}
