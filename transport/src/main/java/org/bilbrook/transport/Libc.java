package org.bilbrook.transport;

import static java.lang.invoke.MethodType.methodType;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The functions of 64-bit Linux that this module calls, with addresses as {@code long}. A handle is
 * null if this runtime cannot call it. Java 17 to 21 use JNA. Later versions use the cheaper
 * foreign function API, by reflection because this module targets Java 17.
 */
final class Libc {
  private static final int FOREIGN_API_JAVA_VERSION = 22;

  static final @Nullable MethodHandle CLOCK_GETTIME =
      linkFunction(
          "clock_gettime", methodType(int.class, int.class, long.class), /* isCritical= */ true);

  static final @Nullable MethodHandle RECVMSG =
      linkFunction(
          "recvmsg",
          methodType(long.class, int.class, long.class, int.class),
          /* isCritical= */ false);

  static final @Nullable MethodHandle SETSOCKOPT =
      linkFunction(
          "setsockopt",
          methodType(int.class, int.class, int.class, int.class, long.class, int.class),
          /* isCritical= */ false);

  static final @Nullable MethodHandle GETSOCKOPT =
      linkFunction(
          "getsockopt",
          methodType(int.class, int.class, int.class, int.class, long.class, long.class),
          /* isCritical= */ false);

  static final @Nullable MethodHandle GETSOCKNAME = linkAddressQuery("getsockname");
  static final @Nullable MethodHandle GETPEERNAME = linkAddressQuery("getpeername");

  private Libc() {}

  private static @Nullable MethodHandle linkAddressQuery(String name) {
    return linkFunction(
        name, methodType(int.class, int.class, long.class, long.class), /* isCritical= */ false);
  }

  /** {@code isCritical} omits the thread state transition, for a function that never blocks. */
  private static @Nullable MethodHandle linkFunction(
      String name, MethodType type, boolean isCritical) {
    if (!"Linux".equals(System.getProperty("os.name"))
        || !"64".equals(System.getProperty("sun.arch.data.model"))) {
      return null;
    }
    try {
      return Runtime.version().feature() < FOREIGN_API_JAVA_VERSION
          ? JnaFunctions.findFunction(name, type)
          : linkForeignFunction(name, type, isCritical);
    } catch (ReflectiveOperationException | LinkageError e) {
      LoggerFactory.getLogger(Libc.class)
          .warn(
              "cannot call {}, which exact clock bounds and late marks need. On Java 22 and later,"
                  + " pass --enable-native-access=ALL-UNNAMED. Earlier versions need JNA, and a"
                  + " jna.tmpdir that permits execution: {}",
              name,
              String.valueOf(e.getCause() == null ? e : e.getCause()));
      return null;
    }
  }

  private static MethodHandle linkForeignFunction(String name, MethodType type, boolean isCritical)
      throws ReflectiveOperationException {
    Class<?> linkerClass = loadClass("Linker");
    Object linker = linkerClass.getMethod("nativeLinker").invoke(null);
    Object lookup = linkerClass.getMethod("defaultLookup").invoke(linker);
    Object symbol = loadClass("SymbolLookup").getMethod("find", String.class).invoke(lookup, name);
    Class<?> optionClass = loadClass("Linker$Option");
    Object options = Array.newInstance(optionClass, isCritical ? 1 : 0);
    if (isCritical) {
      Array.set(options, 0, optionClass.getMethod("critical", boolean.class).invoke(null, false));
    }
    return (MethodHandle)
        linkerClass
            .getMethod(
                "downcallHandle",
                loadClass("MemorySegment"),
                loadClass("FunctionDescriptor"),
                options.getClass())
            .invoke(linker, ((Optional<?>) symbol).orElseThrow(), createDescriptor(type), options);
  }

  private static Object createDescriptor(MethodType type) throws ReflectiveOperationException {
    Class<?> layoutClass = loadClass("MemoryLayout");
    Object parameters = Array.newInstance(layoutClass, type.parameterCount());
    for (int index = 0; index < type.parameterCount(); index++) {
      Array.set(parameters, index, getLayout(type.parameterType(index)));
    }
    return loadClass("FunctionDescriptor")
        .getMethod("of", layoutClass, parameters.getClass())
        .invoke(null, getLayout(type.returnType()), parameters);
  }

  private static Object getLayout(Class<?> type) throws ReflectiveOperationException {
    return loadClass("ValueLayout")
        .getField(type == int.class ? "JAVA_INT" : "JAVA_LONG")
        .get(null);
  }

  private static Class<?> loadClass(String simpleName) throws ClassNotFoundException {
    return Class.forName("java.lang.foreign." + simpleName);
  }

  /** A separate class, so that JNA is loaded only where it is used. */
  @SuppressWarnings("UnusedMethod") // The native methods are called through handles.
  private static final class JnaFunctions {
    static {
      Native.register(JnaFunctions.class, Platform.C_LIBRARY_NAME);
    }

    static MethodHandle findFunction(String name, MethodType type)
        throws ReflectiveOperationException {
      return MethodHandles.lookup().findStatic(JnaFunctions.class, name, type);
    }

    static native int clock_gettime(int clockId, long timespecAddress);

    static native long recvmsg(int descriptor, long headerAddress, int flags);

    static native int getsockname(int descriptor, long resultAddress, long lengthAddress);

    static native int getpeername(int descriptor, long resultAddress, long lengthAddress);

    static native int getsockopt(
        int descriptor, int level, int option, long valueAddress, long lengthAddress);

    static native int setsockopt(
        int descriptor, int level, int option, long valueAddress, int valueLength);
  }
}
