package org.bilbrook.tools.fault;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.transport.Disk;

/** Adds the delay of the active {@code slow_disk} faults to each operation that syncs. */
final class SlowDisk {
  static final Set<String> SYNCING_METHOD_NAMES =
      Set.of(
          "write",
          "allocateFile",
          "replaceFile",
          "renameFile",
          "renameIfAbsent",
          "deleteFile",
          "syncFile",
          "syncAllFiles");

  private final Supplier<List<ActiveFault>> faultSource;

  SlowDisk(Supplier<List<ActiveFault>> faultSource) {
    this.faultSource = faultSource;
  }

  Disk decorateDisk(Disk disk) {
    return createProxy(Disk.class, disk);
  }

  private <T> T createProxy(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (SYNCING_METHOD_NAMES.contains(method.getName())) {
                delaySync();
              }
              try {
                Object result = method.invoke(target, arguments);
                return result instanceof Disk.File file
                    ? createProxy(Disk.File.class, file)
                    : result;
              } catch (InvocationTargetException e) {
                throw e.getTargetException();
              }
            }));
  }

  private void delaySync() {
    try {
      for (ActiveFault fault : faultSource.get()) {
        if (fault.kind() == Fault.Kind.SLOW_DISK) {
          Thread.sleep(Duration.ofNanos(Math.round(fault.magnitude())));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
