package org.bilbrook.server.node.time;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/**
 * Linux's {@code CLOCK_MONOTONIC_RAW}. {@link System#nanoTime} reads {@code CLOCK_MONOTONIC}, which
 * a time daemon slews by up to 10% while it corrects the real-time clock.
 */
public final class RawMonotonicClock implements NanoClock {
  private static final int CLOCK_MONOTONIC_RAW = 4;
  private static final MethodHandle CLOCK_GETTIME = linkClockGettime();

  private static final ThreadLocal<MemorySegment> TIMESPEC =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

  private RawMonotonicClock() {}

  /** Returns the raw clock on Linux, and {@link System#nanoTime} on other systems. */
  public static NanoClock create() {
    return System.getProperty("os.name").equals("Linux")
        ? new RawMonotonicClock()
        : SystemNanoClock.INSTANCE;
  }

  @Override
  public long nanoTime() {
    MemorySegment timespec = TIMESPEC.get();
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, timespec);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_MONOTONIC_RAW) returned " + result);
    }
    return timespec.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + timespec.getAtIndex(JAVA_LONG, 1);
  }

  @SuppressWarnings("restricted") // The JDK has no API for this clock.
  private static MethodHandle linkClockGettime() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("clock_gettime"),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
        Linker.Option.critical(false));
  }
}
