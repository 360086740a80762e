package org.bilbrook.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports to systemd through sd_notify(3). Does nothing unless {@code NOTIFY_SOCKET} is set. */
public final class SystemdNotifier {
  private static final Logger LOG = LoggerFactory.getLogger(SystemdNotifier.class);

  private final @Nullable MethodHandle sdNotify =
      System.getenv("NOTIFY_SOCKET") == null ? null : linkFunction();

  /** Reports that the node has started and is live, which restarts the unit's watchdog timer. */
  public void notifyLive() {
    if (sdNotify == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int result = (int) sdNotify.invokeExact(0, arena.allocateFrom("READY=1\nWATCHDOG=1"));
      if (result < 0) {
        LOG.warn("sd_notify failed with errno {}", -result);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call sd_notify", e);
    }
  }

  @SuppressWarnings("restricted") // common.options enables native access.
  private static @Nullable MethodHandle linkFunction() {
    try {
      SymbolLookup library = SymbolLookup.libraryLookup("libsystemd.so.0", Arena.global());
      return Linker.nativeLinker()
          .downcallHandle(
              library.findOrThrow("sd_notify"), FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));
    } catch (IllegalArgumentException e) {
      LOG.warn("NOTIFY_SOCKET is set, but systemd cannot be notified: {}", e.getMessage());
      return null;
    }
  }
}
