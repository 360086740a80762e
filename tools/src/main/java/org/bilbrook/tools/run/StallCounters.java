package org.bilbrook.tools.run;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The cumulative times for which a run's threads could not work, at one moment.
 *
 * @param waitNsByThread each thread's wait for a CPU, and each load thread's lag
 * @param stealNsByCpu the time that the hypervisor withheld each CPU; empty without Linux's
 *     counters
 */
record StallCounters(
    long timeNs, Map<String, Long> waitNsByThread, Map<String, Long> stealNsByCpu) {
  /**
   * Deducted for each time slice, since polling threads that share a CPU wait briefly after each
   * yield.
   */
  private static final long HARMLESS_WAIT_NS = 50_000;

  private static final long TICK_NS = 10_000_000;
  private static final int STEAL_FIELD_INDEX = 8;

  /**
   * Reads the counters of {@code processIds} from {@code procDirectory}, which is normally /proc.
   */
  static StallCounters readCounters(
      Path procDirectory, List<Long> processIds, Map<String, Long> lagNsByLoadThread, long timeNs) {
    Map<String, Long> waitNsByThread = new HashMap<>();
    for (long processId : processIds) {
      try (var threads = Files.newDirectoryStream(procDirectory.resolve(processId + "/task"))) {
        threads.forEach(thread -> readWait(thread, waitNsByThread));
      } catch (IOException | DirectoryIteratorException _) {
        // The process has exited.
      }
    }
    Map<String, Long> stealNsByCpu = waitNsByThread.isEmpty() ? Map.of() : readSteal(procDirectory);
    waitNsByThread.putAll(lagNsByLoadThread);
    return new StallCounters(timeNs, waitNsByThread, stealNsByCpu);
  }

  /** Returns {@code HostDelay.stallShare} for the interval since {@code start}. */
  double computeStallShareSince(StallCounters start) {
    if (stealNsByCpu.isEmpty()) {
      return 1;
    }
    long stallNs =
        HostUsage.Counters.findMaxIncrease(start.waitNsByThread, waitNsByThread)
            + HostUsage.Counters.findMaxIncrease(start.stealNsByCpu, stealNsByCpu);
    return Math.min(1, (double) stallNs / Math.max(1, timeNs - start.timeNs));
  }

  private static void readWait(Path threadDirectory, Map<String, Long> waitNsByThread) {
    try {
      // The time on a CPU, the wait for one, and the number of time slices.
      String[] fields =
          Files.readString(threadDirectory.resolve("schedstat")).strip().split(" ", -1);
      if (fields.length == 3 && Long.parseLong(fields[0]) > 0) {
        waitNsByThread.put(
            threadDirectory.toString(),
            Long.parseLong(fields[1]) - HARMLESS_WAIT_NS * Long.parseLong(fields[2]));
      }
    } catch (IOException _) {
      // The thread has exited, or the kernel has no scheduler statistics.
    }
  }

  private static Map<String, Long> readSteal(Path procDirectory) {
    Map<String, Long> stealNsByCpu = new HashMap<>();
    try {
      for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
        if (line.matches("cpu[0-9].*")) {
          String[] fields = line.split(" ", -1);
          stealNsByCpu.put(fields[0], Long.parseLong(fields[STEAL_FIELD_INDEX]) * TICK_NS);
        }
      }
      return stealNsByCpu;
    } catch (IOException _) {
      return Map.of();
    }
  }
}
