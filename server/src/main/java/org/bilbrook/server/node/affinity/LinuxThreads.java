package org.bilbrook.server.node.affinity;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/** The Linux scheduler's view of this process's threads, by kernel thread identifier. */
final class LinuxThreads {
  private static final int MAX_CPU_COUNT = 1024;
  private static final int MAX_NAME_LENGTH = 15;
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final int MASK_WORD_COUNT = MAX_CPU_COUNT / Long.SIZE;
  private static final MethodHandle GET_AFFINITY = linkAffinityFunction("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = linkAffinityFunction("sched_setaffinity");

  private LinuxThreads() {}

  static int getCurrentThreadId() {
    try {
      return parseThreadId(Files.readSymbolicLink(Path.of("/proc/thread-self")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static int[] listThreadIds() throws IOException {
    try (Stream<Path> tasks = Files.list(TASK_DIRECTORY)) {
      return tasks.mapToInt(LinuxThreads::parseThreadId).toArray();
    }
  }

  /** Returns the part of a Java thread's name that the kernel keeps. */
  static String truncateName(String name) {
    return name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH));
  }

  /** Returns an empty string if the thread has ended. */
  static String readName(int threadId) {
    try {
      return Files.readString(TASK_DIRECTORY.resolve(threadId + "/comm")).stripTrailing();
    } catch (IOException e) {
      return "";
    }
  }

  /** Returns the CPUs on which a thread may run; none if it has ended. */
  static BitSet getAffinity(int threadId) {
    return callAffinityFunction(GET_AFFINITY, threadId, new BitSet());
  }

  /** Has no effect if the thread has ended, or if its control group allows none of {@code cpus}. */
  static void setAffinity(int threadId, BitSet cpus) {
    callAffinityFunction(SET_AFFINITY, threadId, cpus);
  }

  private static int parseThreadId(Path task) {
    return Integer.parseInt(task.getFileName().toString());
  }

  private static BitSet callAffinityFunction(MethodHandle function, int threadId, BitSet cpus) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_WORD_COUNT));
      int result = (int) function.invokeExact(threadId, mask.byteSize(), mask);
      return result == 0 ? BitSet.valueOf(mask.toArray(JAVA_LONG)) : new BitSet();
    } catch (Throwable e) {
      throw new IllegalStateException("the affinity call for thread " + threadId + " failed", e);
    }
  }

  @SuppressWarnings("restricted") // The JDK has no API for affinity.
  private static MethodHandle linkAffinityFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
  }
}
