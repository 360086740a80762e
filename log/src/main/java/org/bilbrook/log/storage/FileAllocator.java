package org.bilbrook.log.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reserves disk space for a file with {@code posix_fallocate}, which the JDK does not expose. */
final class FileAllocator {
  private static final int O_RDWR = 2;
  private static final int ENOSPC = 28;
  private static final @Nullable MethodHandle OPEN =
      findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle FALLOCATE =
      findFunction(
          "posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final @Nullable MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private FileAllocator() {}

  /** Gives the file its length, and its blocks if the platform supports that. */
  static void allocateFile(Path path, int length) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(length);
      if (reserveBlocks(path, length) == ENOSPC) {
        throw new IOException("No space left on device");
      }
      file.getFD().sync();
    }
  }

  /** Returns the error number of {@code posix_fallocate}, or 0. */
  private static int reserveBlocks(Path path, long length) throws IOException {
    if (OPEN == null || FALLOCATE == null || CLOSE == null) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDWR);
      if (descriptor < 0) {
        return 0;
      }
      int errorNumber = (int) FALLOCATE.invokeExact(descriptor, 0L, length);
      int _ = (int) CLOSE.invokeExact(descriptor);
      return errorNumber;
    } catch (Throwable e) {
      throw new IOException("posix_fallocate could not be called", e);
    }
  }

  private static @Nullable MethodHandle findFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(name)
        .map(address -> linker.downcallHandle(address, descriptor, options))
        .orElse(null);
  }
}
