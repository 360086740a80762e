package org.bilbrook.tools.peer;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.concurrent.Agent;

/**
 * Drops the peer's written archive pages from Linux's page cache. Some virtual machines are slow to
 * touch fresh memory, which would otherwise limit the peer's write rate but not the service's.
 */
final class PageCacheEvictor implements Agent {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  static final int INTERVAL_MS = 50;

  /** Older segments were evicted in full by earlier passes. */
  private static final long MAX_SEGMENT_AGE_MS = 10L * INTERVAL_MS;

  private final MethodHandle open =
      bindFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private final MethodHandle close =
      bindFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private final MethodHandle advise =
      bindFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private final Path archiveDirectory;

  PageCacheEvictor(Path archiveDirectory) {
    this.archiveDirectory = archiveDirectory;
  }

  @Override
  public int doWork() throws Exception {
    try (DirectoryStream<Path> segments = Files.newDirectoryStream(archiveDirectory, "*.rec")) {
      for (Path segment : segments) {
        long ageMs = System.currentTimeMillis() - Files.getLastModifiedTime(segment).toMillis();
        if (ageMs < MAX_SEGMENT_AGE_MS) {
          evictFile(segment);
        }
      }
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "page-cache-evictor";
  }

  private void evictFile(Path file) {
    try (var arena = Arena.ofConfined()) {
      int descriptor = (int) open.invoke(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        advise.invoke(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        close.invoke(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot evict " + file + " from the page cache", e);
    }
  }

  private static MethodHandle bindFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
