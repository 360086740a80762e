package org.bilbrook.tools.run;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.bilbrook.local.LocalNode;

/** Accumulates the processor time of this process and its nodes, across node restarts. */
final class CpuMonitor {
  private static final String HARNESS_NAME = "harness";

  private final List<LocalNode> nodes;
  private final Map<Long, Long> lastCpuNsByPid = new HashMap<>();
  private final Map<String, Long> cpuNsByName = new LinkedHashMap<>();
  private final long startNs = System.nanoTime();
  private long lastSampleNs;

  /** Starts the measurement. */
  CpuMonitor(List<LocalNode> nodes) {
    this.nodes = nodes;
    sampleUsage();
    cpuNsByName.replaceAll((_, _) -> 0L);
  }

  /** Adds the time since the previous sample; a killed node loses its last interval. */
  void sampleUsage() {
    for (LocalNode node : nodes) {
      ProcessHandle.of(node.getPid()).ifPresent(process -> sampleProcess(node.getName(), process));
    }
    sampleProcess(HARNESS_NAME, ProcessHandle.current());
    lastSampleNs = System.nanoTime();
  }

  String describeUsage() {
    double elapsedNs = (double) Math.max(1, lastSampleNs - startNs);
    long totalNs = cpuNsByName.values().stream().mapToLong(Long::longValue).sum();
    return String.format(
        Locale.ROOT,
        "CPU, in cores, busy-polling included: %s; total %.1f",
        cpuNsByName.entrySet().stream()
            .map(
                entry ->
                    String.format(
                        Locale.ROOT, "%s %.1f", entry.getKey(), entry.getValue() / elapsedNs))
            .collect(Collectors.joining(", ")),
        totalNs / elapsedNs);
  }

  private void sampleProcess(String name, ProcessHandle process) {
    process
        .info()
        .totalCpuDuration()
        .map(Duration::toNanos)
        .ifPresent(
            cpuNs -> {
              long previousNs = lastCpuNsByPid.getOrDefault(process.pid(), 0L);
              lastCpuNsByPid.put(process.pid(), cpuNs);
              cpuNsByName.merge(name, cpuNs - previousNs, Long::sum);
            });
  }
}
