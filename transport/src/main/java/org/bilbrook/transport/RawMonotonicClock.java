package org.bilbrook.transport;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Linux's {@code CLOCK_MONOTONIC_RAW}. {@link System#nanoTime} reads {@code CLOCK_MONOTONIC}, which
 * a time daemon slews by up to 10% while it corrects the real-time clock. Java 17 to 21 read it
 * through JNA. Later versions use the cheaper foreign function API, by reflection because this
 * module targets Java 17. See journal/clock-evidence.md.
 */
public final class RawMonotonicClock implements NanoClock {
  private static final int CLOCK_ID = 4;
  private static final int FOREIGN_API_JAVA_VERSION = 22;
  private static final @Nullable MethodHandle CLOCK_GETTIME = linkFunction();

  private static final ThreadLocal<UnsafeBuffer> TIMESPEC =
      ThreadLocal.withInitial(() -> new UnsafeBuffer(ByteBuffer.allocateDirect(2 * Long.BYTES)));

  private RawMonotonicClock() {}

  /** Returns the raw clock, or {@link System#nanoTime} if this runtime cannot read it. */
  public static NanoClock create() {
    return CLOCK_GETTIME != null ? new RawMonotonicClock() : SystemNanoClock.INSTANCE;
  }

  /** Returns a clock that no time daemon slews, or null if this runtime has none. */
  static @Nullable NanoClock findUnslewedClock() {
    String systemName = System.getProperty("os.name");
    // On these, System.nanoTime reads mach_absolute_time or QueryPerformanceCounter.
    boolean isSystemClockRaw = systemName.startsWith("Mac") || systemName.startsWith("Windows");
    return CLOCK_GETTIME != null || isSystemClockRaw ? create() : null;
  }

  @Override
  public long nanoTime() {
    UnsafeBuffer timespec = TIMESPEC.get();
    int result;
    try {
      result =
          (int)
              Objects.requireNonNull(CLOCK_GETTIME).invokeExact(CLOCK_ID, timespec.addressOffset());
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_MONOTONIC_RAW) returned " + result);
    }
    return timespec.getLong(0) * 1_000_000_000 + timespec.getLong(Long.BYTES);
  }

  /** Returns {@code int clock_gettime(int, long)}, or null if this runtime cannot call it. */
  private static @Nullable MethodHandle linkFunction() {
    if (!"Linux".equals(System.getProperty("os.name"))
        || !"64".equals(System.getProperty("sun.arch.data.model"))) {
      return null;
    }
    try {
      return Runtime.version().feature() < FOREIGN_API_JAVA_VERSION
          ? JnaLibc.linkFunction()
          : linkForeignFunction();
    } catch (ReflectiveOperationException | LinkageError e) {
      LoggerFactory.getLogger(RawMonotonicClock.class)
          .warn(
              "cannot read CLOCK_MONOTONIC_RAW, so clock bounds are wider and most deliveries are"
                  + " marked late. Java 22 and later need --enable-native-access=ALL-UNNAMED;"
                  + " earlier versions need JNA, and a jna.tmpdir that permits execution",
              e);
      return null;
    }
  }

  private static MethodHandle linkForeignFunction() throws ReflectiveOperationException {
    Class<?> linkerClass = loadClass("Linker");
    Object linker = linkerClass.getMethod("nativeLinker").invoke(null);
    Object lookup = linkerClass.getMethod("defaultLookup").invoke(linker);
    Object symbol =
        loadClass("SymbolLookup").getMethod("find", String.class).invoke(lookup, "clock_gettime");
    Class<?> optionClass = loadClass("Linker$Option");
    Object options = Array.newInstance(optionClass, 1);
    Array.set(options, 0, optionClass.getMethod("critical", boolean.class).invoke(null, false));
    return (MethodHandle)
        linkerClass
            .getMethod(
                "downcallHandle",
                loadClass("MemorySegment"),
                loadClass("FunctionDescriptor"),
                options.getClass())
            .invoke(linker, ((Optional<?>) symbol).orElseThrow(), createDescriptor(), options);
  }

  private static Object createDescriptor() throws ReflectiveOperationException {
    Class<?> layoutClass = loadClass("MemoryLayout");
    Object intLayout = loadClass("ValueLayout").getField("JAVA_INT").get(null);
    Object parameters = Array.newInstance(layoutClass, 2);
    Array.set(parameters, 0, intLayout);
    Array.set(parameters, 1, loadClass("ValueLayout").getField("JAVA_LONG").get(null));
    return loadClass("FunctionDescriptor")
        .getMethod("of", layoutClass, parameters.getClass())
        .invoke(null, intLayout, parameters);
  }

  private static Class<?> loadClass(String simpleName) throws ClassNotFoundException {
    return Class.forName("java.lang.foreign." + simpleName);
  }

  /** A separate class, so that JNA is loaded only where it is used. */
  private static final class JnaLibc {
    static MethodHandle linkFunction() throws ReflectiveOperationException {
      Native.register(JnaLibc.class, Platform.C_LIBRARY_NAME);
      MethodType type = MethodType.methodType(int.class, int.class, long.class);
      return MethodHandles.lookup().findStatic(JnaLibc.class, "clock_gettime", type);
    }

    @SuppressWarnings("UnusedMethod") // Called through the handle.
    static native int clock_gettime(int clockId, long timespecAddress);
  }
}
