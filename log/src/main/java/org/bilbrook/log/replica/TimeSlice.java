package org.bilbrook.log.replica;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux for a short time slice. A waking thread then preempts threads with the default slice
 * instead of waiting milliseconds for a core, without getting a larger share of it. This needs no
 * privilege, and kernels that predate the feature ignore it. See journal/segment-writes.md.
 */
final class TimeSlice {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimeSlice.class);
  private static final Map<String, Long> SCHED_GETATTR = Map.of("amd64", 315L, "aarch64", 275L);
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);
  private static final long ATTRIBUTES_LENGTH = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final long SLICE_NS = 100_000;

  private TimeSlice() {}

  /** Applies to the calling thread, and keeps its policy and nice value. */
  static void requestShortSlice() {
    Long getNumber = SCHED_GETATTR.get(System.getProperty("os.arch"));
    Long setNumber = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (!"Linux".equals(System.getProperty("os.name")) || getNumber == null || setNumber == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      Linker linker = Linker.nativeLinker();
      MethodHandle syscall =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1));
      MemorySegment attributes = arena.allocate(ATTRIBUTES_LENGTH, Long.BYTES);
      long result =
          (long) syscall.invokeExact((long) getNumber, 0L, attributes, ATTRIBUTES_LENGTH, 0L);
      if (result == 0 && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NS);
        result = (long) syscall.invokeExact((long) setNumber, 0L, attributes, 0L, 0L);
      }
      LOGGER.debug("The request for a short time slice returned {}", result);
    } catch (Throwable e) {
      LOGGER.debug("A short time slice cannot be requested", e);
    }
  }
}
