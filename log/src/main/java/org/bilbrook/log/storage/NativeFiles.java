package org.bilbrook.log.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The C library's file functions that the JDK does not expose. */
final class NativeFiles {
  private static final int NOT_CALLED = -1;
  private static final int O_RDONLY = 0;
  private static final int O_RDWR = 2;
  private static final @Nullable MethodHandle OPEN =
      findFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final @Nullable MethodHandle FALLOCATE =
      findFunction(
          "posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
  private static final @Nullable MethodHandle SYNCFS =
      findFunction("syncfs", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private static final @Nullable MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private interface DescriptorCall {
    int invoke(MethodHandle function, int descriptor) throws Throwable;
  }

  private NativeFiles() {}

  /** Returns the error number of {@code posix_fallocate}, 0, or -1 if it cannot be called. */
  static int reserveBlocks(Path path, long length) throws IOException {
    return callWithDescriptor(
        path,
        O_RDWR,
        FALLOCATE,
        (function, descriptor) -> (int) function.invokeExact(descriptor, 0L, length));
  }

  /** Returns whether {@code syncfs} has made the whole file system of {@code path} durable. */
  static boolean syncFileSystem(Path path) throws IOException {
    return callWithDescriptor(
            path,
            O_RDONLY,
            SYNCFS,
            (function, descriptor) -> (int) function.invokeExact(descriptor))
        == 0;
  }

  private static int callWithDescriptor(
      Path path, int flags, @Nullable MethodHandle function, DescriptorCall call)
      throws IOException {
    if (OPEN == null || function == null || CLOSE == null) {
      return NOT_CALLED;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), flags);
      if (descriptor < 0) {
        return NOT_CALLED;
      }
      int result = call.invoke(function, descriptor);
      int _ = (int) CLOSE.invokeExact(descriptor);
      return result;
    } catch (Throwable e) {
      throw new IOException("a native function could not be called on " + path, e);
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
