package org.bilbrook.tools.run;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The kernel's cumulative counters of stalls, at one moment.
 *
 * @param waitNsByThread the wait for a CPU of each thread of the threaded clients
 * @param stealNsByCpu the time that the hypervisor withheld each CPU; empty without Linux's
 *     counters
 * @param busyNs the time for which any process ran on those CPUs
 */
record StallCounters(
    long timeNs, Map<String, Long> waitNsByThread, Map<String, Long> stealNsByCpu, long busyNs) {
  /**
   * Deducted for each time slice, since polling threads that share a CPU wait briefly after each
   * yield.
   */
  private static final long HARMLESS_WAIT_NS = 50_000;

  private static final long TICK_NS = 10_000_000;
  private static final int LAST_BUSY_FIELD_INDEX = 3;
  private static final int STEAL_FIELD_INDEX = 8;

  /** Returns the directories of the threaded clients' threads in one process. */
  static List<Path> listClientThreads(Path procDirectory, long processId) {
    List<Path> threadDirectories = new ArrayList<>();
    try (var threads = Files.newDirectoryStream(procDirectory.resolve(processId + "/task"))) {
      for (Path thread : threads) {
        String name = readFile(thread.resolve("comm"));
        if (Stream.of("gateway-", "application-", "participant-").anyMatch(name::startsWith)) {
          threadDirectories.add(thread);
        }
      }
    } catch (IOException | DirectoryIteratorException _) {
      // The process has exited.
    }
    return threadDirectories;
  }

  /** Reads the counters of {@code cpus} from {@code procDirectory}, which is normally /proc. */
  static StallCounters readCounters(
      Path procDirectory, List<Integer> cpus, List<Path> threadDirectories, long timeNs) {
    Map<String, Long> waitNsByThread = new HashMap<>();
    for (Path thread : threadDirectories) {
      // The time on a CPU, the wait for one, and the number of time slices.
      String[] fields = readFile(thread.resolve("schedstat")).strip().split(" ", -1);
      if (fields.length == 3) {
        waitNsByThread.put(
            thread.toString(),
            Long.parseLong(fields[1]) - HARMLESS_WAIT_NS * Long.parseLong(fields[2]));
      }
    }
    Map<String, Long> stealNsByCpu = new HashMap<>();
    long busyNs = 0;
    for (String line :
        readFile(procDirectory.resolve("stat"))
            .lines()
            .takeWhile(each -> each.startsWith("cpu"))
            .skip(1)
            .toList()) {
      String[] fields = line.split(" ", -1);
      if (cpus.contains(Integer.valueOf(fields[0].substring("cpu".length())))) {
        stealNsByCpu.put(fields[0], Long.parseLong(fields[STEAL_FIELD_INDEX]) * TICK_NS);
        for (int index = 1; index <= LAST_BUSY_FIELD_INDEX; index++) {
          busyNs += Long.parseLong(fields[index]) * TICK_NS;
        }
      }
    }
    return new StallCounters(timeNs, waitNsByThread, stealNsByCpu, busyNs);
  }

  /**
   * Returns whether other programs used half of a CPU, and a twentieth of all, beside {@code
   * ownCpuNs}.
   */
  boolean hasForeignLoadSince(StallCounters start, long ownCpuNs) {
    return busyNs - start.busyNs - ownCpuNs
        >= Math.max(0.5, stealNsByCpu.size() / 20.0) * (timeNs - start.timeNs);
  }

  /** Returns the largest steal time of one CPU, or all of the time if it cannot be measured. */
  long computeStealNsSince(StallCounters start) {
    return stealNsByCpu.isEmpty()
        ? timeNs - start.timeNs
        : HostUsage.Counters.findMaxIncrease(start.stealNsByCpu, stealNsByCpu);
  }

  /** Returns the longest wait of one client thread. */
  long computeWaitNsSince(StallCounters start) {
    return Math.max(0, HostUsage.Counters.findMaxIncrease(start.waitNsByThread, waitNsByThread));
  }

  /** Returns an empty string if the thread has exited, or the kernel has no such counters. */
  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException _) {
      return "";
    }
  }
}
