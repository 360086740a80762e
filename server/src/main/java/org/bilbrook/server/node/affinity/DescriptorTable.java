package org.bilbrook.server.node.affinity;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * The process's table of file descriptors. Linux doubles it when it is full, and meanwhile blocks
 * every thread that accepts or opens a socket for 10 to 30 ms; see journal/failover-stalls.md.
 */
public final class DescriptorTable {
  private static final int MAX_CAPACITY = 65_536;
  private static final int MIN_CAPACITY = 256;
  private static final int STANDARD_ERROR = 2;
  private static final int F_DUPFD_CLOEXEC = 1030;

  private DescriptorTable() {}

  /**
   * Grows the table once, as far as the limit on open files allows, by briefly holding a high
   * descriptor. The table never shrinks. Does nothing on another operating system.
   */
  @SuppressWarnings("restricted") // The JDK has no API that selects a descriptor.
  public static void reserveCapacity() {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle fcntl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("fcntl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    MethodHandle close =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("close"), FunctionDescriptor.ofVoid(JAVA_INT));
    try {
      for (int capacity = MAX_CAPACITY; capacity >= MIN_CAPACITY; capacity /= 2) {
        int descriptor = (int) fcntl.invokeExact(STANDARD_ERROR, F_DUPFD_CLOEXEC, capacity / 2);
        if (descriptor >= 0) {
          close.invokeExact(descriptor);
          return;
        }
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot grow the table of file descriptors", e);
    }
  }
}
