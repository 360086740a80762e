package org.bilbrook.local.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces standard output with a non-blocking pipe. The JVM writes thread dumps and its report of
 * an exhausted heap there during a safepoint, so a blocked write would stop every thread and
 * prevent the exit. See journal/bugs/exhausted-heap-with-blocked-output.md.
 */
public final class JvmOutput {
  private static final Logger LOG = LoggerFactory.getLogger(JvmOutput.class);

  private static final int STDOUT_FILENO = 1;
  private static final int O_NONBLOCK = 0x800;
  private static final int O_CLOEXEC = 0x80000;
  private static final int F_SETPIPE_SZ = 1031;

  /** Holds a whole thread dump, since no thread reads during a safepoint. */
  private static final int PIPE_CAPACITY_BYTES = 1 << 20;

  private JvmOutput() {}

  /** Forwards standard output to {@code target} from now on, on Linux. A full pipe drops output. */
  public static void redirectOutput(OutputStream target) {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
      MethodHandle pipe2 =
          linkFunction("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
      checkResult("pipe2", (int) pipe2.invokeExact(descriptors, O_NONBLOCK | O_CLOEXEC));
      int writeDescriptor = descriptors.getAtIndex(JAVA_INT, 1);

      // Opening the read end again yields a blocking descriptor.
      var source = new FileInputStream("/proc/self/fd/" + descriptors.getAtIndex(JAVA_INT, 0));
      Thread.ofPlatform().name("jvm-output").daemon().start(() -> forwardOutput(source, target));
      MethodHandle dup2 = linkFunction("dup2", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
      checkResult("dup2", (int) dup2.invokeExact(writeDescriptor, STDOUT_FILENO));

      MethodHandle fcntl =
          linkFunction(
              "fcntl",
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
              Linker.Option.firstVariadicArg(2));
      if ((int) fcntl.invokeExact(writeDescriptor, F_SETPIPE_SZ, PIPE_CAPACITY_BYTES) < 0) {
        LOG.debug("F_SETPIPE_SZ failed, so a thread dump may be truncated");
      }
    } catch (Throwable e) {
      LOG.warn("Cannot redirect standard output, so a write to it can block: {}", e.toString());
    }
  }

  private static MethodHandle linkFunction(
      String name, FunctionDescriptor descriptor, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
  }

  private static void checkResult(String functionName, int result) throws IOException {
    if (result < 0) {
      throw new IOException(functionName + " returned " + result);
    }
  }

  private static void forwardOutput(InputStream source, OutputStream target) {
    try (source) {
      source.transferTo(target);
    } catch (IOException e) {
      LOG.warn("Cannot forward the JVM's output: {}", e.toString());
    }
  }
}
