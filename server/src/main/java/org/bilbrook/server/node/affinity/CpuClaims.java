package org.bilbrook.server.node.affinity;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The CPUs that the processes of a host have reserved. A claim on CPU n is a lock on byte n of an
 * empty file, so the kernel releases it when its process ends.
 */
final class CpuClaims implements AutoCloseable {
  private final FileChannel channel;
  private final Map<Integer, FileLock> locksByCpu = new HashMap<>();

  CpuClaims(Path file) throws IOException {
    channel = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS);
  }

  /** Returns the members of {@code cpus} that no process has claimed. */
  BitSet findUnclaimed(BitSet cpus) throws IOException {
    var unclaimed = new BitSet();
    for (int cpu : cpus.stream().toArray()) {
      try (FileLock probe = channel.tryLock(cpu, 1, true)) {
        unclaimed.set(cpu, probe != null);
      } catch (OverlappingFileLockException e) {
        unclaimed.clear(cpu);
      }
    }
    return unclaimed;
  }

  /** Returns false if another process has claimed {@code cpu}, or is looking at it. */
  boolean tryClaim(int cpu) throws IOException {
    FileLock lock = channel.tryLock(cpu, 1, false);
    if (lock != null) {
      locksByCpu.put(cpu, lock);
    }
    return lock != null;
  }

  void releaseClaim(int cpu) throws IOException {
    FileLock lock = locksByCpu.remove(cpu);
    if (lock != null) {
      lock.release();
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
