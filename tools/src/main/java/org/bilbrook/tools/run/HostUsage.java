package org.bilbrook.tools.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A whole host's use of its processors and of its busiest network interface other than loopback,
 * over a period.
 *
 * @param stealShare the share of the processors' time that the hypervisor gave to others
 */
public record HostUsage(
    double busyCores,
    double stealShare,
    double sentMegabytesPerSecond,
    double receivedMegabytesPerSecond) {

  /** The kernel's counters at one moment. */
  record Counters(
      long timeNs,
      long coreCount,
      long totalTicks,
      long busyTicks,
      long stealTicks,
      Map<String, Long> sentBytes,
      Map<String, Long> receivedBytes) {
    /** Reads Linux's counters; they are 0 on other systems. */
    static Counters readCounters() throws IOException {
      return parseCounters(System.nanoTime(), readLines("/proc/stat"), readLines("/proc/net/dev"));
    }

    static Counters parseCounters(long timeNs, List<String> statLines, List<String> deviceLines) {
      // user, nice, system, idle, iowait, irq, softirq, steal; guest time is part of user time.
      long[] ticks =
          statLines.isEmpty()
              ? new long[8]
              : parseNumbers(statLines.getFirst().substring("cpu".length()));
      long totalTicks = Arrays.stream(ticks, 0, 8).sum();
      Map<String, Long> sentBytes = new HashMap<>();
      Map<String, Long> receivedBytes = new HashMap<>();
      for (String line : deviceLines) {
        if (line.contains(":") && !line.strip().startsWith("lo:")) {
          long[] fields = parseNumbers(line.substring(line.indexOf(':') + 1));
          String name = line.substring(0, line.indexOf(':'));
          receivedBytes.put(name, fields[0]);
          sentBytes.put(name, fields[8]);
        }
      }
      long coreCount = statLines.stream().filter(line -> line.matches("cpu[0-9].*")).count();
      return new Counters(
          timeNs,
          coreCount,
          totalTicks,
          totalTicks - ticks[3] - ticks[4] - ticks[7],
          ticks[7],
          sentBytes,
          receivedBytes);
    }

    HostUsage computeUsageSince(Counters start) {
      double elapsedTicks = (double) Math.max(1, totalTicks - start.totalTicks);
      double elapsedUs = Math.max(1, timeNs - start.timeNs) / 1e3;
      return new HostUsage(
          coreCount * (busyTicks - start.busyTicks) / elapsedTicks,
          (stealTicks - start.stealTicks) / elapsedTicks,
          findMaxIncrease(start.sentBytes, sentBytes) / elapsedUs,
          findMaxIncrease(start.receivedBytes, receivedBytes) / elapsedUs);
    }

    /** A sum would count twice what passes through a tunnel or a bridge. */
    static long findMaxIncrease(Map<String, Long> start, Map<String, Long> end) {
      return end.entrySet().stream()
          .mapToLong(entry -> entry.getValue() - start.getOrDefault(entry.getKey(), 0L))
          .max()
          .orElse(0);
    }

    private static long[] parseNumbers(String text) {
      return Arrays.stream(text.strip().split("\\s+")).mapToLong(Long::parseLong).toArray();
    }

    private static List<String> readLines(String file) throws IOException {
      return Files.isReadable(Path.of(file)) ? Files.readAllLines(Path.of(file)) : List.of();
    }
  }
}
