package org.bilbrook.transport;

import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Linux's {@code CLOCK_MONOTONIC_RAW}. {@link System#nanoTime} reads {@code CLOCK_MONOTONIC}, which
 * a time daemon slews by up to 10% while it corrects the real-time clock.
 */
public final class RawMonotonicClock implements NanoClock {
  private static final int CLOCK_ID = 4;

  private static final ThreadLocal<UnsafeBuffer> TIMESPEC =
      ThreadLocal.withInitial(() -> new UnsafeBuffer(ByteBuffer.allocateDirect(2 * Long.BYTES)));

  private RawMonotonicClock() {}

  /** Returns the raw clock, or {@link System#nanoTime} if this runtime cannot read it. */
  public static NanoClock create() {
    return Libc.CLOCK_GETTIME != null ? new RawMonotonicClock() : SystemNanoClock.INSTANCE;
  }

  /** Returns a clock that no time daemon slews, or null if this runtime has none. */
  static @Nullable NanoClock findUnslewedClock() {
    String systemName = System.getProperty("os.name");
    // On these, System.nanoTime reads mach_absolute_time or QueryPerformanceCounter.
    boolean isSystemClockRaw = systemName.startsWith("Mac") || systemName.startsWith("Windows");
    return Libc.CLOCK_GETTIME != null || isSystemClockRaw ? create() : null;
  }

  @Override
  public long nanoTime() {
    UnsafeBuffer timespec = TIMESPEC.get();
    int result;
    try {
      result =
          (int)
              Objects.requireNonNull(Libc.CLOCK_GETTIME)
                  .invokeExact(CLOCK_ID, timespec.addressOffset());
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_MONOTONIC_RAW) returned " + result);
    }
    return timespec.getLong(0) * 1_000_000_000 + timespec.getLong(Long.BYTES);
  }
}
